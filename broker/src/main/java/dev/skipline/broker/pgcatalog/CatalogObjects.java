package dev.skipline.broker.pgcatalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.google.common.hash.Hashing;
import dev.skipline.core.access.AccessCatalog;
import dev.skipline.core.access.ObjectProperties;
import dev.skipline.core.access.Securable;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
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
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The relations, schemas and users of one snapshot, under PostgreSQL object IDs. */
public final class CatalogObjects {

  public static final long DATABASE_OID = 5;

  /** The OID of {@link ObjectProperties#ADMINISTRATORS}. */
  static final long OWNER_OID = 6171;

  private static final Map<String, Long> FIXED_NAMESPACE_OIDS =
      Map.of(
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

  private final Snapshot snapshot;
  private final AccessCatalog access;
  private final User user;
  private final SearchPath searchPath;
  private final BiMap<String, Long> namespaceOids = HashBiMap.create();
  private final Map<Long, CatalogRelation> relationsByOid = new LinkedHashMap<>();
  private final Map<RelationName, CatalogRelation> relationsByName = new HashMap<>();

  /** {@code viewDescriber} returns the columns of a materialized view. */
  public CatalogObjects(
      Snapshot snapshot,
      User user,
      SearchPath searchPath,
      Collection<ComputedTable> computedTables,
      BiFunction<Table, Projection.Rollup, List<Column>> viewDescriber) {
    this.snapshot = snapshot;
    access = snapshot.getAccess();
    this.user = user;
    this.searchPath = searchPath;
    Set<String> schemas = new TreeSet<>(access.schemas().keySet());
    schemas.addAll(AccessCatalog.SYSTEM_SCHEMAS);
    schemas.add(RelationName.TEMPORARY_SCHEMA);
    for (String schema : schemas) {
      long oid = FIXED_NAMESPACE_OIDS.getOrDefault(schema, deriveOid(schema + "."));
      namespaceOids.put(schema, findFreeOid(oid, namespaceOids.values()));
    }
    for (ComputedTable table : computedTables) {
      addRelation(table.getFullName().toStoredName(), table::columns, null, null);
    }
    for (Table table : new TreeMap<>(snapshot.getTables()).values()) {
      TableSchema schema = table.schema();
      addRelation(schema.name(), schema::columns, table, null);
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
        addRelation(projection.name(), columns, table, projection);
      }
    }
    new TreeMap<>(access.views())
        .forEach((name, view) -> addRelation(name, view::columns, null, null));
  }

  /** Derives an OID from a name, so that all brokers agree on it without storing it. */
  public static long deriveOid(String name) {
    return FIXED_OIDS.getOrDefault(
        name, FIRST_USER_OID + (Hashing.murmur3_32_fixed().hashString(name, UTF_8).asInt() >>> 2));
  }

  static long deriveRelationOid(String storedName) {
    return deriveOid(
        storedName.contains(".") ? storedName : RelationName.PUBLIC_SCHEMA + "." + storedName);
  }

  static long getRoleOid(String name) {
    return name.equals(ObjectProperties.ADMINISTRATORS) ? OWNER_OID : deriveOid(name);
  }

  private static long findFreeOid(long preferred, Set<Long> used) {
    long oid = preferred;
    while (used.contains(oid)) {
      oid++;
    }
    return oid;
  }

  private void addRelation(
      String storedName,
      Supplier<List<Column>> columns,
      @Nullable Table table,
      @Nullable Projection projection) {
    RelationKind kind =
        switch (projection) {
          case Projection.Index _ -> RelationKind.INDEX;
          case Projection.Rollup _ -> RelationKind.MATERIALIZED_VIEW;
          case null -> table == null ? RelationKind.VIEW : RelationKind.TABLE;
        };
    String ownedName = table == null ? storedName : table.schema().name();
    ObjectProperties properties =
        access
            .getProperties(Securable.ofRelation(storedName))
            .withOwner(access.getProperties(Securable.ofRelation(ownedName)).owner());
    CatalogRelation relation =
        new CatalogRelation(
            findFreeOid(deriveRelationOid(storedName), relationsByOid.keySet()),
            access.getSchemaName(storedName),
            access.getLocalName(storedName),
            kind,
            columns,
            table,
            projection,
            access.views().get(storedName),
            properties,
            table != null && access.maySeeStatistics(user, ownedName));
    relationsByOid.put(relation.oid(), relation);
    relationsByName.put(relation.getFullName(), relation);
  }

  public Stream<CatalogRelation> streamRelations() {
    return relationsByOid.values().stream();
  }

  Stream<CatalogRelation> streamRelations(RelationKind kind) {
    return streamRelations().filter(relation -> relation.kind() == kind);
  }

  /** Returns the users and roles with what they inherit. */
  public Stream<User> streamUsers() {
    return getUsers().values().stream().map(each -> each.inheritRoles(getUsers()));
  }

  Map<String, User> getUsers() {
    return snapshot.getUsers();
  }

  AccessCatalog getAccess() {
    return access;
  }

  BiMap<String, Long> getNamespaceOids() {
    return namespaceOids;
  }

  ObjectProperties getSchemaProperties(String schema) {
    return access.getProperties(Securable.ofSchema(schema));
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

  @Nullable CatalogRelation findStoredRelation(String storedName) {
    return relationsByName.get(RelationName.ofStoredName(storedName, access));
  }

  /** Whether {@code name} resolves to {@code relation} on the search path. */
  boolean denotesRelation(RelationName name, CatalogRelation relation) {
    CatalogRelation found = findRelation(name);
    return found != null && found.oid() == relation.oid();
  }

  /** Returns the table that an index or materialized view belongs to. */
  CatalogRelation getBaseTable(CatalogRelation relation) {
    return requireNonNull(findStoredRelation(relation.getTableSchema().name()));
  }

  /** Returns the relations that a view or materialized view reads. */
  Stream<CatalogRelation> streamSources(CatalogRelation relation) {
    return relation.view() != null
        ? relation.view().references().values().stream()
            .flatMap(reference -> Stream.ofNullable(findStoredRelation(reference.storedName())))
        : relation.kind() == RelationKind.MATERIALIZED_VIEW
            ? Stream.of(getBaseTable(relation))
            : Stream.empty();
  }

  boolean maySeeDefinition(CatalogRelation view) {
    return view.properties().isOwnedBy(user) || user.hasPrivilege(User.Privilege.READ);
  }
}
