package dev.skipline.core.regex;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;

/** The option letters of a function's flags argument and of a pattern's leading {@code (?...)}. */
final class RegexOptions {
  boolean ignoresCase;
  boolean isLiteral;
  boolean ignoresSpace;

  /** Whether {@code .} and negated bracket expressions exclude the newline. */
  boolean stopsAtNewline;

  /** Whether {@code ^} and {@code $} also match next to a newline. */
  boolean anchorsAtNewline;

  /** Returns false if {@code letter} is no option. */
  boolean applyLetter(int letter) {
    switch (letter) {
      case 'c', 'i' -> ignoresCase = letter == 'i';
      case 't', 'x' -> ignoresSpace = letter == 'x';
      case 'q' -> isLiteral = true;
      case 'm', 'n', 'p', 's', 'w' -> {
        stopsAtNewline = letter != 's' && letter != 'w';
        anchorsAtNewline = letter != 's' && letter != 'p';
      }
      case 'b', 'e' ->
          throw SqlException.of(
              SqlState.FEATURE_NOT_SUPPORTED,
              "regular expression option \"%c\" is not supported",
              letter);
      default -> {
        return false;
      }
    }
    return true;
  }
}
