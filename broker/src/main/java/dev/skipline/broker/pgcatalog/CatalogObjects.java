package dev.skipline.broker.pgcatalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import dev.skipline.core.access.AccessControl;
import dev.skipline.core.access.ObjectAccess;
import dev.skipline.core.access.Rights;
import dev.skipline.core.access.Securable;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
import dev.skipline.core.schema.View;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.planner.database.Snapshot;
import dev.skipline.sql.RelationKind;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SearchPath;
import dev.skipline.storage.part.Table;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The relations, schemas and users of one snapshot, under PostgreSQL object IDs. */
public final class CatalogObjects {

  public static final long DATABASE_OID = 5;

  /** That of {@link AccessControl#ADMINISTRATORS}. */
  static final long OWNER_OID = 6171;

  /** The predefined roles whose members have a cluster-wide privilege. */
  static final Map<User.Privilege, String> PRIVILEGE_ROLES =
      ImmutableMap.of(
          User.Privilege.READ, "pg_read_all_data", User.Privilege.LOAD, "pg_load_all_data");

  private static final Map<String, Long> FIXED_SCHEMA_OIDS =
      ImmutableMap.of(
          RelationName.CATALOG_SCHEMA,
          11L,
          RelationName.PUBLIC_SCHEMA,
          2200L,
          "information_schema",
          13000L,
          "system",
          13001L,
          RelationName.TEMPORARY_SCHEMA,
          13002L);

  /** PostgreSQL's OIDs of the catalogs that pg_dump knows by number. */
  private static final Map<String, Long> FIXED_OIDS =
      Map.of(
          "pg_catalog.pg_type",
          1247L,
          "pg_catalog.pg_class",
          1259L,
          "pg_catalog.pg_namespace",
          2615L,
          "pg_catalog.pg_extension",
          3079L);

  private static final long FIRST_USER_OID = 16384;

  /** A {@link CatalogRelation} with its suppliers, names and map entries. */
  private static final long RELATION_BYTES = 320;

  private final Snapshot snapshot;
  private final Namespace namespace;
  private final BiMap<String, Long> schemaOids = HashBiMap.create(FIXED_SCHEMA_OIDS);
  private final Rights rights;
  private final BiMap<String, Long> roleOids = HashBiMap.create();
  private final SearchPath searchPath;
  private final BiFunction<Table, Projection.Rollup, Optional<String>> viewZoneFinder;
  private final Map<Long, CatalogRelation> relationsByOid = new LinkedHashMap<>();
  private final Map<RelationName, CatalogRelation> relationsByName = new HashMap<>();

  /** {@code viewDescriber} returns the columns of a materialized view. */
  public CatalogObjects(
      Snapshot snapshot,
      Rights rights,
      SearchPath searchPath,
      Collection<ComputedTable> computedTables,
      BiFunction<Table, Projection.Rollup, List<Column>> viewDescriber,
      BiFunction<Table, Projection.Rollup, Optional<String>> viewZoneFinder) {
    this.viewZoneFinder = viewZoneFinder;
    this.snapshot = snapshot;
    this.rights = rights;
    this.searchPath = searchPath;
    namespace = snapshot.getNamespace();
    for (String name : namespace.schemas()) {
      schemaOids.put(name, findFreeOid(deriveOid(name + "."), schemaOids.values()));
    }
    for (ComputedTable table : computedTables) {
      addRelation(table.getFullName(), table::columns, null, null, null);
    }
    namespace
        .views()
        .forEach((name, view) -> addRelation(resolveName(name), view::columns, null, null, view));
    for (Table table : new TreeMap<>(snapshot.getTables()).values()) {
      TableSchema schema = table.schema();
      addRelation(resolveName(schema.name()), schema::columns, table, null, null);
      for (Projection projection : schema.projections()) {
        Supplier<List<Column>> columns =
            switch (projection) {
              case Projection.Index index ->
                  () ->
                      Stream.concat(
                              index.keyColumnIds().stream(), index.includedColumnIds().stream())
                          .map(schema::getColumn)
                          .toList();
              case Projection.Rollup rollup -> () -> viewDescriber.apply(table, rollup);
            };
        addRelation(resolveName(projection.name()), columns, table, projection, null);
      }
    }
  }

  /** Derives an OID from a name, so that all brokers agree on it without storing it. */
  public static long deriveOid(String name) {
    return FIXED_OIDS.getOrDefault(
        name, FIRST_USER_OID + (Hashing.murmur3_32_fixed().hashString(name, UTF_8).asInt() >>> 2));
  }

  static long deriveRelationOid(String storedName) {
    return deriveOid(RelationName.PUBLIC_SCHEMA + "." + storedName);
  }

  private static long findFreeOid(long preferredOid, Set<Long> usedOids) {
    long oid = preferredOid;
    while (usedOids.contains(oid)) {
      oid++;
    }
    return oid;
  }

  private RelationName resolveName(String storedName) {
    return RelationName.ofStoredName(storedName, namespace);
  }

  private void addRelation(
      RelationName name,
      Supplier<List<Column>> columns,
      @Nullable Table table,
      @Nullable Projection projection,
      @Nullable View view) {
    TaskMemory.retainBytes(RELATION_BYTES);
    RelationKind kind =
        switch (projection) {
          case Projection.Index _ -> RelationKind.INDEX;
          case Projection.Rollup _ -> RelationKind.MATERIALIZED_VIEW;
          case null -> table == null ? RelationKind.VIEW : RelationKind.TABLE;
        };
    long oid =
        findFreeOid(
            table == null && view == null
                ? deriveOid(name.toString())
                : deriveRelationOid(name.getStoredName()),
            relationsByOid.keySet());
    CatalogRelation relation =
        new CatalogRelation(
            oid,
            requireNonNull(name.schema()),
            name.name(),
            kind,
            columns,
            table,
            projection,
            view,
            () ->
                projection instanceof Projection.Rollup rollup
                    ? viewZoneFinder.apply(requireNonNull(table), rollup)
                    : Optional.ofNullable(view).map(View::timeZone));
    relationsByOid.put(relation.oid(), relation);
    relationsByName.put(relation.getFullName(), relation);
  }

  public Stream<CatalogRelation> streamRelations() {
    return relationsByOid.values().stream();
  }

  Stream<CatalogRelation> streamRelations(RelationKind kind) {
    return streamRelations().filter(relation -> relation.kind() == kind);
  }

  /** The temporary schema is listed only while it has a relation. */
  Stream<String> streamSchemaNames() {
    return schemaOids.keySet().stream()
        .filter(name ->
            !name.equals(RelationName.TEMPORARY_SCHEMA)
                || relationsByName.keySet().stream().anyMatch(RelationName::isTemporary));
  }

  public Stream<User> streamUsers() {
    return snapshot.getUsers().values().stream();
  }

  /** Returns the rights of a role in the snapshot, or throws UNDEFINED_OBJECT. */
  public Rights resolveRights(String roleName) {
    return Rights.ofAdministrators(snapshot.getUsers(), namespace).resolveRole(roleName);
  }

  /** Returns the OIDs of the stored and predefined roles, which the first call derives. */
  BiMap<String, Long> getRoleOids() {
    if (roleOids.isEmpty()) {
      roleOids.put(AccessControl.ADMINISTRATORS, OWNER_OID);
      for (String name : Iterables.concat(PRIVILEGE_ROLES.values(), snapshot.getUsers().keySet())) {
        roleOids.computeIfAbsent(name, _ -> findFreeOid(deriveOid(name), roleOids.values()));
      }
    }
    return roleOids;
  }

  AccessControl getAccessControl() {
    return namespace.access();
  }

  ObjectAccess getAccess(CatalogRelation relation) {
    if (relation.getFullName().isTemporary()) {
      return ObjectAccess.createDefault(
          Securable.Kind.RELATION, rights.getTemporaryOwnerName(relation.getSecurable()));
    }
    return relation.isComputed()
        ? AccessControl.SYSTEM_RELATION
        : namespace.access().getAccess(relation.getSecurable());
  }

  ObjectAccess getSchemaAccess(String name) {
    return namespace.access().getAccess(Securable.ofSchema(name));
  }

  BiMap<String, Long> getSchemaOids() {
    return schemaOids;
  }

  Map<String, String> getSchemaComments() {
    return namespace.schemaComments();
  }

  /** Returns the comments by column number, with 0 for that of the relation itself. */
  Map<Integer, String> getComments(CatalogRelation relation) {
    Map<Integer, String> comments =
        relation.findCommentKey().map(namespace::getComments).orElse(Map.of());
    Map<Integer, String> byNumber = new TreeMap<>();
    if (!comments.isEmpty()) {
      List<Integer> ids =
          Lists.asList(
              Namespace.WHOLE_RELATION,
              relation.columns().get().stream().map(Column::id).toArray(Integer[]::new));
      for (int number = 0; number < ids.size(); number++) {
        byNumber.compute(number, (key, _) -> comments.get(ids.get(key)));
      }
    }
    return byNumber;
  }

  /**
   * Returns the query of a view. It may have literals, so the role must own it or be able to read
   * all its sources.
   */
  @Nullable String formatQuery(CatalogRelation relation) {
    Stream<CatalogRelation> sources =
        relation.view() != null
            ? relation.view().sources().stream().map(this::getSource)
            : Stream.ofNullable(relation.table()).map(_ -> getBaseTable(relation));
    return rights.isOwner(relation.getSecurable())
            || Stream.concat(Stream.of(relation), sources)
                .allMatch(each -> each.isComputed() || rights.canReadAll(each.getSecurable()))
        ? new ViewFormatter(this).formatQuery(relation)
        : null;
  }

  CatalogRelation getSource(View.Source source) {
    return requireNonNull(findRelation(RelationName.ofSource(source, namespace)));
  }

  @Nullable CatalogRelation findRelation(long oid) {
    return relationsByOid.get(oid);
  }

  public @Nullable CatalogRelation findRelation(RelationName name) {
    return searchPath.listCandidates(name).stream()
        .map(relationsByName::get)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Whether {@code name} resolves to {@code relation} on the search path. */
  boolean denotesRelation(RelationName name, CatalogRelation relation) {
    CatalogRelation found = findRelation(name);
    return found != null && found.oid() == relation.oid();
  }

  /** Returns the table that an index or materialized view belongs to. */
  CatalogRelation getBaseTable(CatalogRelation relation) {
    return requireNonNull(findRelation(resolveName(relation.getTableSchema().name())));
  }
}
