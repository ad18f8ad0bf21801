package dev.skipline.formats;

import static dev.skipline.formats.InputFixture.createColumns;
import static dev.skipline.formats.InputFixture.decodeRows;
import static dev.skipline.formats.ParquetFileBuilder.BIT_PACKED;
import static dev.skipline.formats.ParquetFileBuilder.DELTA_BYTE_ARRAY;
import static dev.skipline.formats.ParquetFileBuilder.PLAIN;
import static dev.skipline.formats.ParquetFileBuilder.PLAIN_DICTIONARY;
import static dev.skipline.formats.ParquetFileBuilder.RLE;
import static dev.skipline.formats.ParquetFileBuilder.encodeVarint;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import dev.hardwood.metadata.PhysicalType;
import dev.skipline.core.type.DataType;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Parquet encodings and types of old or less common writers. */
class ParquetEncodingTest {
  private static byte[] parseHex(String text) {
    return HexFormat.of().parseHex(text.replace(" ", ""));
  }

  private static List<String> decodeFile(ParquetFileBuilder file, DataType type)
      throws IOException {
    return decodeRows(file.buildFile(), createColumns(type), "format=parquet");
  }

  @ParameterizedTest
  @CsvSource({"parquet-mr version 1.6.0, 60", "impala version 2.11.0, 06"})
  void readsBitPackedLevelsInTheWritersBitOrder(String writer, String levels) throws IOException {
    ParquetFileBuilder file =
        new ParquetFileBuilder(PhysicalType.INT32, writer)
            .addPage(4, BIT_PACKED, PLAIN, parseHex(levels + "07000000 09000000"));
    assertThat(decodeFile(file, DataType.INTEGER)).containsExactly("null", "7", "9", "null");
  }

  @Test
  void readsChunkWhoseSizeOmitsTheDictionaryHeader() throws IOException {
    ParquetFileBuilder file =
        new ParquetFileBuilder(PhysicalType.BYTE_ARRAY, "parquet-mr version 1.2.5")
            .addUncountedDictionary(1, parseHex("02000000 6869"))
            .addPage(2, RLE, PLAIN_DICTIONARY, parseHex("02000000 0401 00 04"));
    assertThat(decodeFile(file, DataType.TEXT)).containsExactly("hi", "hi");
  }

  @Test
  void readsHalfFloats() throws IOException {
    ParquetFileBuilder file =
        new ParquetFileBuilder(PhysicalType.FIXED_LEN_BYTE_ARRAY, "test")
            .addPage(3, RLE, PLAIN, parseHex("02000000 0601 003e 00c0 007e"));
    assertThat(decodeFile(file, DataType.REAL)).containsExactly("1.5", "-2", "NaN");
  }

  @Test
  void namesInt96OutOfRange() {
    ParquetFileBuilder file =
        new ParquetFileBuilder(PhysicalType.INT96, "test")
            .addPage(1, RLE, PLAIN, parseHex("02000000 0201 0000000000000000 ffffff7f"));
    assertThatThrownBy(() -> decodeFile(file, DataType.TIMESTAMP))
        .hasMessageContainingAll("row 1", "out of range");
  }

  /** Each value is the last plus one byte, so a page of 6 KB decodes to several ranges. */
  @Test
  void readsPrefixEncodedValuesInRanges() throws IOException {
    int valueCount = 6000;
    // Every other row is NULL: a bit-packed run of groups of 8 levels.
    byte[] bitmap = new byte[valueCount / 4];
    Arrays.fill(bitmap, (byte) 0x55);
    byte[] levels = Bytes.concat(encodeVarint(2L * bitmap.length + 1), bitmap);
    byte[] body =
        Bytes.concat(
            new byte[] {(byte) levels.length, (byte) (levels.length >> 8), 0, 0},
            levels,
            encodeSequence(0, 1, valueCount),
            encodeSequence(1, 0, valueCount),
            "x".repeat(valueCount).getBytes(UTF_8));
    List<String> rows =
        decodeFile(
            new ParquetFileBuilder(PhysicalType.BYTE_ARRAY, "test")
                .addPage(2 * valueCount, RLE, DELTA_BYTE_ARRAY, body),
            DataType.TEXT);
    assertThat(rows).hasSize(2 * valueCount);
    for (int row = 0; row < rows.size(); row++) {
      assertThat(rows.get(row)).isEqualTo(row % 2 == 0 ? "x".repeat(row / 2 + 1) : "null");
    }
  }

  /** Returns an arithmetic sequence as DELTA_BINARY_PACKED: one block whose deltas take no bits. */
  private static byte[] encodeSequence(long first, long step, int count) {
    return Bytes.concat(
        encodeVarint(8192),
        encodeVarint(1),
        encodeVarint(count),
        encodeVarint(2 * first),
        encodeVarint(2 * step),
        new byte[1]);
  }
}
