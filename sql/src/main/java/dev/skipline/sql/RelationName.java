package dev.skipline.sql;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.View;
import org.jspecify.annotations.Nullable;

/** The name of a table, index or view. */
public record RelationName(@Nullable String schema, String name) {
  /** The only database. */
  public static final String DATABASE = "skipline";

  public static final String PUBLIC_SCHEMA = Namespace.PUBLIC_SCHEMA;

  public static final String CATALOG_SCHEMA = "pg_catalog";

  public static final String TEMPORARY_SCHEMA = Namespace.TEMPORARY_SCHEMA;

  public static RelationName ofStoredName(String storedName, Namespace namespace) {
    return new RelationName(
        namespace.getSchemaName(storedName), namespace.getLocalName(storedName));
  }

  /** Returns the current name of what a view reads. */
  public static RelationName ofSource(View.Source source, Namespace namespace) {
    return source.isSystemRelation()
        ? new RelationName(source.schemaName(), source.name())
        : ofStoredName(source.name(), namespace);
  }

  /** Returns the name in the catalog. It must have a schema. */
  public String getStoredName() {
    return Namespace.createStoredName(requireNonNull(schema), name);
  }

  /** Whether {@link #getStoredName} denotes this name, and none in another schema. */
  public boolean isStorable(Namespace namespace) {
    return namespace.getSchemaName(getStoredName()).equals(schema);
  }

  public RelationName withName(String newName) {
    return new RelationName(schema, newName);
  }

  /** Returns the name as SQL text. */
  public String formatSql() {
    return (schema == null ? "" : Identifiers.quoteIdentifier(schema) + ".")
        + Identifiers.quoteIdentifier(name);
  }

  public boolean isTemporary() {
    return TEMPORARY_SCHEMA.equals(schema);
  }

  @Override
  public String toString() {
    return schema == null ? name : schema + "." + name;
  }
}
