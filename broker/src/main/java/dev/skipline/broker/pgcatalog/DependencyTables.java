package dev.skipline.broker.pgcatalog;

import static dev.skipline.broker.pgcatalog.ComputedTable.createRow;
import static dev.skipline.broker.pgcatalog.PgCatalogTables.defineTable;
import static dev.skipline.broker.pgcatalog.PgCatalogTables.getCatalogOid;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import dev.skipline.core.schema.Namespace;
import dev.skipline.sql.RelationKind;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tables of {@code pg_catalog} by which pg_dump and dbt order objects. As in PostgreSQL, a view
 * depends on others through its rule, which here has the OID of the view.
 */
final class DependencyTables {
  /** The extension that holds the schema {@code system}, so that pg_dump leaves that schema out. */
  private static final long EXTENSION_OID = 13100;

  private DependencyTables() {}

  static List<ComputedTable> listTables() {
    return List.of(
        defineTable(
            "pg_extension",
            """
            oid oid, extname name = skipline, extowner oid = 6171, extnamespace oid = 11,
            extrelocatable bool = f, extversion text = 1, extconfig oid[], extcondition text[]
            """,
            _ -> Stream.of(createRow(EXTENSION_OID))),
        defineTable(
            "pg_rewrite",
            """
            oid oid, ev_class oid, rulename name = _RETURN, ev_type text = 1, ev_enabled text = O,
            is_instead bool = t
            """,
            catalog -> streamViews(catalog).map(view -> createRow(view.oid(), view.oid()))),
        defineTable(
            "pg_depend",
            """
            classid oid, objid oid, refclassid oid, refobjid oid, deptype text,
            objsubid int = 0, refobjsubid int = 0
            """,
            catalog ->
                Streams.concat(
                    Stream.of(
                        describeMember(
                            "pg_namespace", requireNonNull(catalog.getSchemaOids().get("system")))),
                    catalog
                        .streamRelations()
                        .filter(relation -> relation.schema().equals("system"))
                        .map(relation -> describeMember("pg_class", relation.oid())),
                    catalog
                        .streamRelations()
                        .filter(relation ->
                            !Namespace.SYSTEM_SCHEMAS.contains(relation.schema())
                                && relation.kind() != RelationKind.INDEX)
                        .map(relation ->
                            createRow(
                                getCatalogOid("pg_class"),
                                relation.oid(),
                                getCatalogOid("pg_namespace"),
                                catalog.getSchemaOids().get(relation.schema()),
                                "n")),
                    streamViews(catalog).flatMap(view -> describeRule(view, catalog)))));
  }

  private static Stream<CatalogRelation> streamViews(CatalogObjects catalog) {
    return catalog
        .streamRelations()
        .filter(relation ->
            relation.view() != null || relation.kind() == RelationKind.MATERIALIZED_VIEW);
  }

  private static Stream<List<@Nullable Object>> describeRule(
      CatalogRelation view, CatalogObjects catalog) {
    Stream<CatalogRelation> sources =
        view.view() == null
            ? Stream.of(catalog.getBaseTable(view))
            : view.view().sources().stream().map(catalog::getSource);
    return Stream.concat(Stream.of(view), sources)
        .map(CatalogRelation::oid)
        .distinct()
        .map(oid ->
            createRow(
                getCatalogOid("pg_rewrite"),
                view.oid(),
                getCatalogOid("pg_class"),
                oid,
                oid == view.oid() ? "i" : "n"));
  }

  private static List<@Nullable Object> describeMember(String catalogName, long oid) {
    return createRow(
        getCatalogOid(catalogName), oid, getCatalogOid("pg_extension"), EXTENSION_OID, "e");
  }
}
