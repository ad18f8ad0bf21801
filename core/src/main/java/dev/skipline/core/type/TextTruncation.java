package dev.skipline.core.type;

/** Shortens text without dividing a surrogate pair, half of which has no UTF-8 encoding. */
public final class TextTruncation {
  private TextTruncation() {}

  /**
   * Returns at most {@code maxLength} chars, which end in {@code suffix} if {@code text} is longer.
   */
  public static String truncateText(String text, int maxLength, String suffix) {
    if (text.length() <= maxLength) {
      return text;
    }
    int end = maxLength - suffix.length();
    return text.substring(0, Character.isLowSurrogate(text.charAt(end)) ? end - 1 : end) + suffix;
  }
}
