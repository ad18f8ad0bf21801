package dev.skipline.formats.export;

import static dev.hardwood.metadata.RepetitionType.OPTIONAL;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.FileSchema;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.type.WideDecimals;
import dev.skipline.core.vector.Batch;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Chooses the Parquet type of each result column. */
final class ExportSchema {
  /** The scale of a fractional numeric whose type has none. Most quotients have up to 20. */
  private static final int FRACTIONAL_SCALE = 20;

  private ExportSchema() {}

  /**
   * {@code firstBatch} decides the scale of each numeric whose type has none or has over 38 digits.
   * DuckDB reads wrong values from a wider decimal, and Arrow refuses one of over 76 digits.
   */
  static FileSchema buildSchema(List<Column> columns, @Nullable Batch firstBatch) {
    if (columns.isEmpty()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "a Parquet file must have at least one column");
    }
    FileSchema.Builder schema = FileSchema.builder("result");
    Set<String> names = new HashSet<>();
    for (int index = 0; index < columns.size(); index++) {
      Column column = columns.get(index);
      if (!names.add(column.name())) {
        throw SqlException.of(
            SqlState.DUPLICATE_COLUMN,
            "a Parquet file cannot have two columns named \"%s\"",
            column.name());
      }
      DataType type = Objects.requireNonNullElse(column.type().elementType(), column.type());
      if (type.kind() == TypeKind.NUMERIC
          && (type.precision() == 0 || type.precision() > WideDecimals.MAX_PRECISION)) {
        int scale = hasOnlyIntegers(firstBatch, index) ? 0 : FRACTIONAL_SCALE;
        type = DataType.ofWideDecimal(WideDecimals.MAX_PRECISION, scale);
      }
      addColumn(schema, column, chooseParquetType(type));
    }
    return schema.build();
  }

  private static void addColumn(FileSchema.Builder schema, Column column, Object parquetType) {
    boolean isArray = column.type().kind() == TypeKind.ARRAY;
    switch (parquetType) {
      case LogicalType type when isArray ->
          schema.list(column.name(), OPTIONAL, element -> element.primitive(type, OPTIONAL));
      case PhysicalType type when isArray ->
          schema.list(column.name(), OPTIONAL, element -> element.primitive(type, OPTIONAL));
      case LogicalType type -> schema.primitive(column.name(), type, OPTIONAL);
      default -> schema.primitive(column.name(), (PhysicalType) parquetType, OPTIONAL);
    }
  }

  /** Whether the first rows of a column hold numerics of scale 0, as a sum of integers does. */
  private static boolean hasOnlyIntegers(@Nullable Batch batch, int column) {
    boolean hasValue = false;
    for (int row = 0; batch != null && row < batch.rowCount(); row++) {
      Object value = batch.getColumn(column).getValue(row);
      if (value != null && !(value instanceof BigDecimal number && number.scale() <= 0)) {
        return false;
      }
      hasValue |= value != null;
    }
    return hasValue;
  }

  /** Returns a {@link PhysicalType} or a {@link LogicalType}. */
  private static Object chooseParquetType(DataType type) {
    return switch (type.kind()) {
      case BOOLEAN -> PhysicalType.BOOLEAN;
      case SMALLINT -> LogicalType.intType(16, true);
      case INTEGER -> PhysicalType.INT32;
      case BIGINT -> PhysicalType.INT64;
      case REAL -> PhysicalType.FLOAT;
      case DOUBLE -> PhysicalType.DOUBLE;
      case DATE -> LogicalType.date();
      case TIMESTAMP -> LogicalType.timestamp(false, LogicalType.TimeUnit.MICROS);
      case TIMESTAMPTZ -> LogicalType.timestamp(true, LogicalType.TimeUnit.MICROS);
      case DECIMAL, WIDE_DECIMAL, NUMERIC -> LogicalType.decimal(type.precision(), type.scale());
      case UUID -> LogicalType.uuid();
      // Parquet's interval has no sign and no microseconds, and its time excludes 24:00:00.
      default -> LogicalType.string();
    };
  }
}
