package dev.skipline.planner.pgcatalog;

import static dev.skipline.planner.pgcatalog.ComputedTable.createRow;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.User;
import dev.skipline.core.type.PostgresType;
import dev.skipline.planner.sql.Identifiers;
import dev.skipline.planner.sql.RelationKind;
import dev.skipline.planner.sql.RelationName;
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
  private static final String EMPTY_TABLES =
      """
      pg_attrdef: oid oid, adrelid oid, adnum int2, adbin text;
      pg_auth_members: roleid oid, member oid, grantor oid, admin_option bool;
      pg_collation: oid oid, collname text, collnamespace oid;
      pg_constraint: oid oid, conname text, connamespace oid, contype text, condeferrable bool,
        condeferred bool, convalidated bool, conrelid oid, contypid oid, conindid oid,
        conparentid oid, confrelid oid, confupdtype text, confdeltype text, conkey int2[],
        confkey int2[], conislocal bool, coninhcount int, connoinherit bool;
      pg_depend: classid oid, objid oid, objsubid int, refclassid oid, refobjid oid,
        refobjsubid int, deptype text;
      pg_description: objoid oid, classoid oid, objsubid int, description text;
      pg_enum: oid oid, enumtypid oid, enumsortorder real, enumlabel text;
      pg_extension: oid oid, extname text, extowner oid, extnamespace oid, extversion text;
      pg_inherits: inhrelid oid, inhparent oid, inhseqno int, inhdetachpending bool;
      pg_opclass: oid oid, opcmethod oid, opcname text, opcnamespace oid, opcdefault bool;
      pg_policy: oid oid, polname text, polrelid oid, polcmd text, polpermissive bool,
        polroles oid[], polqual text, polwithcheck text;
      pg_proc: oid oid, proname text, pronamespace oid, proowner oid, prokind text, proretset bool,
        prorettype oid, proargtypes oid[], proallargtypes oid[], proargmodes text[],
        proargnames text[];
      pg_publication: oid oid, pubname text, puballtables bool;
      pg_publication_namespace: oid oid, pnpubid oid, pnnspid oid;
      pg_publication_rel: oid oid, prpubid oid, prrelid oid, prqual text, prattrs int2[];
      pg_range: rngtypid oid, rngsubtype oid, rngmultitypid oid;
      pg_rewrite: oid oid, rulename text, ev_class oid, ev_enabled text;
      pg_sequence: seqrelid oid, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8,
        seqmin int8, seqcache int8, seqcycle bool;
      pg_shdescription: objoid oid, classoid oid, description text;
      pg_statistic_ext: oid oid, stxrelid oid, stxname text, stxnamespace oid, stxstattarget int,
        stxkeys int2[], stxkind text[];
      pg_trigger: oid oid, tgrelid oid, tgname text, tgenabled text, tgisinternal bool
      """;

  private PgCatalogTables() {}

  public static List<ComputedTable> listTables() {
    List<ComputedTable> tables = new ArrayList<>(listRelationTables());
    tables.addAll(listRelationViews());
    tables.addAll(listGlobalTables());
    Splitter.on(';')
        .trimResults()
        .withKeyValueSeparator(':')
        .split(EMPTY_TABLES)
        .forEach((name, columns) -> tables.add(defineTable(name, columns, _ -> Stream.empty())));
    return tables;
  }

  private static List<ComputedTable> listRelationTables() {
    return List.of(
        defineTable(
            "pg_class",
            """
            oid oid, relname text, relnamespace oid, relkind text, relowner oid, relam oid,
            reltuples real, relhasindex bool, relnatts int2, reloptions text[], reltype oid = 0,
            reloftype oid = 0, reltablespace oid = 0, relpages int = 0, reltoastrelid oid = 0,
            relisshared bool = f, relpersistence text = p, relchecks int2 = 0, relhasrules bool = f,
            relhastriggers bool = f, relhassubclass bool = f, relrowsecurity bool = f,
            relforcerowsecurity bool = f, relispopulated bool = t, relreplident text = d,
            relispartition bool = f, relacl text[], relpartbound text
            """,
            catalog -> catalog.streamRelations().map(PgCatalogTables::describeRelation)),
        defineTable(
            "pg_attribute",
            """
            attrelid oid, attname text, atttypid oid, attlen int2, attnum int2, atttypmod int,
            attstattarget int = -1, attndims int = 0, attstorage text = p, attcompression text =,
            attnotnull bool = f, atthasdef bool = f, attidentity text =, attgenerated text =,
            attisdropped bool = f, attislocal bool = t, attinhcount int = 0, attcollation oid = 0,
            attacl text[], attoptions text[], attfdwoptions text[]
            """,
            catalog -> catalog.streamRelations().flatMap(PgCatalogTables::describeColumns)),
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
            "schemaname text, tablename text, tableowner text, tablespace text, hasindexes bool",
            catalog ->
                catalog
                    .streamRelations(RelationKind.TABLE)
                    .map(table ->
                        createRow(
                            table.schema(),
                            table.name(),
                            CatalogObjects.OWNER_NAME,
                            null,
                            hasIndex(table)))),
        defineTable(
            "pg_views",
            "schemaname text, viewname text, viewowner text, definition text",
            catalog ->
                catalog
                    .streamRelations(RelationKind.VIEW)
                    .map(view -> createRow(view.schema(), view.name(), CatalogObjects.OWNER_NAME))),
        defineTable(
            "pg_matviews",
            "schemaname text, matviewname text, matviewowner text, ispopulated bool, definition text",
            catalog ->
                catalog
                    .streamRelations(RelationKind.MATERIALIZED_VIEW)
                    .map(view ->
                        createRow(
                            view.schema(),
                            view.name(),
                            CatalogObjects.OWNER_NAME,
                            requireNonNull(view.projection()).ready(),
                            view.formatDefinition()))),
        defineTable(
            "pg_indexes",
            "schemaname text, tablename text, indexname text, tablespace text, indexdef text",
            catalog ->
                catalog
                    .streamRelations(RelationKind.INDEX)
                    .map(index ->
                        createRow(
                            index.schema(),
                            index.getTableSchema().name(),
                            index.name(),
                            null,
                            index.formatDefinition()))));
  }

  private static List<ComputedTable> listGlobalTables() {
    return List.of(
        defineTable(
            "pg_namespace",
            "oid oid, nspname text, nspowner oid, nspacl text[]",
            _ ->
                CatalogObjects.NAMESPACE_OIDS.entrySet().stream()
                    .map(schema ->
                        createRow(schema.getValue(), schema.getKey(), CatalogObjects.OWNER_OID))),
        defineTable(
            "pg_type",
            """
            oid oid, typname text, typlen int2, typelem oid, typarray oid, typinput text,
            typdelim text, typnamespace oid = 11, typtype text = b, typrelid oid = 0,
            typnotnull bool = f, typbasetype oid = 0, typtypmod int = -1, typndims int = 0,
            typcollation oid = 0, typdefault text
            """,
            _ -> Arrays.stream(PostgresType.values()).flatMap(PgCatalogTables::describeType)),
        defineTable(
            "pg_am",
            "oid oid, amname text, amtype text",
            _ ->
                Stream.of(
                    createRow(TABLE_METHOD_OID, "columnar", "t"),
                    createRow(INDEX_METHOD_OID, "btree", "i"))),
        defineTable(
            "pg_database",
            """
            datname text, datdba oid, oid oid = 5, encoding int = 6, datlocprovider text = c,
            datistemplate bool = f, datallowconn bool = t, datconnlimit int = -1,
            dattablespace oid = 1663, datcollate text = C, datctype text = C, daticulocale text,
            datacl text[]
            """,
            _ -> Stream.of(createRow(RelationName.DATABASE, CatalogObjects.OWNER_OID))),
        defineTable(
            "pg_get_keywords",
            "word text",
            _ -> Identifiers.RESERVED_WORDS.stream().map(word -> createRow(word))),
        defineTable(
            "pg_tablespace",
            "spcname text, oid oid = 1663",
            _ -> Stream.of(createRow("pg_default"))),
        defineTable(
            "pg_roles",
            """
            oid oid, rolname text, rolsuper bool, rolcanlogin bool, rolinherit bool = t,
            rolcreaterole bool = f, rolcreatedb bool = f, rolreplication bool = f,
            rolconnlimit int = -1, rolvaliduntil timestamptz, rolbypassrls bool = f
            """,
            catalog ->
                Stream.concat(
                    Stream.of(
                        createRow(
                            CatalogObjects.OWNER_OID, CatalogObjects.OWNER_NAME, false, false)),
                    catalog
                        .streamUsers()
                        .map(user ->
                            createRow(
                                CatalogObjects.deriveOid(user.name()),
                                user.name(),
                                user.hasPrivilege(User.Privilege.ADMIN),
                                true)))),
        defineTable(
            "pg_user",
            "usename text, usesysid oid, usesuper bool, usecreatedb bool = f",
            catalog ->
                catalog
                    .streamUsers()
                    .map(user ->
                        createRow(
                            user.name(),
                            CatalogObjects.deriveOid(user.name()),
                            user.hasPrivilege(User.Privilege.ADMIN)))));
  }

  private static List<@Nullable Object> describeRelation(CatalogRelation relation) {
    long methodOid =
        switch (relation.kind()) {
          case TABLE, MATERIALIZED_VIEW -> TABLE_METHOD_OID;
          case INDEX -> INDEX_METHOD_OID;
          case VIEW -> 0;
        };
    return createRow(
        relation.oid(),
        relation.name(),
        CatalogObjects.NAMESPACE_OIDS.get(relation.schema()),
        relation.kind().getCatalogCode(),
        CatalogObjects.OWNER_OID,
        methodOid,
        (double) (float) relation.getRowCount(),
        hasIndex(relation),
        relation.columns().get().size(),
        relation.listOptions());
  }

  private static Stream<List<@Nullable Object>> describeColumns(CatalogRelation relation) {
    return Streams.mapWithIndex(
        relation.columns().get().stream(),
        (column, index) ->
            createRow(
                relation.oid(),
                requireNonNull(column).name(),
                PostgresType.getOid(column.type()),
                PostgresType.getLength(column.type()),
                index + 1,
                PostgresType.getModifier(column.type())));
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
    return Stream.of(
        createRow(type.getOid(), name, type.getLength(), 0, type.getArrayOid(), name + "in", ","),
        createRow(type.getArrayOid(), "_" + name, -1, type.getOid(), 0, "array_in", ","));
  }

  private static boolean hasIndex(CatalogRelation relation) {
    return relation.kind() == RelationKind.TABLE
        && relation.getTableSchema().projections().stream()
            .anyMatch(Projection.Index.class::isInstance);
  }

  private static ComputedTable defineTable(
      String name,
      String columns,
      Function<CatalogObjects, Stream<List<@Nullable Object>>> source) {
    return ComputedTable.define(
        RelationName.CATALOG_SCHEMA, name, columns, source.compose(CatalogSession::getCatalog));
  }
}
