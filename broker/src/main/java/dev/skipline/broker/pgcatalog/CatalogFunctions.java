package dev.skipline.broker.pgcatalog;

import static dev.skipline.core.type.DataType.BIGINT;
import static dev.skipline.core.type.DataType.BOOLEAN;
import static dev.skipline.core.type.DataType.INTEGER;
import static dev.skipline.core.type.DataType.TEXT;
import static dev.skipline.core.type.DataType.UNKNOWN;

import com.google.common.primitives.Longs;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.engine.plan.BrokerFunction;
import dev.skipline.sql.Identifiers;
import dev.skipline.sql.RelationKind;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlErrors;
import dev.skipline.sql.SqlParser;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's functions that describe catalog objects. */
public final class CatalogFunctions {
  private static final long UTF8_ENCODING_ID = 6;

  private final CatalogSession session;

  public CatalogFunctions(CatalogSession session) {
    this.session = session;
  }

  public @Nullable BrokerFunction findFunction(String name) {
    return switch (name) {
      case "regclassin" ->
          BrokerFunction.of(BIGINT, arguments -> resolveOid(arguments.getText(0)), TEXT);
      case "to_regclass" ->
          BrokerFunction.of(BIGINT, arguments -> findOid(arguments.getText(0)), TEXT);
      case "regclassout" -> defineOutputFunction(this::findRelationName);
      case "regtypein", "to_regtype" ->
          BrokerFunction.of(
              BIGINT,
              arguments -> findTypeOid(arguments.getText(0), name.equals("regtypein")),
              TEXT);
      case "regtypeout" -> defineOutputFunction(CatalogTypes::findTypeName);
      case "format_type" ->
          BrokerFunction.of(
                  TEXT,
                  arguments ->
                      arguments.hasValue(0)
                          ? CatalogTypes.formatType(
                              arguments.getLong(0),
                              arguments.hasValue(1) ? arguments.getLong(1) : -1)
                          : null,
                  BIGINT,
                  INTEGER)
              .withRequiredCount(1)
              .asNonStrict();
      case "regnamespacein" ->
          BrokerFunction.of(BIGINT, arguments -> resolveNamespaceOid(arguments.getText(0)), TEXT);
      case "regnamespaceout" -> defineOutputFunction(this::findSchemaName);
      // Functions have no OIDs; pg_type.typinput holds names.
      case "regprocin" ->
          BrokerFunction.of(
              TEXT, arguments -> SqlParser.parseRelationName(arguments.getText(0)).name(), TEXT);
      case "pg_table_is_visible" -> defineRelationFunction(BOOLEAN, this::isVisible);
      case "pg_type_is_visible" ->
          BrokerFunction.of(
              BOOLEAN, arguments -> CatalogTypes.findType(arguments.getLong(0)) != null, BIGINT);
      case "pg_relation_is_publishable" -> defineRelationFunction(BOOLEAN, _ -> false);
      case "pg_relation_size", "pg_table_size" ->
          defineRelationFunction(BIGINT, CatalogRelation::getByteCount);
      case "pg_indexes_size" -> defineRelationFunction(BIGINT, this::sumIndexBytes);
      case "pg_total_relation_size" ->
          defineRelationFunction(
              BIGINT, relation -> relation.getByteCount() + sumIndexBytes(relation));
      case "pg_database_size" ->
          BrokerFunction.of(
              BIGINT,
              _ ->
                  session
                      .getCatalog()
                      .streamRelations()
                      .mapToLong(CatalogRelation::getByteCount)
                      .sum(),
              UNKNOWN);
      case "pg_get_viewdef" ->
          BrokerFunction.of(
                  TEXT,
                  arguments -> applyToRelation(arguments, session.getCatalog()::formatQuery),
                  UNKNOWN,
                  BOOLEAN)
              .withRequiredCount(1);
      case "pg_get_indexdef" ->
          BrokerFunction.of(TEXT, this::formatIndex, BIGINT, INTEGER, BOOLEAN).withRequiredCount(1);
      case "pg_encoding_to_char" ->
          BrokerFunction.of(
              TEXT, arguments -> arguments.getLong(0) == UTF8_ENCODING_ID ? "UTF8" : "", INTEGER);
      case "obj_description" ->
          BrokerFunction.of(TEXT, this::findObjectComment, BIGINT, TEXT).withRequiredCount(1);
      case "col_description" ->
          BrokerFunction.of(
              TEXT,
              arguments -> findComment(arguments.getLong(0), (int) arguments.getLong(1)),
              BIGINT,
              INTEGER);
      // These describe kinds of objects that do not exist here, and give NULL for a missing object.
      case "shobj_description",
          "pg_get_expr",
          "pg_get_constraintdef",
          "pg_get_serial_sequence",
          "pg_get_statisticsobjdef_columns",
          "pg_get_partkeydef",
          "pg_get_triggerdef",
          "pg_get_ruledef",
          "pg_get_function_result",
          "pg_get_function_arguments" ->
          BrokerFunction.of(TEXT, _ -> null, UNKNOWN, UNKNOWN, UNKNOWN).withRequiredCount(1);
      case "pg_function_is_visible", "pg_collation_is_visible" ->
          BrokerFunction.of(BOOLEAN, _ -> null, BIGINT);
      default -> new PrivilegeFunctions(session).findFunction(name);
    };
  }

  /** Defines the text form of an OID alias type. An OID without a name is printed as a number. */
  private static BrokerFunction defineOutputFunction(Function<Long, @Nullable String> nameFinder) {
    return BrokerFunction.of(
        TEXT,
        arguments -> {
          long oid = arguments.getLong(0);
          String name = nameFinder.apply(oid);
          return name != null ? name : oid == 0 ? "-" : Long.toString(oid);
        },
        BIGINT);
  }

  private @Nullable String findRelationName(long oid) {
    CatalogRelation relation = session.getCatalog().findRelation(oid);
    return relation == null
        ? null
        : new RelationName(isVisible(relation) ? null : relation.schema(), relation.name())
            .formatSql();
  }

  private @Nullable String findSchemaName(long oid) {
    String name = session.getCatalog().getSchemaOids().inverse().get(oid);
    return name == null ? null : Identifiers.quoteIdentifier(name);
  }

  private @Nullable String findObjectComment(BrokerFunction.Arguments arguments) {
    long oid = arguments.getLong(0);
    String schemaName = session.getCatalog().getSchemaOids().inverse().get(oid);
    String catalogName = schemaName == null ? "pg_class" : "pg_namespace";
    if (arguments.hasValue(1) && !arguments.getText(1).equals(catalogName)) {
      return null;
    }
    return schemaName == null
        ? findComment(oid, 0)
        : session.getCatalog().getSchemaComments().get(schemaName);
  }

  private @Nullable String findComment(long oid, int columnNumber) {
    CatalogRelation relation = session.getCatalog().findRelation(oid);
    return relation == null ? null : session.getCatalog().getComments(relation).get(columnNumber);
  }

  /** Returns the OID that {@code text} spells as a number, or as "-" for 0, or else null. */
  private static @Nullable Long parseOid(String text) {
    return text.equals("-") ? Long.valueOf(0) : Longs.tryParse(text);
  }

  private long resolveNamespaceOid(String oidOrName) {
    Long oid = parseOid(oidOrName);
    if (oid == null) {
      oid =
          session
              .getCatalog()
              .getSchemaOids()
              .get(String.join(".", SqlParser.parseNames(oidOrName, ".")));
    }
    if (oid == null) {
      throw SqlException.of(
          SqlState.INVALID_SCHEMA_NAME, "schema \"%s\" does not exist", oidOrName);
    }
    return oid;
  }

  /** Defines a function of a relation's OID or name. */
  private BrokerFunction defineRelationFunction(
      DataType resultType, Function<CatalogRelation, @Nullable Object> body) {
    return BrokerFunction.of(resultType, arguments -> applyToRelation(arguments, body), UNKNOWN);
  }

  private @Nullable Object applyToRelation(
      BrokerFunction.Arguments arguments, Function<CatalogRelation, @Nullable Object> body) {
    CatalogRelation relation =
        session
            .getCatalog()
            .findRelation(resolveOid(String.valueOf(arguments.values().getFirst())));
    return relation == null ? null : body.apply(relation);
  }

  long resolveOid(String oidOrName) {
    Long oid = findOid(oidOrName);
    if (oid == null) {
      throw SqlErrors.createUndefinedRelationError(oidOrName);
    }
    return oid;
  }

  private @Nullable Long findOid(String oidOrName) {
    Long oid = parseOid(oidOrName);
    if (oid != null) {
      return oid;
    }
    CatalogRelation relation =
        session.getCatalog().findRelation(SqlParser.parseRelationName(oidOrName));
    return relation == null ? null : relation.oid();
  }

  private static @Nullable Long findTypeOid(String name, boolean mustExist) {
    Long oid = parseOid(name);
    try {
      return oid != null ? oid : CatalogTypes.resolveOid(SqlParser.parseType(name));
    } catch (SqlException unknownType) {
      if (mustExist) {
        throw unknownType;
      }
      return null;
    }
  }

  private boolean isVisible(CatalogRelation relation) {
    return session.getCatalog().denotesRelation(new RelationName(null, relation.name()), relation);
  }

  private long sumIndexBytes(CatalogRelation table) {
    CatalogObjects catalog = session.getCatalog();
    return catalog
        .streamRelations(RelationKind.INDEX)
        .filter(index -> catalog.getBaseTable(index).oid() == table.oid())
        .mapToLong(CatalogRelation::getByteCount)
        .sum();
  }

  private @Nullable Object formatIndex(BrokerFunction.Arguments arguments) {
    CatalogRelation index = session.getCatalog().findRelation(arguments.getLong(0));
    if (index == null || index.kind() != RelationKind.INDEX) {
      return null;
    }
    int columnNumber = arguments.hasValue(1) ? (int) arguments.getLong(1) : 0;
    if (columnNumber == 0) {
      return index.formatIndex(session.getCatalog().getBaseTable(index));
    }
    List<Column> columns = index.columns().get();
    return columnNumber < 0 || columnNumber > columns.size()
        ? ""
        : Identifiers.quoteIdentifier(columns.get(columnNumber - 1).name());
  }
}
