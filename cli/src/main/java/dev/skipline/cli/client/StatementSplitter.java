package dev.skipline.cli.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import org.postgresql.core.Parser;

/** Cuts SQL text at the semicolons outside quotes and comments. */
final class StatementSplitter {
  /** {@code keywords} are the statement's unquoted words in upper case, joined by spaces. */
  record SplitStatement(String text, String keywords) {}

  private final StringBuilder pending = new StringBuilder();

  /** Adds a line and returns the statements that it completes. */
  List<SplitStatement> appendLine(String line) {
    pending.append(line).append('\n');
    return line.indexOf(';') < 0 ? List.of() : takeStatements(false);
  }

  /** Returns the last statement if it lacks a semicolon. */
  List<SplitStatement> finishInput() {
    return takeStatements(true);
  }

  boolean hasPendingText() {
    return !pending.toString().isBlank();
  }

  private List<SplitStatement> takeStatements(boolean isAtEnd) {
    char[] text = pending.toString().toCharArray();
    List<SplitStatement> statements = new ArrayList<>();
    StringJoiner keywords = new StringJoiner(" ");
    int start = 0;
    for (int index = 0; index < text.length; index++) {
      // Each Parser method returns the index of its token's last character.
      switch (text[index]) {
        case '\'' -> index = Parser.parseSingleQuotes(text, index, true);
        case '"' -> index = Parser.parseDoubleQuotes(text, index);
        case '$' -> index = Parser.parseDollarQuotes(text, index);
        case '-' -> index = Parser.parseLineComment(text, index);
        case '/' -> index = Parser.parseBlockComment(text, index);
        case ';' -> {
          statements.add(new SplitStatement(pending.substring(start, index), keywords.toString()));
          keywords = new StringJoiner(" ");
          start = index + 1;
        }
        default -> {
          int end = index;
          while (end < text.length && Parser.isIdentifierContChar(text[end])) {
            end++;
          }
          if (end > index) {
            keywords.add(pending.substring(index, end).toUpperCase(Locale.ROOT));
            index = end - 1;
          }
        }
      }
    }
    if (isAtEnd && !pending.substring(start).isBlank()) {
      statements.add(new SplitStatement(pending.substring(start), keywords.toString()));
    }
    pending.delete(0, isAtEnd ? text.length : start);
    return statements;
  }
}
