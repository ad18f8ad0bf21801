package dev.skipline.core.regex;

/** The UTF-8 text {@code bytes[start..end)} that one thread matches. */
final class Subject {
  byte[] bytes = {};
  int start;
  int end;

  /** These count the characters read by two kinds of scan, to pace the checks for cancellation. */
  long stepCount;

  long scannedBytes;
}
