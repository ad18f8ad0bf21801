package dev.skipline.cli.client;

import java.util.regex.Pattern;

/** Makes text from files, tables and servers safe to print on a terminal. */
final class TerminalText {
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}&&[^\\n]]");

  private TerminalText() {}

  /** Returns {@code text} with a hex escape for each control character other than a newline. */
  static String escapeControlCharacters(String text) {
    return CONTROL_CHARACTER
        .matcher(text)
        .replaceAll(match -> "\\\\x%02X".formatted(match.group().codePointAt(0)));
  }
}
