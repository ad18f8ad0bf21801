package dev.skipline.sql;

import static java.util.Objects.requireNonNull;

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
   * Returns the text with some references replaced.
   *
   * @param replacements by {@link Reference#start}
   * @param aliasedNames the relations that have gained an alias, so that no schema may qualify
   *     their columns
   */
  public String replaceReferences(
      Map<Integer, Replacement> replacements, Set<RelationName> aliasedNames) {
    Map<Integer, Reference> referencesByStart = Maps.uniqueIndex(references, Reference::start);
    List<Token> tokens = Lexer.readTokens(text);
    StringBuilder result = new StringBuilder();
    int copiedEnd = 0;
    for (int index = 0; index < tokens.size(); index++) {
      int start = tokens.get(index).start();
      if (start < copiedEnd) {
        continue;
      }
      Replacement replacement = replacements.get(start);
      if (replacement != null) {
        Reference reference = requireNonNull(referencesByStart.get(start));
        result.append(text, copiedEnd, start);
        result
            .append(separateWord(start - 1))
            .append(reference.isTableCommand ? "SELECT * FROM " : "");
        result.append(formatReplacement(replacement));
        copiedEnd = reference.end;
        result.append(separateWord(copiedEnd));
      } else if (qualifiesColumn(tokens.subList(index, tokens.size()), aliasedNames)) {
        result.append(text, copiedEnd, start);
        copiedEnd = tokens.get(index + 2).start();
      }
    }
    return result.append(text, copiedEnd, text.length()).toString();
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

  private static boolean qualifiesColumn(List<Token> tokens, Set<RelationName> relationNames) {
    return tokens.size() > 3
        && tokens.get(1).getSymbol().equals(".")
        && tokens.get(3).getSymbol().equals(".")
        && relationNames.contains(new RelationName(tokens.get(0).text(), tokens.get(2).text()));
  }

  private static boolean isIdentifier(Token token) {
    return token.kind() == Token.Kind.WORD || token.kind() == Token.Kind.QUOTED_IDENTIFIER;
  }
}
