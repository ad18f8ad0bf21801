package dev.skipline.sql;

import dev.skipline.core.schema.TableSchema;
import org.jspecify.annotations.Nullable;

/** The name of a table, index or view. */
public record RelationName(@Nullable String schema, String name) {
  /** The only database. */
  public static final String DATABASE = "skipline";

  /** The schema of all stored tables. */
  public static final String PUBLIC_SCHEMA = "public";

  public static final String CATALOG_SCHEMA = "pg_catalog";

  /** The schema of the session's temporary tables. */
  public static final String TEMPORARY_SCHEMA = "pg_temp";

  /** Whether the name can denote an object in the public schema. */
  public boolean isPublic() {
    return schema == null || schema.equals(PUBLIC_SCHEMA);
  }

  /** Returns the name of the table or projection that the catalog stores as {@code storedName}. */
  public static RelationName ofStoredName(String storedName) {
    return storedName.startsWith(TableSchema.TEMPORARY_PREFIX)
        ? new RelationName(
            TEMPORARY_SCHEMA, storedName.substring(TableSchema.TEMPORARY_PREFIX.length()))
        : new RelationName(PUBLIC_SCHEMA, storedName);
  }

  public boolean isTemporary() {
    return TEMPORARY_SCHEMA.equals(schema);
  }

  /** The inverse of {@link #ofStoredName}. */
  public String getStoredName() {
    return isTemporary() ? TableSchema.TEMPORARY_PREFIX + name : name;
  }

  @Override
  public String toString() {
    return schema == null ? name : schema + "." + name;
  }
}
