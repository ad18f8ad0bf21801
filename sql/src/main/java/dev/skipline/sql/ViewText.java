package dev.skipline.sql;

import java.util.List;
import java.util.Map;

/**
 * The parsed query of a view or materialized view.
 *
 * @param offsets where the text has each name of a FROM item, by the identity of that name
 */
public record ViewText(Query query, Map<RelationName, Integer> offsets) {
  /**
   * What replaces a name.
   *
   * @param keepsName whether {@code source} gives its columns the qualifier that they had
   */
  public record Replacement(String source, boolean keepsName) {}

  public static ViewText parse(String text) {
    return SqlParser.parseViewText(text);
  }

  /** Returns {@code text} with the names at the offsets of {@code replacements} replaced. */
  public static String replaceNames(String text, Map<Integer, Replacement> replacements) {
    List<Token> tokens = Lexer.readTokens(text);
    StringBuilder result = new StringBuilder();
    int copiedEnd = 0;
    for (int index = 1; index < tokens.size(); index++) {
      Replacement replacement = replacements.get(tokens.get(index).start());
      if (replacement == null) {
        continue;
      }
      Token previous = tokens.get(index - 1);
      boolean isTableCommand = previous.getSymbol().equals("table");
      boolean replacesPrevious = isTableCommand || previous.getSymbol().equals("only");
      result.append(
          text, copiedEnd, replacesPrevious ? previous.start() : tokens.get(index).start());
      result.append(isTableCommand ? "SELECT * FROM " : "").append(replacement.source);
      while (tokens.get(index + 1).getSymbol().equals(".")) {
        index += 2;
      }
      if (!replacement.keepsName && !beginsAlias(tokens.get(index + 1))) {
        result.append(" AS ").append(Identifiers.quoteIdentifier(tokens.get(index).text()));
      }
      copiedEnd = tokens.get(index).end();
    }
    return result.append(text, copiedEnd, text.length()).toString();
  }

  private static boolean beginsAlias(Token token) {
    return token.kind() == Token.Kind.QUOTED_IDENTIFIER
        || token.getSymbol().equals("as")
        || (token.kind() == Token.Kind.WORD && !Identifiers.isReserved(token.getSymbol()));
  }
}
