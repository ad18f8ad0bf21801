package dev.skipline.broker.pgcatalog;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.sql.SqlErrors;

/** Translates the pattern of SIMILAR TO into a regular expression. */
final class SimilarPattern {
  private SimilarPattern() {}

  static String translatePattern(String pattern, String escape) {
    if (escape.codePointCount(0, escape.length()) > 1) {
      throw new SqlException(
          SqlState.INVALID_ESCAPE_SEQUENCE, "the escape string must be empty or one character");
    }
    int escapeCharacter = escape.isEmpty() ? -1 : escape.codePointAt(0);
    StringBuilder regex = new StringBuilder("^(?:");
    boolean isEscaped = false;
    int bracketDepth = 0;
    // In the output, the index of the first member of the open bracket expression.
    int firstMemberIndex = 0;
    for (int character : pattern.codePoints().toArray()) {
      String text = Character.toString(character);
      if (isEscaped) {
        if (character == '"' && bracketDepth == 0) {
          throw SqlErrors.createUnsupportedError("a substring marker in a SIMILAR TO pattern");
        }
        regex.append('\\').append(text);
        isEscaped = false;
      } else if (character == escapeCharacter) {
        isEscaped = true;
      } else if (bracketDepth > 0) {
        if (character == '^'
            && regex.length() == firstMemberIndex
            && regex.charAt(firstMemberIndex - 1) == '[') {
          firstMemberIndex++;
        } else if (character == '[') {
          bracketDepth++;
        } else if (character == ']' && regex.length() > firstMemberIndex) {
          bracketDepth--;
        }
        regex.append(character == '\\' ? "\\\\" : text);
      } else {
        regex.append(
            switch (character) {
              case '%' -> ".*";
              case '_' -> ".";
              case '(' -> "(?:";
              case '\\', '.', '^', '$' -> "\\" + text;
              default -> text;
            });
        bracketDepth = character == '[' ? 1 : 0;
        firstMemberIndex = regex.length();
      }
    }
    return regex.append(")$").toString();
  }
}
