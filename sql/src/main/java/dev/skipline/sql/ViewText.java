package dev.skipline.sql;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The query of a view or materialized view.
 *
 * @param references its names of relations and CTEs, in the order of the text
 */
public record ViewText(String text, Query query, List<Reference> references) {
  /**
   * A name in a FROM clause or after TABLE.
   *
   * @param name the same object as in the syntax tree
   * @param start the position of the name, or of the keyword ONLY or TABLE before it
   * @param end the position after the name and its aliases
   */
  public record Reference(
      RelationName name,
      int start,
      int end,
      boolean isTableCommand,
      @Nullable String alias,
      List<String> columnAliases) {}

  /** What to write for a reference: a name or a subquery, with these aliases. */
  public record Replacement(String source, @Nullable String alias, List<String> columnAliases) {}

  /** Returns every word and quoted identifier. */
  public Set<String> collectIdentifiers() {
    return Lexer.readTokens(text).stream()
        .filter(ViewText::isIdentifier)
        .map(Token::text)
        .collect(Collectors.toSet());
  }

  /**
   * Returns the text with some references replaced. The qualifiers of their columns follow.
   *
   * @param replacements by {@link Reference#start}
   * @param schemaNames by {@link Reference#start}, the schema in which a name was resolved
   */
  public String replaceReferences(
      Map<Integer, Replacement> replacements, Map<Integer, String> schemaNames) {
    Map<Integer, Reference> referencesByStart = Maps.uniqueIndex(references, Reference::start);
    List<Token> tokens = Lexer.readTokens(text);
    QualifierResolver qualifiers = new QualifierResolver(tokens, references, schemaNames);
    StringBuilder result = new StringBuilder();
    int copiedEnd = 0;
    for (int index = 0; index < tokens.size(); index++) {
      int start = tokens.get(index).start();
      if (start < copiedEnd) {
        continue;
      }
      Reference reference = referencesByStart.get(start);
      if (reference != null) {
        Replacement replacement = replacements.get(start);
        result.append(text, copiedEnd, replacement == null ? reference.end : start);
        copiedEnd = reference.end;
        if (replacement != null) {
          result
              .append(separateWord(start - 1))
              .append(reference.isTableCommand ? "SELECT * FROM " : "")
              .append(formatReplacement(replacement))
              .append(separateWord(copiedEnd));
        }
      } else if (qualifiers.findQualifier(index)
              instanceof QualifierResolver.Qualifier(var qualified, int end)
          && replacements.get(qualified.start) instanceof Replacement(_, String alias, _)
          && alias != null) {
        result
            .append(text, copiedEnd, start)
            .append(separateWord(start - 1))
            .append(Identifiers.quoteIdentifier(alias));
        copiedEnd = end;
      }
    }
    return result.append(text, copiedEnd, text.length()).toString();
  }

  /**
   * Returns {@code text}, a query on one table, with {@code columnNames} for each {@code *} of its
   * select list.
   */
  public static String expandStars(String text, List<String> columnNames) {
    List<Token> tokens = Lexer.readTokens(text);
    StringBuilder result = new StringBuilder(text);
    for (int index = tokens.size() - 2; index > 0; index--) {
      Token token = tokens.get(index);
      if (token.getSymbol().equals("*")
          && Set.of(",", "from").contains(tokens.get(index + 1).getSymbol())) {
        result.replace(token.start(), token.end(), " " + formatNames(columnNames) + " ");
      }
    }
    return result.toString();
  }

  /** A quoted name needs no space beside a keyword, but its replacement may. */
  private String separateWord(int position) {
    return position >= 0 && position < text.length() && Character.isLetter(text.charAt(position))
        ? " "
        : "";
  }

  /** Returns {@code names} as SQL text, separated by commas. */
  public static String formatNames(List<String> names) {
    return names.stream().map(Identifiers::quoteIdentifier).collect(Collectors.joining(", "));
  }

  private static String formatReplacement(Replacement replacement) {
    return replacement.source
        + (replacement.alias == null ? "" : " AS " + Identifiers.quoteIdentifier(replacement.alias))
        + (replacement.columnAliases.isEmpty()
            ? ""
            : " (" + formatNames(replacement.columnAliases) + ")");
  }

  static boolean isIdentifier(Token token) {
    return token.kind() == Token.Kind.WORD || token.kind() == Token.Kind.QUOTED_IDENTIFIER;
  }
}
