package dev.skipline.core.access;

import org.jspecify.annotations.Nullable;

/** A privilege on an object, or on one of its columns if {@code columnName} is set. */
public record Grant(Privilege privilege, @Nullable String columnName) {
  /** In the order in which PostgreSQL prints them. */
  public enum Privilege {
    INSERT('a'),
    SELECT('r'),
    UPDATE('w'),
    DELETE('d'),
    TRUNCATE('D'),
    /** Like TRIGGER, it allows nothing, and exists because ALL and dumps include it. */
    REFERENCES('x'),
    TRIGGER('t'),
    USAGE('U'),
    CREATE('C');

    private final char code;

    Privilege(char code) {
      this.code = code;
    }

    /** Returns its letter in an {@code aclitem}. */
    public char getCode() {
      return code;
    }

    public boolean appliesToSchemas() {
      return this == USAGE || this == CREATE;
    }

    public boolean appliesToColumns() {
      return this == INSERT || this == SELECT || this == UPDATE || this == REFERENCES;
    }
  }

  public static Grant of(Privilege privilege) {
    return new Grant(privilege, null);
  }
}
