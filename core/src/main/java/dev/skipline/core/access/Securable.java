package dev.skipline.core.access;

/**
 * An object that has {@link ObjectProperties}.
 *
 * @param name that of a schema, or the stored name of a relation
 */
public record Securable(Kind kind, String name) {
  public enum Kind {
    SCHEMA,
    /** A table, view or materialized view. */
    RELATION,
    /** The relations that will be created in a schema. */
    NEW_RELATIONS
  }

  public static Securable ofSchema(String name) {
    return new Securable(Kind.SCHEMA, name);
  }

  public static Securable ofRelation(String storedName) {
    return new Securable(Kind.RELATION, storedName);
  }

  @Override
  public String toString() {
    return (kind == Kind.RELATION ? "relation \"" : "schema \"") + name + "\"";
  }
}
