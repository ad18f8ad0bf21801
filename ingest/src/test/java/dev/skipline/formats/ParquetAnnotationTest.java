package dev.skipline.formats;

import static dev.skipline.formats.InputFixture.createColumns;
import static dev.skipline.formats.InputFixture.decodeRows;
import static dev.skipline.formats.ParquetFileBuilder.PLAIN;
import static dev.skipline.formats.ParquetFileBuilder.RLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.flatbuffers.FlatBufferBuilder;
import dev.hardwood.metadata.PhysicalType;
import dev.skipline.core.type.DataType;
import java.io.IOException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import org.apache.arrow.flatbuf.Endianness;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.MetadataVersion;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.junit.jupiter.api.Test;

/** Files whose values have their meaning only in the metadata of Arrow or pandas. */
class ParquetAnnotationTest {
  private static final String ARROW_KEY = "ARROW:schema";

  @Test
  void keepsInt96LocalIfItsWriterHadNoZone() throws IOException {
    String local = "1970-01-01 00:00:00";
    String shifted = "1970-01-01 05:30:00";
    assertThat(decodeTime(createInt96File("parquet-mr"))).isEqualTo(shifted);
    assertThat(decodeTime(createInt96File("impala version 4"))).isEqualTo(local);
    for (String zone : List.of("", "UTC")) {
      FlatBufferBuilder builder = new FlatBufferBuilder();
      int type =
          Timestamp.createTimestamp(
              builder, TimeUnit.NANOSECOND, zone.isEmpty() ? 0 : builder.createString(zone));
      String schema = encodeArrowSchema(builder, Type.Timestamp, type, 0);
      assertThat(decodeTime(createInt96File("arrow").addMetadata(ARROW_KEY, schema)))
          .isEqualTo(zone.isEmpty() ? local : shifted);

      String pandas =
          "{\"columns\": [{\"field_name\": \"a\", \"pandas_type\": \"datetime%s\"}]}"
              .formatted(zone.isEmpty() ? "" : "tz");
      assertThat(decodeTime(createInt96File("other").addMetadata("pandas", pandas)))
          .isEqualTo(zone.isEmpty() ? local : shifted);
    }
  }

  @Test
  void refusesTheOrdinalsOfPeriods() {
    FlatBufferBuilder builder = new FlatBufferBuilder();
    int extension =
        KeyValue.createKeyValue(
            builder,
            builder.createString("ARROW:extension:name"),
            builder.createString("pandas.period"));
    int metadata = Field.createCustomMetadataVector(builder, new int[] {extension});
    String schema =
        encodeArrowSchema(builder, Type.Int, Int.createInt(builder, 32, true), metadata);
    String pandas = "{\"columns\": [{\"name\": \"a\", \"numpy_type\": \"period[M]\"}]}";
    for (ParquetFileBuilder file :
        List.of(
            createIntegerFile().addMetadata(ARROW_KEY, schema),
            createIntegerFile().addMetadata("pandas", pandas))) {
      assertThatThrownBy(() -> decodeFile(file, DataType.TEXT))
          .hasMessageContainingAll("column \"a\"", "period");
    }
  }

  @Test
  void refusesARangeIndexThatTheTableHas() throws IOException {
    ParquetFileBuilder file =
        createIntegerFile()
            .addMetadata(
                "pandas",
                "{\"index_columns\": [{\"kind\": \"range\", \"name\": \"B\", \"start\": 5}], \"x\": NaN}");
    assertThatThrownBy(() -> decodeFile(file, DataType.INTEGER, DataType.INTEGER))
        .hasMessageContainingAll("column \"b\"", "index=True");
    assertThat(decodeFile(file, DataType.INTEGER)).containsExactly("684");
  }

  private static ParquetFileBuilder createInt96File(String writer) {
    return new ParquetFileBuilder(PhysicalType.INT96, writer)
        .addPage(1, RLE, PLAIN, HexFormat.of().parseHex("02000000020100000000000000008c3d2500"));
  }

  private static ParquetFileBuilder createIntegerFile() {
    return new ParquetFileBuilder(PhysicalType.INT32, "test")
        .addPage(1, RLE, PLAIN, HexFormat.of().parseHex("020000000201ac020000"));
  }

  /** Returns the value of {@code ARROW:schema} for one column "a". */
  static String encodeArrowSchema(FlatBufferBuilder builder, byte typeId, int type, int metadata) {
    int field =
        Field.createField(builder, builder.createString("a"), true, typeId, type, 0, 0, metadata);
    int fields = Schema.createFieldsVector(builder, new int[] {field});
    int schema = Schema.createSchema(builder, Endianness.Little, fields, 0, 0);
    builder.finishSizePrefixed(
        Message.createMessage(builder, MetadataVersion.V5, MessageHeader.Schema, schema, 0, 0));
    return Base64.getEncoder().encodeToString(builder.sizedByteArray());
  }

  private static String decodeTime(ParquetFileBuilder file) throws IOException {
    return decodeFile(file, DataType.TIMESTAMP).getFirst();
  }

  private static List<String> decodeFile(ParquetFileBuilder file, DataType... types)
      throws IOException {
    return decodeRows(
        file.buildFile(), createColumns(types), "format=parquet", "timezone=Asia/Kolkata");
  }
}
