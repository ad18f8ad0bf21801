package dev.skipline.sql;

/** Parses DECLARE, FETCH, MOVE and CLOSE after their first word. Cursors only move forward. */
record CursorParser(TokenStream tokens, QueryParser queries) {
  SqlStatement parseDeclare() {
    String name = tokens.readIdentifier();
    while (!tokens.accept("cursor")) {
      if (!tokens.acceptAny("asensitive", "insensitive") && !tokens.accept("no", "scroll")) {
        throw tokens.isAt("scroll") || tokens.isAt("binary")
            ? tokens.createUnsupportedError("a cursor with the option ")
            : tokens.createSyntaxError();
      }
    }
    boolean isHoldable = !tokens.accept("without", "hold") && tokens.accept("with", "hold");
    tokens.expect("for");
    return new SqlStatement.DeclareCursor(name, isHoldable, queries.parseQuery());
  }

  SqlStatement parseFetch(boolean discardsRows) {
    if (tokens.isAt("-")) {
      throw SqlErrors.createUnsupportedError("moving a cursor backward");
    }
    tokens.rejectKeywords("prior", "first", "last", "absolute", "relative", "backward");
    tokens.acceptAny("next", "forward");
    long rowCount =
        tokens.accept("all")
            ? Long.MAX_VALUE
            : tokens.isAt(Token.Kind.NUMBER) ? tokens.readInteger() : 1;
    if (rowCount == 0 && !discardsRows) {
      throw SqlErrors.createUnsupportedError("fetching the current row again");
    }
    tokens.acceptAny("from", "in");
    return new SqlStatement.FetchRows(tokens.readIdentifier(), rowCount, discardsRows);
  }

  SqlStatement parseClose() {
    return new SqlStatement.CloseCursor(tokens.accept("all") ? null : tokens.readIdentifier());
  }
}
