package dev.skipline.sql;

/**
 * A token of SQL text.
 *
 * @param text a word in lower case, the content of a quoted token, or else the source text
 * @param start the index of its first character
 * @param end the index after its last character
 */
record Token(Kind kind, String text, int start, int end) {
  enum Kind {
    WORD,
    QUOTED_IDENTIFIER,
    STRING,
    NUMBER,
    PARAMETER,
    OPERATOR,
    PUNCTUATION,
    END
  }

  /** Returns the text that the grammar matches, which is empty for literals and quoted names. */
  String getSymbol() {
    return kind == Kind.WORD || kind == Kind.OPERATOR || kind == Kind.PUNCTUATION ? text : "";
  }
}
