package dev.skipline.benchmark.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.compression.CompressionCodecFactory.BytesInputCompressor;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;

/**
 * Writes generated rows as Parquet with parquet-java's default encodings and zstd level 3. It uses
 * the column-level API, which needs no Hadoop classes.
 */
final class ParquetLoadWriter {
  static final int BLOCKS_PER_ROW_GROUP = 128;
  private static final ParquetProperties PROPERTIES =
      ParquetProperties.builder().withSizeStatisticsEnabled(false).build();

  private final Map<Field, Long2ObjectOpenHashMap<Binary>> dimensionTexts = new HashMap<>();

  void writeFile(List<Field> fields, Iterator<GeneratedBlock> blocks, Path file)
      throws IOException {
    MessageType schema =
        new MessageType("calls", fields.stream().map(ParquetLoadWriter::toParquetType).toList());
    try (ParquetFileWriter writer =
        new ParquetFileWriter(
            new LocalOutputFile(file),
            schema,
            ParquetFileWriter.Mode.OVERWRITE,
            0,
            0,
            PROPERTIES.getColumnIndexTruncateLength(),
            PROPERTIES.getStatisticsTruncateLength(),
            PROPERTIES.getPageWriteChecksumEnabled())) {
      writer.start();
      while (blocks.hasNext()) {
        try (var pages =
                new ColumnChunkPageWriteStore(
                    new ZstdCompressor(),
                    schema,
                    PROPERTIES.getAllocator(),
                    PROPERTIES.getColumnIndexTruncateLength());
            ColumnWriteStore columns = PROPERTIES.newColumnWriteStore(schema, pages)) {
          List<ColumnWriter> columnWriters =
              schema.getColumns().stream().map(columns::getColumnWriter).toList();
          long rowCount = 0;
          for (int count = 0; count < BLOCKS_PER_ROW_GROUP && blocks.hasNext(); count++) {
            GeneratedBlock block = blocks.next();
            for (int index = 0; index < fields.size(); index++) {
              writeColumn(fields.get(index), block, columnWriters.get(index));
            }
            for (int row = 0; row < block.rowCount(); row++) {
              columns.endRecord();
            }
            rowCount += block.rowCount();
          }
          writer.startBlock(rowCount);
          columns.flush();
          pages.flushToFileWriter(writer);
          writer.endBlock();
        }
      }
      writer.end(Map.of());
    }
  }

  private void writeColumn(Field field, GeneratedBlock block, ColumnWriter writer) {
    ValueType type = field.type();
    LongFunction<Binary> encoder =
        code -> Binary.fromConstantByteArray(type.formatter().apply(code).getBytes(UTF_8));
    var texts = dimensionTexts.computeIfAbsent(field, _ -> new Long2ObjectOpenHashMap<>());
    boolean isDimension = field.usage() == Field.Usage.DIMENSION;
    for (long code : block.getCodes(field)) {
      if (code == ValueType.NULL) {
        writer.writeNull(0, 0);
        continue;
      }
      switch (type.kind()) {
        case BOOLEAN -> writer.write(code != 0, 0, 1);
        case SMALLINT, INTEGER, DATE -> writer.write((int) code, 0, 1);
        case BIGINT, DECIMAL -> writer.write(code, 0, 1);
        case TIMESTAMP -> writer.write(code * 1000, 0, 1);
        case REAL -> writer.write((float) type.toDouble(code), 0, 1);
        case DOUBLE -> writer.write(type.toDouble(code), 0, 1);
        case TEXT ->
            writer.write(
                isDimension ? texts.computeIfAbsent(code, encoder) : encoder.apply(code), 0, 1);
      }
    }
  }

  private static Type toParquetType(Field field) {
    var builder =
        switch (field.type().kind()) {
          case BOOLEAN -> Types.optional(PrimitiveTypeName.BOOLEAN);
          case SMALLINT ->
              Types.optional(PrimitiveTypeName.INT32).as(LogicalTypeAnnotation.intType(16, true));
          case INTEGER -> Types.optional(PrimitiveTypeName.INT32);
          case BIGINT -> Types.optional(PrimitiveTypeName.INT64);
          case REAL -> Types.optional(PrimitiveTypeName.FLOAT);
          case DOUBLE -> Types.optional(PrimitiveTypeName.DOUBLE);
          case DECIMAL ->
              Types.optional(PrimitiveTypeName.INT64)
                  .as(
                      LogicalTypeAnnotation.decimalType(
                          field.type().getDecimalScale(), ValueType.DECIMAL_PRECISION));
          case TEXT ->
              Types.optional(PrimitiveTypeName.BINARY).as(LogicalTypeAnnotation.stringType());
          case DATE -> Types.optional(PrimitiveTypeName.INT32).as(LogicalTypeAnnotation.dateType());
          case TIMESTAMP ->
              Types.optional(PrimitiveTypeName.INT64)
                  .as(
                      LogicalTypeAnnotation.timestampType(
                          false, LogicalTypeAnnotation.TimeUnit.MICROS));
        };
    return builder.named(field.name());
  }

  private static final class ZstdCompressor implements BytesInputCompressor {
    @Override
    public BytesInput compress(BytesInput bytes) throws IOException {
      ByteArrayOutputStream page = new ByteArrayOutputStream((int) bytes.size());
      bytes.writeAllTo(page);
      return BytesInput.from(Zstd.compress(page.toByteArray(), 3));
    }

    @Override
    public CompressionCodecName getCodecName() {
      return CompressionCodecName.ZSTD;
    }

    @Override
    public void release() {}
  }
}
