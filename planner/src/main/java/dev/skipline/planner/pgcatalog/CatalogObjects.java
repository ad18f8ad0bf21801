package dev.skipline.planner.pgcatalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableBiMap;
import com.google.common.hash.Hashing;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
import dev.skipline.planner.database.Snapshot;
import dev.skipline.planner.sql.RelationKind;
import dev.skipline.planner.sql.RelationName;
import dev.skipline.storage.part.Table;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The relations, schemas and users of one snapshot, under PostgreSQL object IDs. */
public final class CatalogObjects {

  /** A role without login that owns every object, as objects have no owners of their own. */
  static final long OWNER_OID = 6171;

  static final String OWNER_NAME = "pg_database_owner";

  static final ImmutableBiMap<String, Long> NAMESPACE_OIDS =
      ImmutableBiMap.of(
          RelationName.CATALOG_SCHEMA,
          11L,
          RelationName.PUBLIC_SCHEMA,
          2200L,
          "information_schema",
          13000L,
          "system",
          13001L);

  private static final long FIRST_USER_OID = 16384;

  private final Snapshot snapshot;
  private final Map<Long, CatalogRelation> relationsByOid = new LinkedHashMap<>();
  private final Map<RelationName, CatalogRelation> relationsByName = new HashMap<>();

  /** {@code viewDescriber} returns the columns of a materialized view. */
  public CatalogObjects(
      Snapshot snapshot,
      Collection<ComputedTable> computedTables,
      Function<Projection.Rollup, List<Column>> viewDescriber) {
    this.snapshot = snapshot;
    for (ComputedTable table : computedTables) {
      addRelation(table.schema(), table.name(), RelationKind.VIEW, table::columns, null, null);
    }
    for (Table table : new TreeMap<>(snapshot.getTables()).values()) {
      TableSchema schema = table.schema();
      addRelation(
          RelationName.PUBLIC_SCHEMA,
          schema.name(),
          RelationKind.TABLE,
          schema::columns,
          table,
          null);
      for (Projection projection : schema.projections()) {
        Supplier<List<Column>> columns =
            switch (projection) {
              case Projection.Index index ->
                  () ->
                      Stream.concat(
                              index.keyColumnIds().stream(), index.includedColumnIds().stream())
                          .map(schema::getColumn)
                          .toList();
              case Projection.Rollup rollup -> () -> viewDescriber.apply(rollup);
            };
        RelationKind kind =
            projection instanceof Projection.Index
                ? RelationKind.INDEX
                : RelationKind.MATERIALIZED_VIEW;
        addRelation(
            RelationName.PUBLIC_SCHEMA, projection.name(), kind, columns, table, projection);
      }
    }
  }

  /** Derives an OID from a name, so that all brokers agree on it without storing it. */
  static long deriveOid(String name) {
    return FIRST_USER_OID + (Hashing.murmur3_32_fixed().hashString(name, UTF_8).asInt() >>> 2);
  }

  private void addRelation(
      String schema,
      String name,
      RelationKind kind,
      Supplier<List<Column>> columns,
      @Nullable Table table,
      @Nullable Projection projection) {
    long oid = deriveOid(schema + "." + name);
    while (relationsByOid.containsKey(oid)) {
      oid++;
    }
    CatalogRelation relation =
        new CatalogRelation(oid, schema, name, kind, columns, table, projection);
    relationsByOid.put(oid, relation);
    relationsByName.put(new RelationName(schema, name), relation);
  }

  Stream<CatalogRelation> streamRelations() {
    return relationsByOid.values().stream();
  }

  Stream<CatalogRelation> streamRelations(RelationKind kind) {
    return streamRelations().filter(relation -> relation.kind() == kind);
  }

  Stream<User> streamUsers() {
    return snapshot.getUsers().values().stream();
  }

  @Nullable CatalogRelation findRelation(long oid) {
    return relationsByOid.get(oid);
  }

  public @Nullable CatalogRelation findRelation(RelationName name) {
    if (name.schema() != null) {
      return relationsByName.get(name);
    }
    CatalogRelation builtIn =
        findRelation(new RelationName(RelationName.CATALOG_SCHEMA, name.name()));
    return builtIn != null
        ? builtIn
        : findRelation(new RelationName(RelationName.PUBLIC_SCHEMA, name.name()));
  }

  /** Returns the table that an index or materialized view belongs to. */
  CatalogRelation getBaseTable(CatalogRelation relation) {
    return requireNonNull(
        findRelation(
            new RelationName(RelationName.PUBLIC_SCHEMA, relation.getTableSchema().name())));
  }
}
