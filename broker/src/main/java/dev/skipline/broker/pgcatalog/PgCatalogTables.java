package dev.skipline.broker.pgcatalog;

import static dev.skipline.broker.pgcatalog.ComputedTable.createRow;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import com.google.common.io.Resources;
import dev.skipline.core.access.AccessControl;
import dev.skipline.core.access.ObjectAccess;
import dev.skipline.core.access.Permission;
import dev.skipline.core.access.Securable;
import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.type.PostgresType;
import dev.skipline.sql.Identifiers;
import dev.skipline.sql.RelationKind;
import dev.skipline.sql.RelationName;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of {@code pg_catalog} that clients read, with the columns of PostgreSQL 15. */
public final class PgCatalogTables {
  private static final long TABLE_METHOD_OID = 2;
  private static final long INDEX_METHOD_OID = 403;

  /** The catalogs of features that Skipline lacks, which clients expect to exist. */
  private static final String EMPTY_TABLES_RESOURCE = "pgcatalog/empty-tables.txt";

  private PgCatalogTables() {}

  public static List<ComputedTable> listTables() {
    List<ComputedTable> tables = new ArrayList<>(listRelationTables());
    tables.addAll(listRelationViews());
    tables.addAll(listGlobalTables());
    tables.addAll(DependencyTables.listTables());
    tables.addAll(AccessTables.listTables());
    try {
      Splitter.on('\n')
          .omitEmptyStrings()
          .withKeyValueSeparator(": ")
          .split(Resources.toString(Resources.getResource(EMPTY_TABLES_RESOURCE), UTF_8))
          .forEach((name, columns) -> tables.add(defineTable(name, columns, _ -> Stream.empty())));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return tables;
  }

  private static List<ComputedTable> listRelationTables() {
    return List.of(
        defineTable(
            "pg_class",
            """
            oid oid, relname name, relnamespace oid, relkind text, relowner oid, relam oid,
            reltuples real, relhasindex bool, relnatts int2, reloptions text[], relacl text[],
            reltype oid = 0,
            reloftype oid = 0, reltablespace oid = 0, relpages int = 0, reltoastrelid oid = 0,
            relisshared bool = f, relpersistence text = p, relchecks int2 = 0, relhasrules bool = f,
            relhastriggers bool = f, relhassubclass bool = f, relrowsecurity bool = f,
            relforcerowsecurity bool = f, relispopulated bool = t, relreplident text = d,
            relispartition bool = f, relpartbound text,
            relfrozenxid oid = 0, relminmxid oid = 0
            """,
            catalog ->
                catalog.streamRelations().map(relation -> describeRelation(relation, catalog))),
        defineTable(
            "pg_attribute",
            """
            attrelid oid, attname name, atttypid oid, attlen int2, attnum int2, atttypmod int,
            attnotnull bool, attacl text[],
            attstattarget int = -1, attndims int = 0, attstorage text = p, attcompression text =,
            atthasdef bool = f, attidentity text =, attgenerated text =,
            attisdropped bool = f, attislocal bool = t, attinhcount int = 0, attcollation oid = 0,
            attoptions text[], attfdwoptions text[], attalign text = i,
            atthasmissing bool = f, attmissingval text
            """,
            catalog ->
                catalog
                    .streamRelations()
                    .flatMap(relation -> describeColumns(relation, catalog.getAccess(relation)))),
        defineTable(
            "pg_index",
            """
            indexrelid oid, indrelid oid, indnatts int2, indnkeyatts int2, indisvalid bool,
            indkey int2vector, indoption int2vector, indisunique bool = f,
            indnullsnotdistinct bool = f,
            indisprimary bool = f, indisexclusion bool = f, indimmediate bool = t,
            indisclustered bool = f, indisready bool = t, indislive bool = t,
            indisreplident bool = f, indcollation oid[], indclass oid[], indexprs text, indpred text
            """,
            catalog ->
                catalog
                    .streamRelations(RelationKind.INDEX)
                    .map(index -> describeIndex(index, catalog))));
  }

  private static List<ComputedTable> listRelationViews() {
    return List.of(
        defineTable(
            "pg_tables",
            "schemaname name, tablename name, tableowner name, tablespace name, hasindexes bool",
            catalog ->
                catalog
                    .streamRelations(RelationKind.TABLE)
                    .map(table ->
                        createRow(
                            table.schema(),
                            table.name(),
                            catalog.getAccess(table).owner(),
                            null,
                            hasIndex(table)))),
        defineTable(
            "pg_stat_user_tables",
            "relid oid, schemaname name, relname name, n_live_tup int8, n_dead_tup int8 = 0",
            catalog ->
                catalog
                    .streamRelations(RelationKind.TABLE)
                    .map(table ->
                        createRow(table.oid(), table.schema(), table.name(), table.getRowCount()))),
        defineTable(
            "pg_views",
            "schemaname name, viewname name, viewowner name, definition text",
            catalog ->
                catalog
                    .streamRelations(RelationKind.VIEW)
                    .map(view ->
                        createRow(
                            view.schema(),
                            view.name(),
                            catalog.getAccess(view).owner(),
                            catalog.formatQuery(view)))),
        defineTable(
            "pg_matviews",
            "schemaname name, matviewname name, matviewowner name, ispopulated bool, definition text",
            catalog ->
                catalog
                    .streamRelations(RelationKind.MATERIALIZED_VIEW)
                    .map(view ->
                        createRow(
                            view.schema(),
                            view.name(),
                            catalog.getAccess(view).owner(),
                            requireNonNull(view.projection()).ready(),
                            catalog.formatQuery(view)))),
        defineTable(
            "pg_indexes",
            "schemaname name, tablename name, indexname name, tablespace name, indexdef text",
            catalog ->
                catalog
                    .streamRelations(RelationKind.INDEX)
                    .map(index ->
                        createRow(
                            index.schema(),
                            catalog.getBaseTable(index).name(),
                            index.name(),
                            null,
                            index.formatIndex(catalog.getBaseTable(index))))));
  }

  static long getCatalogOid(String name) {
    return CatalogObjects.deriveOid(RelationName.CATALOG_SCHEMA + "." + name);
  }

  private static List<ComputedTable> listGlobalTables() {
    return List.of(
        defineTable(
            "pg_namespace",
            "oid oid, nspname name, nspowner oid, nspacl text[]",
            catalog ->
                catalog
                    .streamSchemaNames()
                    .map(name ->
                        createRow(
                            catalog.getSchemaOids().get(name),
                            name,
                            catalog.getRoleOids().get(catalog.getSchemaAccess(name).owner()),
                            Namespace.SYSTEM_SCHEMAS.contains(name)
                                    || name.equals(Namespace.TEMPORARY_SCHEMA)
                                ? null
                                : AclFormatter.formatObjectAcl(
                                    catalog.getSchemaAccess(name), Securable.Kind.SCHEMA)))),
        defineTable(
            "pg_description",
            "objoid oid, classoid oid, objsubid int, description text",
            PgCatalogTables::describeComments),
        defineTable(
            "pg_type",
            """
            oid oid, typname name, typlen int2, typelem oid, typarray oid, typinput text,
            typdelim text, typreceive regproc, typsend regproc, typoutput regproc,
            typowner oid = 6171, typisdefined bool = t, typstorage text = p, typacl text[],
            typnamespace oid = 11, typtype text = b, typrelid oid = 0,
            typnotnull bool = f, typbasetype oid = 0, typtypmod int = -1, typndims int = 0,
            typcollation oid = 0, typdefault text
            """,
            _ -> Arrays.stream(PostgresType.values()).flatMap(PgCatalogTables::describeType)),
        defineTable(
            "pg_am",
            "oid oid, amname name, amtype text, amhandler text = skipline_handler",
            _ ->
                Stream.of(
                    createRow(TABLE_METHOD_OID, "columnar", "t"),
                    createRow(INDEX_METHOD_OID, "btree", "i"))),
        defineTable(
            "pg_database",
            """
            datname name, datdba oid, datacl text[],
            oid oid = 5, encoding int = 6, datlocprovider text = c,
            datistemplate bool = f, datallowconn bool = t, datconnlimit int = -1,
            dattablespace oid = 1663, datcollate text = C, datctype text = C, daticulocale text,
            datcollversion text, datfrozenxid oid = 0, datminmxid oid = 0
            """,
            catalog ->
                Stream.of(
                    createRow(
                        RelationName.DATABASE,
                        CatalogObjects.OWNER_OID,
                        catalog
                                .getAccessControl()
                                .database()
                                .equals(AccessControl.INITIAL.database())
                            ? null
                            : AclFormatter.formatItems(
                                catalog.getAccessControl().database(), Permission.WHOLE_OBJECT)))),
        defineTable(
            "pg_get_keywords",
            "word text",
            _ -> Identifiers.RESERVED_WORDS.stream().map(word -> createRow(word))),
        defineTable(
            "pg_tablespace",
            "spcname name, oid oid = 1663",
            _ -> Stream.of(createRow("pg_default"))));
  }

  private static Stream<List<@Nullable Object>> describeComments(CatalogObjects catalog) {
    return Stream.concat(
        catalog.getSchemaComments().entrySet().stream()
            .map(entry ->
                createRow(
                    catalog.getSchemaOids().get(entry.getKey()),
                    getCatalogOid("pg_namespace"),
                    0,
                    entry.getValue())),
        catalog
            .streamRelations()
            .flatMap(relation ->
                catalog.getComments(relation).entrySet().stream()
                    .map(entry ->
                        createRow(
                            relation.oid(),
                            getCatalogOid("pg_class"),
                            entry.getKey(),
                            entry.getValue()))));
  }

  private static List<@Nullable Object> describeRelation(
      CatalogRelation relation, CatalogObjects catalog) {
    long methodOid =
        switch (relation.kind()) {
          case TABLE, MATERIALIZED_VIEW -> TABLE_METHOD_OID;
          case INDEX -> INDEX_METHOD_OID;
          case VIEW -> 0;
        };
    return createRow(
        relation.oid(),
        relation.name(),
        catalog.getSchemaOids().get(relation.schema()),
        relation.kind().getCatalogCode(),
        catalog.getRoleOids().get(catalog.getAccess(relation).owner()),
        methodOid,
        (double) (float) relation.getRowCount(),
        hasIndex(relation),
        relation.columns().get().size(),
        relation.listOptions(),
        relation.kind() == RelationKind.INDEX || relation.isComputed()
            ? null
            : AclFormatter.formatObjectAcl(catalog.getAccess(relation), Securable.Kind.RELATION));
  }

  private static Stream<List<@Nullable Object>> describeColumns(
      CatalogRelation relation, ObjectAccess access) {
    return Streams.mapWithIndex(
        relation.columns().get().stream(),
        (column, index) ->
            createRow(
                relation.oid(),
                requireNonNull(column).name(),
                PostgresType.getOid(column.type()),
                PostgresType.getLength(column.type()),
                index + 1,
                requireNonNullElse(
                    column.fractionDigits(), PostgresType.getModifier(column.type())),
                column.rejectsNulls(),
                AclFormatter.formatColumnAcl(access, column.id())));
  }

  private static List<@Nullable Object> describeIndex(
      CatalogRelation relation, CatalogObjects catalog) {
    var index = (Projection.Index) requireNonNull(relation.projection());
    List<Long> columnNumbers =
        relation.columns().get().stream()
            .map(column -> relation.getTableSchema().columns().indexOf(column) + 1L)
            .toList();
    int keyCount = index.keyColumnIds().size();
    return createRow(
        relation.oid(),
        catalog.getBaseTable(relation).oid(),
        columnNumbers.size(),
        keyCount,
        index.ready(),
        columnNumbers,
        Collections.nCopies(keyCount, 0L));
  }

  private static Stream<List<@Nullable Object>> describeType(PostgresType type) {
    String name = CatalogTypes.getTypeName(type);
    // ADBC identifies a type by the name of its receive function.
    boolean hasSeparator = !name.matches("bool|(int|float)\\d|text|varchar|bpchar|name|oid");
    String prefix = hasSeparator ? name + "_" : name;
    return Stream.of(
        createRow(
            type.getOid(),
            name,
            type.getLength(),
            0,
            type.getArrayOid(),
            prefix + "in",
            ",",
            prefix + "recv",
            prefix + "send",
            prefix + "out"),
        createRow(
            type.getArrayOid(),
            "_" + name,
            -1,
            type.getOid(),
            0,
            "array_in",
            ",",
            "array_recv",
            "array_send",
            "array_out"));
  }

  private static boolean hasIndex(CatalogRelation relation) {
    return relation.kind() == RelationKind.TABLE
        && relation.getTableSchema().projections().stream()
            .anyMatch(Projection.Index.class::isInstance);
  }

  static ComputedTable defineTable(
      String name,
      String columns,
      Function<CatalogObjects, Stream<List<@Nullable Object>>> source) {
    return ComputedTable.define(
        RelationName.CATALOG_SCHEMA,
        name,
        columns + ", tableoid oid = " + getCatalogOid(name),
        source.compose(CatalogSession::getCatalog));
  }
}
