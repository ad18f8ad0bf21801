package dev.skipline.core.access;

import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
import java.util.Map;
import java.util.Set;

/**
 * The schemas and views of a cluster, and who may use what. A relation's <i>stored name</i> is its
 * own in the schema {@code public}, and {@code schema.name} in another. No schema name has a dot,
 * and no public relation's name begins with that of a schema and a dot.
 *
 * <p>Every {@code user} parameter must have its {@linkplain User#inheritRoles inherited roles}.
 *
 * @param newRelations by schema, the grants that a new relation gets
 * @param relations by stored name; one without an entry has {@link ObjectProperties#DEFAULT}
 * @param views by stored name
 */
public record AccessCatalog(
    Map<String, ObjectProperties> schemas,
    Map<String, ObjectProperties> newRelations,
    Map<String, ObjectProperties> relations,
    Map<String, ViewDefinition> views) {
  public static final String PUBLIC_SCHEMA = "public";

  /** The schemas of the relations that brokers compute. Every user may use them. */
  public static final Set<String> SYSTEM_SCHEMAS =
      Set.of("pg_catalog", "information_schema", "system");

  public static final AccessCatalog INITIAL =
      new AccessCatalog(
          Map.of(
              PUBLIC_SCHEMA,
              ObjectProperties.DEFAULT.addGrants(
                  ObjectProperties.PUBLIC, Set.of(Grant.of(Grant.Privilege.USAGE)))),
          Map.of(),
          Map.of(),
          Map.of());

  public Map<String, ObjectProperties> getObjects(Securable.Kind kind) {
    return switch (kind) {
      case SCHEMA -> schemas;
      case RELATION -> relations;
      case NEW_RELATIONS -> newRelations;
    };
  }

  public ObjectProperties getProperties(Securable object) {
    return getObjects(object.kind()).getOrDefault(object.name(), ObjectProperties.DEFAULT);
  }

  /** Returns the schema of the relation with {@code storedName}. */
  public String getSchemaName(String storedName) {
    int dot = storedName.indexOf('.');
    String prefix = dot < 0 ? PUBLIC_SCHEMA : storedName.substring(0, dot);
    return schemas.containsKey(prefix)
            || SYSTEM_SCHEMAS.contains(prefix)
            || storedName.startsWith(TableSchema.TEMPORARY_PREFIX)
        ? prefix
        : PUBLIC_SCHEMA;
  }

  /** Returns {@code storedName} without its schema. */
  public String getLocalName(String storedName) {
    String schema = getSchemaName(storedName);
    return schema.equals(PUBLIC_SCHEMA) ? storedName : storedName.substring(schema.length() + 1);
  }

  public static String createStoredName(String schema, String localName) {
    return schema.equals(PUBLIC_SCHEMA) ? localName : schema + "." + localName;
  }

  public boolean hasSchemaPrivilege(User user, String schema, Grant.Privilege privilege) {
    if (SYSTEM_SCHEMAS.contains(schema)) {
      return privilege == Grant.Privilege.USAGE;
    }
    return (privilege == Grant.Privilege.USAGE && !user.privileges().isEmpty())
        || getProperties(Securable.ofSchema(schema)).allowsAccess(user, Grant.of(privilege));
  }

  /** Whether {@code user} has {@code grant}, or for a column its privilege on the relation. */
  public boolean hasRelationPrivilege(User user, String storedName, Grant grant) {
    if ((grant.privilege() == Grant.Privilege.SELECT && user.hasPrivilege(User.Privilege.READ))
        || (grant.privilege() == Grant.Privilege.INSERT && user.hasPrivilege(User.Privilege.LOAD))
        || storedName.startsWith(TableSchema.TEMPORARY_PREFIX)) {
      return true;
    }
    ObjectProperties relation = getProperties(Securable.ofRelation(storedName));
    return relation.allowsAccess(user, grant)
        || (grant.columnName() != null && relation.allowsAccess(user, Grant.of(grant.privilege())));
  }

  /** Whether {@code user} has {@code privilege} on the relation or on one of its columns. */
  public boolean hasAnyColumnPrivilege(User user, String storedName, Grant.Privilege privilege) {
    return hasRelationPrivilege(user, storedName, Grant.of(privilege))
        || getProperties(Securable.ofRelation(storedName)).grants().entrySet().stream()
            .filter(entry ->
                entry.getKey().equals(ObjectProperties.PUBLIC) || user.isMemberOf(entry.getKey()))
            .flatMap(entry -> entry.getValue().stream())
            .anyMatch(grant -> grant.privilege() == privilege);
  }

  /** Whether {@code user} may see the row counts, sizes and loads of a relation. */
  public boolean maySeeStatistics(User user, String storedName) {
    return hasAnyColumnPrivilege(user, storedName, Grant.Privilege.SELECT)
        || hasAnyColumnPrivilege(user, storedName, Grant.Privilege.INSERT);
  }
}
