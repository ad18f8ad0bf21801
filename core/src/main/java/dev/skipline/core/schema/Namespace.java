package dev.skipline.core.schema;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import dev.skipline.core.access.AccessControl;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The schemas, views, comments, owners and grants of a cluster.
 *
 * <p>The <i>stored name</i> of a relation is its own name in the schema {@code public}, and {@code
 * schema.name} in another. It has one reading: no schema name has a dot, and the name of no public
 * relation begins with that of a schema and a dot.
 *
 * @param schemas those that users created
 * @param droppedSchemas oldest first: the latest ones, in which a concurrent statement may try to
 *     create a relation, and those with a table that can be restored
 * @param views by stored name
 * @param relationComments by {@linkplain #getCommentKey relation}, then by column ID or {@link
 *     #WHOLE_RELATION}. It may have entries of dropped objects, whose IDs are never reused.
 * @param schemaIds of the schemas that were created or renamed since protocol version 6; null
 *     without any, so that earlier releases can read the record
 */
public record Namespace(
    Set<String> schemas,
    List<String> droppedSchemas,
    Map<String, View> views,
    Map<String, String> schemaComments,
    Map<Long, Map<Integer, String>> relationComments,
    AccessControl access,
    @Nullable Map<String, Long> schemaIds) {
  /** The protocol version that adds namespaces, and the renaming and removal of columns. */
  public static final int FEATURE_LEVEL = 5;

  public static final String PUBLIC_SCHEMA = "public";

  /** The schema of a session's temporary tables. No other name begins with pg_. */
  public static final String TEMPORARY_SCHEMA = "pg_temp";

  /** The schemas of the relations that brokers compute. */
  public static final Set<String> SYSTEM_SCHEMAS =
      Set.of("pg_catalog", "information_schema", "system");

  /** The column ID of a comment on a relation. */
  public static final int WHOLE_RELATION = 0;

  private static final long NO_SCHEMA_ID = -1;

  /** Without PostgreSQL's default comment, pg_dump writes a COMMENT that removes it. */
  public static final Namespace INITIAL =
      new Namespace(
          Set.of(),
          List.of(),
          Map.of(),
          Map.of(PUBLIC_SCHEMA, "standard public schema"),
          Map.of(),
          AccessControl.INITIAL,
          null);

  public Namespace {
    schemas = ImmutableSortedSet.copyOf(schemas);
    droppedSchemas = List.copyOf(droppedSchemas);
    views = ImmutableSortedMap.copyOf(views);
    schemaComments = ImmutableSortedMap.copyOf(schemaComments);
    relationComments = ImmutableSortedMap.copyOf(relationComments);
    access = requireNonNullElse(access, AccessControl.INITIAL);
    schemaIds =
        schemaIds == null || schemaIds.isEmpty() ? null : ImmutableSortedMap.copyOf(schemaIds);
  }

  /**
   * Returns a number that distinguishes a schema of {@link #schemas} from all earlier and later
   * ones with its name, or null if there is none.
   */
  public @Nullable Long findSchemaId(String name) {
    if (!schemas.contains(name)) {
      return null;
    }
    return schemaIds == null ? NO_SCHEMA_ID : schemaIds.getOrDefault(name, NO_SCHEMA_ID);
  }

  public boolean hasSchema(String name) {
    return hasPermanentSchema(name)
        || name.equals(TEMPORARY_SCHEMA)
        || SYSTEM_SCHEMAS.contains(name);
  }

  /** Whether {@code name} is that of a schema for tables and views that all sessions share. */
  public boolean hasPermanentSchema(String name) {
    return name.equals(PUBLIC_SCHEMA) || schemas.contains(name);
  }

  /** Throws INVALID_SCHEMA_NAME unless the schema exists. */
  public void checkSchema(String name) {
    if (!hasSchema(name)) {
      throw SqlException.of(SqlState.INVALID_SCHEMA_NAME, "schema \"%s\" does not exist", name);
    }
  }

  public static String createStoredName(String schemaName, String localName) {
    return schemaName.equals(PUBLIC_SCHEMA) ? localName : schemaName + "." + localName;
  }

  /** Returns the existing or dropped schema of the relation with {@code storedName}. */
  public String getSchemaName(String storedName) {
    String prefix = storedName.substring(0, Math.max(0, storedName.indexOf('.')));
    return schemas.contains(prefix)
            || droppedSchemas.contains(prefix)
            || prefix.equals(TEMPORARY_SCHEMA)
        ? prefix
        : PUBLIC_SCHEMA;
  }

  /** Returns {@code storedName} without its schema. */
  public String getLocalName(String storedName) {
    String schemaName = getSchemaName(storedName);
    return schemaName.equals(PUBLIC_SCHEMA)
        ? storedName
        : storedName.substring(schemaName.length() + 1);
  }

  /** That of a table or view is its ID. Projections have their own range of IDs. */
  public static long getCommentKey(Projection projection) {
    return -projection.id();
  }

  public Map<Integer, String> getComments(long commentKey) {
    return relationComments.getOrDefault(commentKey, Map.of());
  }

  /** Returns a copy with the changes that {@code change} makes. */
  public Namespace copyWith(Consumer<Copy> change) {
    Copy copy = new Copy();
    change.accept(copy);
    return new Namespace(
        copy.schemas,
        copy.droppedSchemas,
        copy.views,
        copy.schemaComments,
        copy.relationComments,
        access,
        copy.schemaIds);
  }

  public Namespace withAccess(AccessControl changed) {
    return new Namespace(
        schemas, droppedSchemas, views, schemaComments, relationComments, changed, schemaIds);
  }

  /** Mutable copies of the components. */
  public final class Copy {
    public final Set<String> schemas = new HashSet<>(schemas());
    public final Map<String, Long> schemaIds =
        new HashMap<>(requireNonNullElse(schemaIds(), Map.of()));
    public final List<String> droppedSchemas = new ArrayList<>(droppedSchemas());
    public final Map<String, View> views = new HashMap<>(views());
    public final Map<String, String> schemaComments = new HashMap<>(schemaComments());
    public final Map<Long, Map<Integer, String>> relationComments =
        new HashMap<>(relationComments());
  }
}
