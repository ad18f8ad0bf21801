package dev.skipline.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.Cancellation;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.List;

/** Splits SQL text into tokens by PostgreSQL's rules, with standard-conforming strings. */
final class Lexer {
  private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";

  /** An operator may end in + or - only if it contains one of these. */
  private static final String NONSTANDARD_OPERATOR_CHARACTERS = "~!@#%^&|`?";

  private final String sql;
  private int position;

  private Lexer(String sql) {
    this.sql = sql;
  }

  /** Returns the tokens of {@code sql}; the last has kind END. */
  static List<Token> readTokens(String sql) {
    SqlLimits.checkCount(sql.length(), SqlLimits.MAX_LENGTH, "characters of SQL text");
    Lexer lexer = new Lexer(sql);
    List<Token> tokens = new ArrayList<>(64);
    do {
      SqlLimits.checkCount(tokens.size(), SqlLimits.MAX_TOKENS, "tokens of SQL text");
      Cancellation.checkCurrent(tokens.size());
      tokens.add(lexer.readToken());
    } while (tokens.getLast().kind() != Token.Kind.END);
    return tokens;
  }

  private Token readToken() {
    skipWhitespaceAndComments();
    int start = position;
    if (start == sql.length()) {
      return createToken(Token.Kind.END, "", start);
    }
    char first = peekCharacter(0);
    if (first == '\'') {
      return createToken(Token.Kind.STRING, readString(false), start);
    }
    if ((first == 'e' || first == 'E') && peekCharacter(1) == '\'') {
      position++;
      return createToken(Token.Kind.STRING, readString(true), start);
    }
    if (first == '"') {
      String name = readQuoted('"');
      if (name.isEmpty()) {
        throw createError("zero-length delimited identifier");
      }
      return createIdentifier(Token.Kind.QUOTED_IDENTIFIER, name, start);
    }
    if (isWordStart(first)) {
      while (isWordStart(peekCharacter(0))
          || isDigit(peekCharacter(0))
          || peekCharacter(0) == '$') {
        position++;
      }
      return createIdentifier(
          Token.Kind.WORD, Ascii.toLowerCase(sql.substring(start, position)), start);
    }
    if (isDigit(first) || (first == '.' && isDigit(peekCharacter(1)))) {
      return readNumber();
    }
    if (first == '$') {
      return readDollarToken();
    }
    if (OPERATOR_CHARACTERS.indexOf(first) >= 0) {
      return readOperator();
    }
    position += first == ':' && peekCharacter(1) == ':' ? 2 : 1;
    return createToken(Token.Kind.PUNCTUATION, sql.substring(start, position), start);
  }

  private void skipWhitespaceAndComments() {
    while (true) {
      if (isWhitespace(peekCharacter(0))) {
        position++;
      } else if (sql.startsWith("--", position)) {
        while (position < sql.length() && peekCharacter(0) != '\n' && peekCharacter(0) != '\r') {
          position++;
        }
      } else if (sql.startsWith("/*", position)) {
        skipBlockComment();
      } else {
        return;
      }
    }
  }

  private void skipBlockComment() {
    int depth = 0;
    do {
      if (position >= sql.length()) {
        throw createError("unterminated /* comment");
      }
      int change = sql.startsWith("/*", position) ? 1 : sql.startsWith("*/", position) ? -1 : 0;
      depth += change;
      position += change == 0 ? 1 : 2;
    } while (depth > 0);
  }

  /** Reads a string and its continuations: strings that follow after a line break. */
  private String readString(boolean hasEscapes) {
    StringBuilder text = new StringBuilder();
    while (true) {
      text.append(hasEscapes ? readEscapeString() : readQuoted('\''));
      int gap = 0;
      boolean hasLineBreak = false;
      for (; isWhitespace(peekCharacter(gap)); gap++) {
        hasLineBreak |= peekCharacter(gap) == '\n';
      }
      if (!hasLineBreak || peekCharacter(gap) != '\'') {
        return text.toString();
      }
      position += gap;
    }
  }

  private String readQuoted(char quote) {
    StringBuilder text = new StringBuilder();
    while (true) {
      int end = sql.indexOf(quote, position + 1);
      if (end < 0) {
        throw createError("unterminated quoted " + (quote == '"' ? "identifier" : "string"));
      }
      text.append(sql, position + 1, end);
      position = end + 1;
      if (peekCharacter(0) != quote) {
        return text.toString();
      }
      text.append(quote);
    }
  }

  private String readEscapeString() {
    // Octal and hexadecimal escapes denote bytes, several of which may form one character.
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    position++;
    while (peekCharacter(0) != '\'' || peekCharacter(1) == '\'') {
      if (position + 1 >= sql.length()) {
        throw createError("unterminated quoted string");
      }
      if (peekCharacter(0) == '\\') {
        position++;
        readEscape(bytes);
      } else {
        position += peekCharacter(0) == '\'' ? 1 : 0;
        writeCodePoint(readCodePoint(), bytes);
      }
    }
    position++;
    try {
      String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes.toByteArray())).toString();
      if (text.indexOf(0) >= 0) {
        throw new SqlException(SqlState.CHARACTER_NOT_IN_REPERTOIRE, "string contains a zero byte");
      }
      return text;
    } catch (CharacterCodingException failure) {
      throw new SqlException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE, "string is not valid UTF-8", failure);
    }
  }

  private void readEscape(ByteArrayOutputStream bytes) {
    if (isDigitOfRadix(peekCharacter(0), 8)) {
      bytes.write(readDigits(8, 1, 3));
      return;
    }
    int escape = readCodePoint();
    switch (escape) {
      case 'b', 'f', 'n', 'r', 't' -> bytes.write("\b\f\n\r\t".charAt("bfnrt".indexOf(escape)));
      case 'x' -> bytes.write(isDigitOfRadix(peekCharacter(0), 16) ? readDigits(16, 1, 2) : 'x');
      case 'U' -> writeCodePoint(readDigits(16, 8, 8), bytes);
      case 'u' -> {
        String units = Character.toString(readDigits(16, 4, 4));
        if (Character.isHighSurrogate(units.charAt(0)) && sql.startsWith("\\u", position)) {
          position += 2;
          units += Character.toString(readDigits(16, 4, 4));
        }
        writeCodePoint(units.codePointAt(0), bytes);
      }
      default -> writeCodePoint(escape, bytes);
    }
  }

  private int readCodePoint() {
    int codePoint = sql.codePointAt(position);
    position += Character.charCount(codePoint);
    return codePoint;
  }

  private void writeCodePoint(int codePoint, ByteArrayOutputStream bytes) {
    if (!Character.isValidCodePoint(codePoint)
        || Character.getType(codePoint) == Character.SURROGATE) {
      throw createError("invalid Unicode escape value");
    }
    bytes.writeBytes(Character.toString(codePoint).getBytes(UTF_8));
  }

  private int readDigits(int radix, int minCount, int maxCount) {
    int start = position;
    while (position - start < maxCount && isDigitOfRadix(peekCharacter(0), radix)) {
      position++;
    }
    if (position - start < minCount) {
      throw new SqlException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid Unicode escape");
    }
    return Integer.parseUnsignedInt(sql, start, position, radix);
  }

  private Token readNumber() {
    int start = position;
    skipDigits();
    if (peekCharacter(0) == '.') {
      position++;
      skipDigits();
    }
    if (peekCharacter(0) == 'e' || peekCharacter(0) == 'E') {
      int prefixLength = peekCharacter(1) == '+' || peekCharacter(1) == '-' ? 2 : 1;
      if (isDigit(peekCharacter(prefixLength))) {
        position += prefixLength;
        skipDigits();
      }
    }
    if (isWordStart(peekCharacter(0))) {
      throw createError("trailing junk after numeric literal");
    }
    return createToken(Token.Kind.NUMBER, sql.substring(start, position), start);
  }

  private Token readDollarToken() {
    int start = position++;
    if (isDigit(peekCharacter(0))) {
      skipDigits();
      return createToken(Token.Kind.PARAMETER, sql.substring(start + 1, position), start);
    }
    while (isWordStart(peekCharacter(0)) || isDigit(peekCharacter(0))) {
      position++;
    }
    if (peekCharacter(0) != '$' || position - start > SqlLimits.MAX_IDENTIFIER_LENGTH) {
      throw createError("invalid dollar quote");
    }
    String delimiter = sql.substring(start, ++position);
    int end = sql.indexOf(delimiter, position);
    if (end < 0) {
      throw createError("unterminated dollar-quoted string");
    }
    String text = sql.substring(position, end);
    position = end + delimiter.length();
    return createToken(Token.Kind.STRING, text, start);
  }

  private Token readOperator() {
    int start = position;
    boolean mayEndInSign = false;
    do {
      mayEndInSign |= NONSTANDARD_OPERATOR_CHARACTERS.indexOf(peekCharacter(0)) >= 0;
      if (++position - start > SqlLimits.MAX_IDENTIFIER_LENGTH) {
        throw createError("operator too long");
      }
    } while (OPERATOR_CHARACTERS.indexOf(peekCharacter(0)) >= 0
        && !sql.startsWith("--", position)
        && !sql.startsWith("/*", position));
    while (!mayEndInSign
        && position - start > 1
        && (peekCharacter(-1) == '+' || peekCharacter(-1) == '-')) {
      position--;
    }
    String text = sql.substring(start, position);
    return createToken(Token.Kind.OPERATOR, text.equals("!=") ? "<>" : text, start);
  }

  private void skipDigits() {
    while (isDigit(peekCharacter(0))) {
      position++;
    }
  }

  private char peekCharacter(int offset) {
    return position + offset < sql.length() ? sql.charAt(position + offset) : '\0';
  }

  private Token createIdentifier(Token.Kind kind, String name, int start) {
    SqlLimits.checkCount(
        name.length(), SqlLimits.MAX_IDENTIFIER_LENGTH, "characters in an identifier");
    return createToken(kind, name, start);
  }

  private Token createToken(Token.Kind kind, String text, int start) {
    return new Token(kind, text, start, position);
  }

  private SqlException createError(String problem) {
    return SqlException.of(SqlState.SYNTAX_ERROR, "%s at character %d", problem, position + 1);
  }

  private static boolean isWhitespace(char character) {
    return character == ' ' || (character >= '\t' && character <= '\r');
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isDigitOfRadix(char character, int radix) {
    return character < 128 && Character.digit(character, radix) >= 0;
  }

  private static boolean isWordStart(char character) {
    return Ascii.isLowerCase(character)
        || Ascii.isUpperCase(character)
        || character == '_'
        || character >= 128;
  }
}
