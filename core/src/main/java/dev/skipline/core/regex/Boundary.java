package dev.skipline.core.regex;

/** The conditions that match no character. */
enum Boundary {
  TEXT_START,
  TEXT_END,
  LINE_START,
  LINE_END,
  WORD_START,
  WORD_END,
  WORD_EDGE,
  NO_WORD_EDGE;

  /** What lies on one side of a position. */
  enum Context {
    OUTSIDE_TEXT,
    NEWLINE,
    WORD,
    OTHER
  }

  boolean holdsBetween(Context before, Context after) {
    boolean followsWord = before == Context.WORD;
    boolean precedesWord = after == Context.WORD;
    return switch (this) {
      case TEXT_START -> before == Context.OUTSIDE_TEXT;
      case TEXT_END -> after == Context.OUTSIDE_TEXT;
      case LINE_START -> before == Context.OUTSIDE_TEXT || before == Context.NEWLINE;
      case LINE_END -> after == Context.OUTSIDE_TEXT || after == Context.NEWLINE;
      case WORD_START -> !followsWord && precedesWord;
      case WORD_END -> followsWord && !precedesWord;
      case WORD_EDGE -> followsWord != precedesWord;
      case NO_WORD_EDGE -> followsWord == precedesWord;
    };
  }
}
