package dev.skipline.broker.pgcatalog;

import static dev.skipline.broker.pgcatalog.ComputedTable.createRow;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.PostgresType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.sql.RelationKind;
import dev.skipline.sql.RelationName;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of {@code information_schema} that clients read. */
public final class InformationSchemaTables {
  private static final String SCHEMA = "information_schema";

  private InformationSchemaTables() {}

  public static List<ComputedTable> listTables() {
    return List.of(
        ComputedTable.define(
            SCHEMA,
            "schemata",
            "catalog_name name, schema_name name, schema_owner name",
            session ->
                session
                    .getCatalog()
                    .streamSchemaNames()
                    .map(name ->
                        createRow(
                            RelationName.DATABASE,
                            name,
                            session.getCatalog().getSchemaAccess(name).owner()))),
        ComputedTable.define(
            SCHEMA,
            "tables",
            "table_catalog name, table_schema name, table_name name, table_type text, is_insertable_into text = NO",
            session ->
                streamTables(session)
                    .map(table ->
                        createRow(
                            RelationName.DATABASE,
                            table.schema(),
                            table.name(),
                            table.kind() == RelationKind.TABLE ? "BASE TABLE" : "VIEW"))),
        ComputedTable.define(
            SCHEMA,
            "views",
            "table_catalog name, table_schema name, table_name name, view_definition text",
            session ->
                session
                    .getCatalog()
                    .streamRelations(RelationKind.VIEW)
                    .map(view ->
                        createRow(
                            RelationName.DATABASE,
                            view.schema(),
                            view.name(),
                            session.getCatalog().formatQuery(view)))),
        ComputedTable.define(
            SCHEMA,
            "columns",
            """
            table_catalog name, table_schema name, table_name name, column_name name,
            ordinal_position int, data_type text, character_maximum_length int,
            numeric_precision int, numeric_scale int, udt_name name, is_nullable text,
            udt_schema name = pg_catalog,
            column_default text, is_identity text = NO,
            is_generated text = NEVER
            """,
            session ->
                streamTables(session)
                    .flatMap(table ->
                        Streams.mapWithIndex(
                            table.columns().get().stream(),
                            (column, index) ->
                                describeColumn(table, requireNonNull(column), index)))),
        ComputedTable.define(
            SCHEMA,
            "table_constraints",
            """
            constraint_catalog name, constraint_schema name, constraint_name name,
            table_catalog name, table_schema name, table_name name, constraint_type text
            """,
            _ -> Stream.empty()),
        ComputedTable.define(
            SCHEMA,
            "key_column_usage",
            """
            constraint_catalog name, constraint_schema name, constraint_name name,
            table_catalog name, table_schema name, table_name name, column_name name,
            ordinal_position int
            """,
            _ -> Stream.empty()));
  }

  /** As in PostgreSQL, materialized views are not listed. */
  private static Stream<CatalogRelation> streamTables(CatalogSession session) {
    return Stream.of(RelationKind.TABLE, RelationKind.VIEW)
        .flatMap(session.getCatalog()::streamRelations);
  }

  private static List<@Nullable Object> describeColumn(
      CatalogRelation table, Column column, long index) {
    DataType type = column.type();
    int oid = PostgresType.getOid(type);
    boolean isArray = type.kind() == TypeKind.ARRAY;
    Integer precision =
        switch (type.kind()) {
          case SMALLINT, INTEGER, BIGINT -> Byte.SIZE * PostgresType.getLength(type);
          case DECIMAL, WIDE_DECIMAL -> type.precision();
          case REAL -> Float.PRECISION;
          case DOUBLE -> Double.PRECISION;
          default -> null;
        };
    return createRow(
        RelationName.DATABASE,
        table.schema(),
        table.name(),
        column.name(),
        index + 1,
        isArray ? "ARRAY" : type.hasBlankPadding() ? "character" : CatalogTypes.formatType(oid, -1),
        type.kind() == TypeKind.TEXT && type.precision() > 0 ? type.precision() : null,
        precision,
        type.kind().isInteger()
                || type.kind() == TypeKind.DECIMAL
                || type.kind() == TypeKind.WIDE_DECIMAL
            ? type.scale()
            : null,
        (isArray ? "_" : "") + CatalogTypes.getTypeName(requireNonNull(CatalogTypes.findType(oid))),
        column.rejectsNulls() ? "NO" : "YES");
  }
}
