package dev.skipline.sql;

import org.jspecify.annotations.Nullable;

/** The name of a table, index or view. */
public record RelationName(@Nullable String schema, String name) {
  /** The only database. */
  public static final String DATABASE = "skipline";

  /** The schema of all stored tables. */
  public static final String PUBLIC_SCHEMA = "public";

  public static final String CATALOG_SCHEMA = "pg_catalog";

  /** Whether the name can denote an object in the public schema. */
  public boolean isPublic() {
    return schema == null || schema.equals(PUBLIC_SCHEMA);
  }

  @Override
  public String toString() {
    return schema == null ? name : schema + "." + name;
  }
}
