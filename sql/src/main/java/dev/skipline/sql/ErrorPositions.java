package dev.skipline.sql;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Locates an error in SQL text. The syntax tree has no positions, so for all but syntax errors it
 * finds the name or literal that the message quotes.
 */
public final class ErrorPositions {
  /** Longer text is not tokenized again, since no memory budget covers that. */
  private static final int MAX_SQL_LENGTH = 100_000;

  private static final Pattern STATED_POSITION = Pattern.compile(" at character (\\d{1,9})$");

  /** Matches a quoted name or value, a called function, or a qualified column. */
  private static final Pattern SUBJECT =
      Pattern.compile(
          "^function ([^(]+)\\(|^column [^\" .]+\\.(\\S+) |^operator does not exist: (?:[^!-/:-@^|~]|[(),])*([!-/:-@^|~]+)|\"(.*)\"",
          Pattern.DOTALL);

  private ErrorPositions() {}

  /** Returns the error's position as PostgreSQL counts it: in code points, from 1. */
  public static OptionalInt findPosition(String sql, SqlException error) {
    int index = findIndex(sql, error);
    return index < 0 || index > sql.length()
        ? OptionalInt.empty()
        : OptionalInt.of(sql.codePointCount(0, index) + 1);
  }

  private static int findIndex(String sql, SqlException error) {
    String message = error.getMessage();
    if (error.getState() == SqlState.SYNTAX_ERROR) {
      Matcher stated = STATED_POSITION.matcher(message);
      return stated.find()
          ? Integer.parseInt(stated.group(1)) - 1
          : message.endsWith("at end of input") ? sql.length() : -1;
    }
    String code = error.getState().getCode();
    Matcher subject = SUBJECT.matcher(message);
    if (!(code.startsWith("42") || code.startsWith("22"))
        || sql.length() > MAX_SQL_LENGTH
        || !subject.find()) {
      return -1;
    }
    int group = 1;
    while (subject.group(group) == null) {
      group++;
    }
    List<Token> uses = findUses(sql, subject.group(group));
    // Any use of a missing name is wrong, but only some uses of an existing one are.
    boolean isMissing = message.endsWith("does not exist") || message.startsWith("missing");
    return uses.size() == 1 || (isMissing && !uses.isEmpty()) ? uses.getFirst().start() : -1;
  }

  private static List<Token> findUses(String sql, String subject) {
    String name = subject.substring(subject.lastIndexOf('.') + 1);
    List<Token> uses = new ArrayList<>();
    try {
      String previousSymbol = "";
      for (Token token : Lexer.readTokens(sql)) {
        if (token.text().equals(token.kind() == Token.Kind.STRING ? subject : name)
            && token.kind() != Token.Kind.END
            && !previousSymbol.equals("as")) {
          uses.add(token);
        }
        previousSymbol = token.getSymbol();
      }
    } catch (SqlException _) {
      // The lexer's limit was the error itself.
    }
    return uses;
  }
}
