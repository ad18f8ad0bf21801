package dev.skipline.core.access;

import com.google.common.base.Ascii;
import dev.skipline.core.codec.Tag;
import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.View;
import java.util.EnumSet;
import java.util.Set;

/**
 * An object that has an owner and grants.
 *
 * @param name a relation's stored name at the time of the statement, or the name of a schema
 * @param key identifies a relation through renames; see {@link Namespace#getCommentKey}
 */
public record Securable(Kind kind, String name, long key) {
  public static final Securable DATABASE = new Securable(Kind.DATABASE, "skipline", 0);

  /** A relation is a table, view or materialized view. */
  public enum Kind {
    @Tag(1)
    DATABASE,
    @Tag(2)
    SCHEMA,
    @Tag(3)
    RELATION;

    public Set<ObjectPrivilege> getPrivileges() {
      return switch (this) {
        case DATABASE -> EnumSet.range(ObjectPrivilege.CREATE, ObjectPrivilege.CONNECT);
        case SCHEMA -> EnumSet.of(ObjectPrivilege.USAGE, ObjectPrivilege.CREATE);
        case RELATION -> EnumSet.range(ObjectPrivilege.INSERT, ObjectPrivilege.TRIGGER);
      };
    }
  }

  public static Securable ofSchema(String name) {
    return new Securable(Kind.SCHEMA, name, 0);
  }

  public static Securable ofTable(TableSchema table) {
    return new Securable(Kind.RELATION, table.name(), table.id());
  }

  public static Securable ofView(String storedName, View view) {
    return new Securable(Kind.RELATION, storedName, view.id());
  }

  /** An index has the owner of its table, and no grants of its own. */
  public static Securable ofProjection(TableSchema table, Projection projection) {
    return new Securable(
        Kind.RELATION,
        projection.name(),
        projection instanceof Projection.Rollup ? Namespace.getCommentKey(projection) : table.id());
  }

  /** Whether it is a relation that only the current session has. */
  public boolean isTemporary() {
    return kind == Kind.RELATION && name.startsWith(Namespace.TEMPORARY_SCHEMA + ".");
  }

  @Override
  public String toString() {
    return Ascii.toLowerCase(kind.name()) + " \"" + name + "\"";
  }
}
