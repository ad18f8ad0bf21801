package dev.skipline.sql;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.access.AccessCatalog;
import org.jspecify.annotations.Nullable;

/** The name of a table, index or view. */
public record RelationName(@Nullable String schema, String name) {
  /** The only database. */
  public static final String DATABASE = "skipline";

  public static final String PUBLIC_SCHEMA = AccessCatalog.PUBLIC_SCHEMA;

  public static final String CATALOG_SCHEMA = "pg_catalog";

  /** The schema of the session's temporary tables. */
  public static final String TEMPORARY_SCHEMA = "pg_temp";

  /** Returns the name of the relation that the catalog stores as {@code storedName}. */
  public static RelationName ofStoredName(String storedName, AccessCatalog access) {
    return new RelationName(access.getSchemaName(storedName), access.getLocalName(storedName));
  }

  /** The name must have a schema. */
  public String toStoredName() {
    return AccessCatalog.createStoredName(requireNonNull(schema), name);
  }

  public boolean isTemporary() {
    return TEMPORARY_SCHEMA.equals(schema);
  }

  /** Returns the name as SQL text. */
  public String toSql() {
    return (schema == null ? "" : Identifiers.quoteIdentifier(schema) + ".")
        + Identifiers.quoteIdentifier(name);
  }

  @Override
  public String toString() {
    return schema == null ? name : schema + "." + name;
  }
}
