package dev.skipline.core.access;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.skipline.core.schema.Namespace;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * The owners and grants of all objects. An object without an entry belongs to {@link
 * #ADMINISTRATORS}, so a catalog of an earlier release needs none.
 *
 * @param relations by {@link Securable#key}. It may have entries of dropped relations, whose keys
 *     are never reused.
 */
public record AccessControl(
    ObjectAccess database,
    Map<String, ObjectAccess> schemas,
    Map<Long, ObjectAccess> relations,
    List<DefaultAccess> defaults) {
  /** The protocol version that adds roles, owners and grants. */
  public static final int FEATURE_LEVEL = 5;

  /** The role that owns what any administrator creates, so that it outlasts each of them. */
  public static final String ADMINISTRATORS = "pg_database_owner";

  private static final ObjectAccess DEFAULT_RELATION =
      ObjectAccess.createDefault(Securable.Kind.RELATION, ADMINISTRATORS);
  private static final ObjectAccess DEFAULT_SCHEMA =
      ObjectAccess.createDefault(Securable.Kind.SCHEMA, ADMINISTRATORS);
  private static final ObjectAccess PUBLIC_SCHEMA =
      grantToPublic(DEFAULT_SCHEMA, ObjectPrivilege.USAGE);

  /** The access of every table that brokers compute. Each decides which rows a reader gets. */
  public static final ObjectAccess SYSTEM_RELATION =
      grantToPublic(DEFAULT_RELATION.removeGrants(_ -> true), ObjectPrivilege.SELECT);

  public static final AccessControl INITIAL =
      new AccessControl(
          grantToPublic(
              ObjectAccess.createDefault(Securable.Kind.DATABASE, ADMINISTRATORS),
              ObjectPrivilege.CONNECT),
          Map.of(),
          Map.of(),
          List.of());

  public AccessControl {
    schemas = toPersistentMap(schemas);
    relations = toPersistentMap(relations);
    defaults = List.copyOf(defaults);
  }

  private static ObjectAccess grantToPublic(ObjectAccess access, ObjectPrivilege privilege) {
    return access.addGrants(
        Stream.of(new Grant(Grant.PUBLIC, ADMINISTRATORS, Permission.of(privilege), false)));
  }

  public ObjectAccess getAccess(Securable object) {
    return switch (object.kind()) {
      case DATABASE -> database;
      case SCHEMA -> schemas.getOrDefault(object.name(), getImpliedAccess(object));
      case RELATION -> relations.getOrDefault(object.key(), DEFAULT_RELATION);
    };
  }

  private static ObjectAccess getImpliedAccess(Securable object) {
    if (object.kind() == Securable.Kind.RELATION) {
      return DEFAULT_RELATION;
    }
    String name = object.name();
    return name.equals(Namespace.PUBLIC_SCHEMA)
            || name.equals(Namespace.TEMPORARY_SCHEMA)
            || Namespace.SYSTEM_SCHEMAS.contains(name)
        ? PUBLIC_SCHEMA
        : DEFAULT_SCHEMA;
  }

  public AccessControl withAccess(Securable object, ObjectAccess access) {
    ObjectAccess entry = access.equals(getImpliedAccess(object)) ? null : access;
    return switch (object.kind()) {
      case DATABASE -> new AccessControl(access, schemas, relations, defaults);
      case SCHEMA ->
          new AccessControl(database, putEntry(schemas, object.name(), entry), relations, defaults);
      case RELATION ->
          new AccessControl(database, schemas, putEntry(relations, object.key(), entry), defaults);
    };
  }

  /** A change of one entry then takes logarithmic time. */
  private static <K extends Comparable<K>> TreePMap<K, ObjectAccess> toPersistentMap(
      Map<K, ObjectAccess> entries) {
    return entries instanceof TreePMap<K, ObjectAccess> persistent
        ? persistent
        : TreePMap.from(entries);
  }

  private static <K extends Comparable<K>> Map<K, ObjectAccess> putEntry(
      Map<K, ObjectAccess> entries, K key, @Nullable ObjectAccess entry) {
    TreePMap<K, ObjectAccess> others = toPersistentMap(entries).minus(key);
    return entry == null ? others : others.plus(key, entry);
  }

  /** Replaces the entry of each relation with the result of {@code update}; null removes it. */
  public AccessControl updateRelations(
      BiFunction<Long, ObjectAccess, @Nullable ObjectAccess> update) {
    Map<Long, ObjectAccess> changed = relations;
    for (Map.Entry<Long, ObjectAccess> entry : relations.entrySet()) {
      ObjectAccess updated = update.apply(entry.getKey(), entry.getValue());
      if (!entry.getValue().equals(updated)) {
        changed = putEntry(changed, entry.getKey(), updated);
      }
    }
    return new AccessControl(database, schemas, changed, defaults);
  }

  public AccessControl withDefaults(List<DefaultAccess> newDefaults) {
    return new AccessControl(database, schemas, relations, newDefaults);
  }

  public AccessControl withoutSchemas(Set<String> names) {
    return new AccessControl(
        database,
        Maps.filterKeys(schemas, name -> !names.contains(name)),
        relations,
        defaults.stream()
            .filter(entry -> entry.schemaName() == null || !names.contains(entry.schemaName()))
            .toList());
  }

  /** Returns the owners, grantees and grantors of all stored entries. */
  public Set<String> collectRoleNames() {
    Set<String> names = new HashSet<>();
    for (ObjectAccess access :
        Iterables.concat(
            List.of(database),
            schemas.values(),
            relations.values(),
            Lists.transform(defaults, DefaultAccess::access))) {
      names.add(access.owner());
      names.addAll(access.grants().keySet());
      access.streamGrants().forEach(grant -> names.add(grant.grantor()));
    }
    return names;
  }

  /** Returns the stored or built-in {@link DefaultAccess#access}. */
  public ObjectAccess getDefaultAccess(
      Securable.Kind kind, @Nullable String schemaName, String owner) {
    DefaultAccess builtIn = DefaultAccess.createBuiltIn(kind, schemaName, owner);
    return defaults.stream().filter(builtIn::hasSameScope).findFirst().orElse(builtIn).access();
  }
}
