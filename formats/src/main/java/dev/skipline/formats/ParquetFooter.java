package dev.skipline.formats;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.toSet;

import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.FileSchema;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.formats.ParquetField.Kind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The metadata of a Parquet file, matched to a table's columns by name.
 *
 * @param leafIndexes the index of each of {@code fields} among a row group's column chunks
 */
record ParquetFooter(
    List<ParquetField> fields, List<Integer> leafIndexes, List<RowGroup> rowGroups, String writer) {
  private static final int MAX_LENGTH = 64 << 20;
  private static final int MAX_SCALE = 1000;

  static void checkLength(String fileName, int footerLength) {
    if (footerLength > MAX_LENGTH) {
      throw SqlException.of(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "%s: the Parquet footer exceeds %d MiB",
          fileName,
          MAX_LENGTH >> 20);
    }
  }

  static ParquetFooter parse(
      byte[] footer, List<Column> columns, InputOptions options, InputReport report) {
    FileMetaData metadata;
    ParquetAnnotations annotations;
    Map<String, ColumnSchema> leavesByName = new LinkedHashMap<>();
    try {
      metadata = ParquetMetadataReader.readMetadata(footer);
      annotations = ParquetAnnotations.parse(metadata.keyValueMetadata());
      List<ColumnSchema> leaves = FileSchema.fromSchemaElements(metadata.schema()).getColumns();
      for (ColumnSchema leaf : leaves) {
        String name = leaf.fieldPath().topLevelName();
        checkArgument(
            leavesByName.put(name, leaf) == null || isNested(leaf),
            "column %s appears more than once",
            name);
      }
      // No checksum covers the footer, so damage shows only where its parts disagree.
      for (RowGroup group : metadata.rowGroups()) {
        checkArgument(
            group.numRows() >= 0
                && group.columns().size() == leaves.size()
                && group.columns().stream().allMatch(chunk -> chunk.metaData() != null),
            "a row group does not match the schema");
        for (ColumnSchema leaf : leaves) {
          ColumnMetaData chunk = group.columns().get(leaf.columnIndex()).metaData();
          checkArgument(
              chunk.type() == leaf.type(),
              "column %s has the type %s in the schema and %s in a row group",
              leaf.fieldPath(),
              leaf.type(),
              chunk.type());
          long valueCount = chunk.numValues();
          checkArgument(
              valueCount == group.numRows() || isNested(leaf),
              "column %s has %s values in a row group of %s rows",
              leaf.fieldPath(),
              valueCount,
              group.numRows());
        }
      }
      long rowCount = metadata.rowGroups().stream().mapToLong(RowGroup::numRows).sum();
      checkArgument(
          rowCount == metadata.numRows(),
          "the file has %s rows, but its row groups have %s",
          metadata.numRows(),
          rowCount);
    } catch (RuntimeException | StackOverflowError failure) {
      throw InputErrors.createFileError(
          options.fileName(), "invalid Parquet footer: " + failure.getMessage());
    }
    List<ColumnSchema> leaves = List.copyOf(leavesByName.values());
    if (!options.ignoresExtraColumns()) {
      leaves.forEach(leaf -> checkFlat(leaf, options.fileName()));
    }
    FieldLayout layout =
        FieldLayout.matchByName(List.copyOf(leavesByName.keySet()), columns, options, report);
    if (!layout.unnamedFields().isEmpty()) {
      throw InputErrors.createFileError(
          options.fileName(), "a column has no name; use --ignore-extra-columns to skip it");
    }
    checkRangeIndexes(annotations, columns, layout, options.fileName());
    String writer = String.valueOf(metadata.createdBy());
    List<ParquetField> fields = new ArrayList<>();
    List<Integer> leafIndexes = new ArrayList<>();
    for (int i = 0; i < layout.columns().size(); i++) {
      ColumnSchema leaf = leaves.get(layout.fieldIndexes().get(i));
      checkFlat(leaf, options.fileName());
      fields.add(createField(leaf, layout.columns().get(i), annotations, writer, options));
      leafIndexes.add(leaf.columnIndex());
    }
    return new ParquetFooter(fields, leafIndexes, metadata.rowGroups(), writer);
  }

  /** Before 1.2.9, parquet-mr left the header of the dictionary page out of a chunk's size. */
  boolean understatesChunkSizes() {
    return writer.matches("parquet-mr(?: version 1\\.(?:[01]\\.|2\\.[0-8]\\b).*)?");
  }

  private static boolean isNested(ColumnSchema leaf) {
    return leaf.maxRepetitionLevel() > 0 || leaf.fieldPath().elements().size() > 1;
  }

  private static void checkFlat(ColumnSchema leaf, String fileName) {
    if (isNested(leaf)) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s: column %s is nested (a list, map or struct), which is not supported",
          fileName,
          InputErrors.quoteValue(leaf.fieldPath().topLevelName()));
    }
  }

  /** Throws if a column would be NULL although the file's writer had values for it. */
  private static void checkRangeIndexes(
      ParquetAnnotations annotations, List<Column> columns, FieldLayout layout, String fileName) {
    Set<String> names =
        annotations.rangeIndexNames().stream().map(FieldLayout::normalizeName).collect(toSet());
    for (Column column : columns) {
      if (names.contains(FieldLayout.normalizeName(column.name()))
          && !layout.columns().contains(column)) {
        throw SqlException.of(
            SqlState.FEATURE_NOT_SUPPORTED,
            "%s: column \"%s\" is a pandas range index, whose values the file does not store; write it with to_parquet(index=True)",
            fileName,
            column.name());
      }
    }
  }

  private static ParquetField createField(
      ColumnSchema leaf,
      Column column,
      ParquetAnnotations annotations,
      String writer,
      InputOptions options) {
    String fileName = options.fileName();
    String name = leaf.fieldPath().topLevelName();
    if (annotations.periodNames().contains(name)) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s: column \"%s\" has pandas periods, which the file stores as ordinals; convert it with astype(str) or dt.to_timestamp()",
          fileName,
          column.name());
    }
    // Spark and Hive write instants as INT96, and Impala local times.
    boolean isLocalInt96 =
        leaf.type() == PhysicalType.INT96
            && (annotations.localTimestampNames().contains(name) || writer.startsWith("impala"));
    Kind kind = isLocalInt96 ? Kind.LOCAL_TIMESTAMP : findKind(leaf);
    int scale =
        switch (leaf.logicalType()) {
          case LogicalType.DecimalType decimal -> decimal.scale();
          case LogicalType.TimestampType timestamp -> getScale(timestamp.unit());
          case LogicalType.TimeType time -> getScale(time.unit());
          case null, default -> leaf.type() == PhysicalType.INT96 ? 6 : 0;
        };
    if (kind == null || scale < 0 || scale > MAX_SCALE) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s: column \"%s\" has the unsupported Parquet type %s %s",
          fileName,
          column.name(),
          leaf.type(),
          leaf.logicalType());
    }
    ValueOptions.Unit durationUnit = annotations.durationUnits().get(name);
    if (durationUnit != null) {
      ValueOptions.Unit storedUnit = options.valueOptions().durationUnit();
      if (storedUnit == null) {
        throw SqlException.of(
            SqlState.DATATYPE_MISMATCH,
            "%s: column \"%s\" is a duration in %s, and its table column has no unit; use --duration-unit s, ms, us or ns",
            fileName,
            column.name(),
            durationUnit.name().toLowerCase(Locale.ROOT));
      }
      scale = durationUnit.getScale() - storedUnit.getScale();
    }
    int typeLength = Objects.requireNonNullElse(leaf.typeLength(), 0);
    return new ParquetField(
        column,
        leaf.type(),
        typeLength,
        leaf.maxDefinitionLevel() > 0,
        kind,
        scale,
        writer.startsWith("impala"),
        writer.startsWith("fastparquet"));
  }

  private static int getScale(LogicalType.TimeUnit unit) {
    return switch (unit) {
      case MILLIS -> 3;
      case MICROS -> 6;
      case NANOS -> 9;
    };
  }

  private static @Nullable Kind findKind(ColumnSchema leaf) {
    Kind physicalKind =
        switch (leaf.type()) {
          case BOOLEAN -> Kind.BOOLEAN;
          case INT32, INT64 -> Kind.NUMBER;
          case INT96 -> Kind.UTC_TIMESTAMP;
          case FLOAT, DOUBLE -> Kind.FLOATING_POINT;
          case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> Kind.TEXT;
        };
    boolean isInteger = physicalKind == Kind.NUMBER;
    return switch (leaf.logicalType()) {
      case null -> physicalKind;
      case LogicalType.StringType _,
          LogicalType.EnumType _,
          LogicalType.JsonType _,
          LogicalType.NullType _ ->
          physicalKind;
      case LogicalType.IntType type when isInteger ->
          type.isSigned() ? Kind.NUMBER : Kind.UNSIGNED_INTEGER;
      case LogicalType.DecimalType _ when isInteger || physicalKind == Kind.TEXT -> Kind.NUMBER;
      case LogicalType.Float16Type _
          when Objects.equals(leaf.typeLength(), Short.BYTES)
              && leaf.type() == PhysicalType.FIXED_LEN_BYTE_ARRAY ->
          Kind.HALF_FLOAT;
      case LogicalType.TimeType _ when isInteger -> Kind.TIME;
      case LogicalType.DateType _ when isInteger -> Kind.DATE;
      case LogicalType.TimestampType type when isInteger ->
          type.isAdjustedToUTC() ? Kind.UTC_TIMESTAMP : Kind.LOCAL_TIMESTAMP;
      case LogicalType.UuidType _ when leaf.type() == PhysicalType.FIXED_LEN_BYTE_ARRAY ->
          Kind.UUID;
      default -> null;
    };
  }
}
