package dev.skipline.formats;

import static dev.hardwood.metadata.RepetitionType.OPTIONAL;
import static java.util.Objects.requireNonNull;

import dev.hardwood.OutputFile;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.writer.Compression;
import dev.hardwood.writer.ParquetFileWriter;
import dev.hardwood.writer.RowWriter;
import dev.hardwood.writer.WriterConfig;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.type.WideDecimals;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Writes a result as one Parquet file. No value is rounded: it keeps its type or is refused. */
public final class ParquetExport {
  private static final int ROW_GROUP_BYTES = 16 << 20;
  private static final int MAX_PRECISION = 38;

  /**
   * The scale of a fractional numeric whose type has none. PostgreSQL's quotients have up to 20.
   */
  private static final int FRACTIONAL_SCALE = 20;

  /** A Parquet type, one of {@link PhysicalType} and {@link LogicalType}, and its value mapping. */
  private record Encoding(Object parquetType, Function<Object, Object> converter) {}

  private ParquetExport() {}

  /** Returns the row count. After a failure the output has no footer, so no reader accepts it. */
  public static long writeFile(
      List<Column> columns, BatchCursor rows, MemoryReservation memory, OutputStream output)
      throws IOException {
    Batch first = rows.readBatch();
    FileSchema.Builder schema = FileSchema.builder("result");
    List<Encoding> encodings = new ArrayList<>();
    Set<String> names = new HashSet<>();
    for (Column column : columns) {
      if (!names.add(column.name())) {
        throw SqlException.of(
            SqlState.DUPLICATE_COLUMN,
            "a Parquet file cannot have two columns named \"%s\"",
            column.name());
      }
      DataType elementType = column.type().elementType();
      Encoding encoding =
          chooseEncoding(
              column,
              elementType == null ? column.type() : elementType,
              elementType == null && hasOnlyIntegers(first, encodings.size()));
      encodings.add(encoding);
      addColumn(schema, column, encoding.parquetType);
    }
    WriterConfig config =
        WriterConfig.builder()
            .compression(Compression.zstd())
            .rowGroupBufferTargetBytes(ROW_GROUP_BYTES)
            .build();
    memory.setBytes(3L * ROW_GROUP_BYTES);
    ParquetFileWriter file =
        ParquetFileWriter.create(new StreamFile(output), schema.build(), config);
    long rowCount = 0;
    try {
      RowWriter writer = file.rowWriter();
      for (Batch batch = first; batch != null; batch = rows.readBatch()) {
        writeBatch(writer, encodings, batch);
        rowCount += batch.rowCount();
      }
    } catch (IOException | RuntimeException failure) {
      file.abort();
      throw failure;
    }
    file.close();
    return rowCount;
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

  private static void writeBatch(RowWriter writer, List<Encoding> encodings, Batch batch)
      throws IOException {
    for (int index = 0; index < batch.rowCount(); index++) {
      int row = index;
      writer.writeRow(fields -> {
        for (int column = 0; column < encodings.size(); column++) {
          Function<Object, Object> converter = encodings.get(column).converter;
          switch (batch.getColumn(column).getValue(row)) {
            case null -> fields.setNull(column);
            case List<?> elements ->
                fields.setList(
                    column,
                    list ->
                        elements.forEach(element -> {
                          var _ =
                              element == null
                                  ? list.addNull()
                                  : list.addValue(converter.apply(element));
                        }));
            case Object value -> fields.setValue(column, converter.apply(value));
          }
        }
      });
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

  private static Encoding chooseEncoding(Column column, DataType type, boolean isIntegral) {
    return switch (type.kind()) {
      case BOOLEAN -> new Encoding(PhysicalType.BOOLEAN, value -> (Long) value != 0);
      case SMALLINT ->
          new Encoding(LogicalType.intType(16, true), value -> ((Long) value).shortValue());
      case INTEGER -> new Encoding(PhysicalType.INT32, value -> ((Long) value).intValue());
      case BIGINT -> new Encoding(PhysicalType.INT64, value -> value);
      case REAL -> new Encoding(PhysicalType.FLOAT, value -> ((Double) value).floatValue());
      case DOUBLE -> new Encoding(PhysicalType.DOUBLE, value -> value);
      case DATE -> new Encoding(LogicalType.date(), value -> LocalDate.ofEpochDay((Long) value));
      case TIMESTAMP ->
          new Encoding(
              LogicalType.timestamp(false, LogicalType.TimeUnit.MICROS),
              value -> LocalDateTime.ofInstant(toInstant(value), ZoneOffset.UTC));
      case TIMESTAMPTZ ->
          new Encoding(
              LogicalType.timestamp(true, LogicalType.TimeUnit.MICROS), ParquetExport::toInstant);
      case DECIMAL ->
          new Encoding(
              LogicalType.decimal(type.precision(), type.scale()),
              value -> BigDecimal.valueOf((Long) value, type.scale()));
      case WIDE_DECIMAL ->
          new Encoding(
              LogicalType.decimal(type.precision(), type.scale()),
              value -> WideDecimals.decodeValue((String) value, type.scale()));
      case UUID -> new Encoding(LogicalType.uuid(), value -> UUID.fromString((String) value));
      case NUMERIC ->
          type.precision() > 0
              ? createNumericEncoding(column, type.precision(), type.scale())
              : createNumericEncoding(column, MAX_PRECISION, isIntegral ? 0 : FRACTIONAL_SCALE);
      // Parquet's interval has no sign and no microseconds.
      default ->
          new Encoding(
              LogicalType.string(),
              value -> requireNonNull(TextFormat.UTC.formatValue(type, value)));
    };
  }

  private static Encoding createNumericEncoding(Column column, int precision, int scale) {
    return new Encoding(
        LogicalType.decimal(precision, scale),
        value -> {
          BigDecimal number = ((BigDecimal) value).stripTrailingZeros();
          if (number.scale() > scale || number.precision() - number.scale() > precision - scale) {
            throw SqlException.of(
                SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                "a value of column \"%s\" does not fit decimal(%d, %d); cast the column to numeric(precision, scale)",
                column.name(),
                precision,
                scale);
          }
          return number.setScale(scale);
        });
  }

  private static Instant toInstant(Object micros) {
    return Instant.EPOCH.plus((Long) micros, ChronoUnit.MICROS);
  }

  /** Passes the file on in pieces small enough for one protocol message each. */
  private static final class StreamFile implements OutputFile {
    private final OutputStream output;
    private final byte[] piece = new byte[64 << 10];
    private long position;

    StreamFile(OutputStream output) {
      this.output = output;
    }

    @Override
    public void write(ByteBuffer bytes) throws IOException {
      while (bytes.hasRemaining()) {
        int length = Math.min(piece.length, bytes.remaining());
        bytes.get(piece, 0, length);
        output.write(piece, 0, length);
        position += length;
      }
    }

    @Override
    public long position() {
      return position;
    }

    @Override
    public long length() {
      return position;
    }

    @Override
    public void create() {}

    @Override
    public void close() {}

    @Override
    public void discard() {}
  }
}
