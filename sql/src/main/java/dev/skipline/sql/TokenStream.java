package dev.skipline.sql;

import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.TextTruncation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/** The parsers' shared position in a request's tokens. It never moves backward. */
final class TokenStream {
  private static final int MAX_EXCERPT_LENGTH = 80;

  private final String sql;
  private final List<Token> tokens;
  private int index;
  private int depth;
  private final BitSet parameterNumbers = new BitSet();
  private boolean hasRepeatedParameter;

  TokenStream(String sql) {
    this.sql = sql;
    this.tokens = Lexer.readTokens(sql);
  }

  Token peekToken(int offset) {
    return tokens.get(Math.min(index + offset, tokens.size() - 1));
  }

  String peekSymbol(int offset) {
    return peekToken(offset).getSymbol();
  }

  Token readToken() {
    if (isAt(Token.Kind.END)) {
      throw createSyntaxError();
    }
    return tokens.get(index++);
  }

  boolean isAt(Token.Kind kind) {
    return tokens.get(index).kind() == kind;
  }

  boolean isAt(String symbol) {
    return tokens.get(index).getSymbol().equals(symbol);
  }

  /** Consumes the next token if it is {@code symbol}. */
  boolean accept(String symbol) {
    boolean matches = isAt(symbol);
    index += matches ? 1 : 0;
    return matches;
  }

  /** Consumes the next tokens if they are exactly {@code symbols}. */
  boolean accept(String... symbols) {
    for (int offset = 0; offset < symbols.length; offset++) {
      if (!peekSymbol(offset).equals(symbols[offset])) {
        return false;
      }
    }
    index += symbols.length;
    return true;
  }

  /** Consumes the next token if it is one of {@code symbols}. */
  boolean acceptAny(String... symbols) {
    for (String symbol : symbols) {
      if (accept(symbol)) {
        return true;
      }
    }
    return false;
  }

  void expect(String symbol) {
    if (!accept(symbol)) {
      throw createSyntaxError();
    }
  }

  /** Throws FEATURE_NOT_SUPPORTED if the next token is one of {@code keywords}. */
  void rejectKeywords(String... keywords) {
    for (String keyword : keywords) {
      if (isAt(keyword)) {
        throw createUnsupportedError("");
      }
    }
  }

  boolean isAtIdentifier() {
    return isAt(Token.Kind.QUOTED_IDENTIFIER)
        || (isAt(Token.Kind.WORD) && !Identifiers.isReserved(peekSymbol(0)));
  }

  String readIdentifier() {
    if (!isAtIdentifier()) {
      throw createSyntaxError();
    }
    return readToken().text();
  }

  /** Reads a name in a position where reserved words are allowed too. */
  String readLabel() {
    return isAt(Token.Kind.WORD) ? readToken().text() : readIdentifier();
  }

  String readString() {
    if (!isAt(Token.Kind.STRING)) {
      throw createSyntaxError();
    }
    return readToken().text();
  }

  int readInteger() {
    Integer value = isAt(Token.Kind.NUMBER) ? Ints.tryParse(peekToken(0).text()) : null;
    if (value == null) {
      throw createSyntaxError();
    }
    index++;
    return value;
  }

  int readParameterNumber() {
    String digits = readToken().text();
    Integer number = Ints.tryParse(digits);
    if (number == null || number < 1 || number > SqlLimits.MAX_PARAMETERS) {
      throw SqlException.of(SqlState.UNDEFINED_PARAMETER, "there is no parameter $%s", digits);
    }
    hasRepeatedParameter |= parameterNumbers.get(number);
    parameterNumbers.set(number);
    return number;
  }

  /** Returns the greatest parameter number read since the previous call. */
  int takeParameterCount() {
    int count = Math.max(0, parameterNumbers.length() - 1);
    parameterNumbers.clear();
    return count;
  }

  /** Records that the syntax tree has {@code operand} in several positions. */
  void markRepeated(Node operand) {
    hasRepeatedParameter |=
        (operand instanceof Node.Collate collate ? collate.operand() : operand)
            instanceof Node.Placeholder;
  }

  /** Returns whether a parameter was used more than once since the previous call. */
  boolean takeHasRepeatedParameter() {
    boolean result = hasRepeatedParameter;
    hasRepeatedParameter = false;
    return result;
  }

  RelationName readRelationName() {
    String first = readIdentifier();
    if (!accept(".")) {
      return new RelationName(null, first);
    }
    String second = readLabel();
    if (!accept(".")) {
      return new RelationName(first, second);
    }
    if (!first.equals(RelationName.DATABASE)) {
      throw SqlErrors.createUnsupportedError("a reference to database \"" + first + "\"");
    }
    return new RelationName(second, readLabel());
  }

  /** Reads one or more elements separated by commas. */
  <T> List<T> readList(Supplier<T> elementReader) {
    return readList(elementReader, ",");
  }

  <T> List<T> readList(Supplier<T> elementReader, String separator) {
    List<T> elements = new ArrayList<>();
    do {
      elements.add(elementReader.get());
    } while (accept(separator));
    return elements;
  }

  <T> List<T> readParenthesizedList(Supplier<T> elementReader) {
    expect("(");
    List<T> elements = readList(elementReader);
    expect(")");
    return elements;
  }

  List<String> readOptionalColumnList() {
    List<String> names = isAt("(") ? readParenthesizedList(this::readIdentifier) : List.of();
    SqlLimits.checkCount(names.size(), SqlLimits.MAX_COLUMNS, "columns in a list");
    return names;
  }

  /** Returns the source text from {@code first} through the last consumed token. */
  String getTextFrom(Token first) {
    return sql.substring(first.start(), tokens.get(index - 1).end());
  }

  void enterNesting() {
    Cancellation.checkCurrent();
    SqlLimits.checkDepth(++depth);
  }

  void exitNesting() {
    depth--;
  }

  /** Returns the error for {@code prefix} followed by the next keyword. */
  SqlException createUnsupportedError(String prefix) {
    return isAt(Token.Kind.WORD)
        ? SqlErrors.createUnsupportedError(prefix + Ascii.toUpperCase(peekSymbol(0)))
        : createSyntaxError();
  }

  SqlException createSyntaxError() {
    Token token = peekToken(0);
    if (token.kind() == Token.Kind.END) {
      return new SqlException(SqlState.SYNTAX_ERROR, "syntax error at end of input");
    }
    return SqlException.of(
        SqlState.SYNTAX_ERROR,
        "syntax error at or near \"%s\" at character %d",
        TextTruncation.truncateText(
            sql.substring(token.start(), token.end()), MAX_EXCERPT_LENGTH, "..."),
        token.start() + 1);
  }
}
