package dev.skipline.core.access;

import com.google.common.collect.Sets;
import dev.skipline.core.codec.Tag;
import java.util.Set;

/** A privilege on one object, in the order in which PostgreSQL prints them. */
public enum ObjectPrivilege {
  @Tag(1)
  INSERT('a'),
  @Tag(2)
  SELECT('r'),
  /** Like REFERENCES and TRIGGER it allows no statement, and exists because ALL includes it. */
  @Tag(3)
  UPDATE('w'),
  /** Allows removing and replacing loads and time ranges. */
  @Tag(4)
  DELETE('d'),
  @Tag(5)
  TRUNCATE('D'),
  @Tag(6)
  REFERENCES('x'),
  @Tag(7)
  TRIGGER('t'),
  @Tag(8)
  USAGE('U'),
  @Tag(9)
  CREATE('C'),
  @Tag(10)
  TEMPORARY('T'),
  @Tag(11)
  CONNECT('c');

  public static final Set<ObjectPrivilege> COLUMN_PRIVILEGES =
      Sets.immutableEnumSet(INSERT, SELECT, UPDATE, REFERENCES);

  private final char code;

  ObjectPrivilege(char code) {
    this.code = code;
  }

  /** Returns its letter in an {@code aclitem}. */
  public char getCode() {
    return code;
  }
}
