package dev.skipline.formats;

import static dev.skipline.formats.InputFixture.createColumns;
import static dev.skipline.formats.InputFixture.decodeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.PhysicalType;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.logging.Level;
import java.util.logging.Logger;
import net.jpountz.lz4.LZ4Factory;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Parquet files that must give their exact rows or an error. */
class ParquetDamageTest {
  /** No rows of an integer column a. */
  private static final String EMPTY_FASTPARQUET_FILE =
      """
      UEFSMRUCGSxIBnNjaGVtYRUCABUEFYABFQIYAWEAFgAZABkAGC5mYXN0cGFycXVldC1weXRob24g
      dmVyc2lvbiAyMDI1LjEyLjAgKGJ1aWxkIDApAFEAAABQQVIx
      """;

  /** One row from pyarrow, in required columns: a timestamp, decimal, uint32 and Boolean. */
  private static final String ANNOTATED_ARROW_FILE =
      """
      UEFSMRUAFRAVFCwVAhUAFQYVBhwAAAAIHABYmPKiAQAAFQAVChUOLBUCFQAVBhUGHAAAAAUQAAAA
      AH0VABUIFQwsFQIVABUGFQYcAAAABAz+////FQAVAhUGLBUCFQAVBhUGHAAAAAEAABUEGVw1ABgG
      c2NoZW1hFQgAFQQlABgBYSUSTIwRHBwAAAAAABUOFQoVABgBYiUKFQQVFCxcFQQVFAAAABUCJQAY
      AWMlGkysEyASAAAAFQAlABgBZAAWAhkcGUwmABwVBBklBgAZGAFhFQIWAhY2FjomCEkcFQAVABUC
      AAAAJgAcFQ4ZJQYAGRgBYhUCFgIWMBY0JkJJHBUAFQAVAgAAACYAHBUCGSUGABkYAWMVAhYCFi4W
      MiZ2SRwVABUAFQIAAAAmABwVABklBgAZGAFkFQIWAhYoFiwmqAFJHBUAFQAVAgAAABa8ARYCJggW
      zAEAKCBwYXJxdWV0LWNwcC1hcnJvdyB2ZXJzaW9uIDI1LjAuMBlMHAAAHAAAHAAAHAAAACABAABQ
      QVIx
      """;

  /** Hardwood warns about thousands of the damaged files. */
  private static final Logger HARDWOOD_LOGGER = Logger.getLogger("dev.hardwood");

  @TempDir private Path directory;

  @BeforeAll
  static void disableWarnings() {
    HARDWOOD_LOGGER.setLevel(Level.SEVERE);
  }

  private byte[] writeColumn(String expression, String version) throws Exception {
    Path file = directory.resolve("input.parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(
          "COPY (SELECT %s AS a FROM range(4500) numbers(i)) TO '%s' (ROW_GROUP_SIZE 2048, PARQUET_VERSION %s)"
              .formatted(expression, file, version));
    }
    return Files.readAllBytes(file);
  }

  private static List<String> decodeAsText(byte[] file) throws IOException {
    return decodeRows(file, createColumns(DataType.TEXT), "format=parquet");
  }

  @ParameterizedTest
  @CsvSource({
    "i, v1",
    "i, v2",
    "i % 7, v1",
    "i / 4, v1",
    "i / 4, v2",
    "i % 3 = 0, v1",
    "i::TEXT, v1",
    "i::TEXT, v2",
    "(i % 5)::TEXT, v1",
    "CASE WHEN i % 9 > 0 THEN i END, v1"
  })
  void damagedFooterChangesNoRow(String expression, String version) throws Exception {
    byte[] file = writeColumn(expression, version);
    List<String> expected = decodeAsText(file);
    int footerEnd = file.length - 2 * Integer.BYTES;
    for (int offset = footerEnd - PackedBits.readInt(file, footerEnd);
        offset < footerEnd;
        offset++) {
      // The ninth trial zeroes the rest of the footer.
      for (int bit = 0; bit <= Byte.SIZE; bit++) {
        byte[] damaged = file.clone();
        damaged[offset] ^= (byte) (1 << bit);
        Arrays.fill(damaged, offset, bit == Byte.SIZE ? footerEnd : offset, (byte) 0);
        try {
          if (!decodeAsText(damaged).equals(expected)) {
            throw new AssertionError("bit " + bit + " at offset " + offset + " changes the rows");
          }
        } catch (SqlException error) {
          assertThat(error).hasMessageStartingWith("input");
        }
      }
    }
  }

  /** Changes the time unit, the decimal scale, the sign, a field header, a name and a codec. */
  @ParameterizedTest
  @CsvSource({
    "136, 32, conflicting types",
    "160, 2, conflicting types",
    "179, 3, conflicting types",
    "173, 2, Thrift type",
    "129, 65, has no name",
    "313, 2, bytes instead of"
  })
  void refusesContradictoryFooter(int offset, byte mask, String expectedMessage)
      throws IOException {
    byte[] file = Base64.getMimeDecoder().decode(ANNOTATED_ARROW_FILE);
    List<Column> columns =
        createColumns(
            DataType.TIMESTAMPTZ, DataType.ofDecimal(12, 2), DataType.BIGINT, DataType.BOOLEAN);
    assertThat(decodeRows(file, columns, "format=parquet"))
        .containsExactly("2027-01-08 00:00:00+00|1.25|4294967294|f");
    file[offset] ^= mask;
    assertThatThrownBy(() -> decodeRows(file, columns, "format=parquet"))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void corruptionOfTemporaryCopyFailsTheInput() {
    InputStream corruptingEnd =
        new InputStream() {
          @Override
          public int read(byte[] target, int offset, int length) throws IOException {
            return read();
          }

          @Override
          public int read() throws IOException {
            // The copy is already unlinked.
            for (File descriptor : new File("/proc/self/fd").listFiles()) {
              if (isDescriptorOfTemporaryFile(descriptor.toPath())) {
                try (RandomAccessFile copy = new RandomAccessFile(descriptor, "rw")) {
                  copy.seek(26); // Within the timestamp's value.
                  copy.write(1);
                }
              }
            }
            return -1;
          }
        };
    InputStream input =
        new SequenceInputStream(
            new ByteArrayInputStream(Base64.getMimeDecoder().decode(ANNOTATED_ARROW_FILE)),
            corruptingEnd);
    assertThatThrownBy(() ->
            InputFixture.decodeStream(
                input,
                directory,
                InputFixture.createColumns(DataType.TIMESTAMPTZ),
                "format=parquet",
                "ignore_extra_columns=true"))
        .hasMessageContaining("temporary copy is corrupt");
  }

  private boolean isDescriptorOfTemporaryFile(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor).startsWith(directory.toRealPath());
    } catch (IOException _) {
      return false;
    }
  }

  @Test
  void acceptsPagePaddingOnlyFromFastparquet() throws IOException {
    assertThat(decodeAsText(buildPaddedFile("fastparquet-python version 2024.2.0")))
        .containsExactly("7");
    assertThatThrownBy(() -> decodeAsText(buildPaddedFile("parquet-cpp-arrow")))
        .hasMessageContaining("8 bytes after its values");
  }

  private static byte[] buildPaddedFile(String writer) {
    byte[] body = HexFormat.of().parseHex("020000000201" + "07000000" + "00".repeat(8));
    return new ParquetFileBuilder(PhysicalType.INT32, writer)
        .addPage(1, ParquetFileBuilder.RLE, ParquetFileBuilder.PLAIN, body)
        .buildFile();
  }

  @Test
  void readsEmptyFileOfFastparquet() throws IOException {
    assertThat(decodeAsText(Base64.getMimeDecoder().decode(EMPTY_FASTPARQUET_FILE))).isEmpty();
  }

  @Test
  void refusesDateOutOfRange() throws Exception {
    byte[] file = writeColumn("DATE '1970-01-01' + 1799366400", "v1");
    for (DataType type : List.of(DataType.DATE, DataType.TIMESTAMP, DataType.TEXT)) {
      assertThatThrownBy(() -> decodeRows(file, createColumns(type), "format=parquet"))
          .hasMessageContainingAll("1799366400 days", "out of range");
    }
  }

  /** Hadoop divides a frame into blocks if it exceeds the compressor's buffer. */
  @ParameterizedTest
  @CsvSource({"6000, 6000", "2000, 2000", "6000, 2000", "3000, 1000"})
  void readsHadoopLz4Frames(int frameSize, int blockSize) throws IOException {
    byte[] expected = new byte[6000];
    SplittableRandom random = new SplittableRandom(1);
    // Short periods give matches that overlap their own output.
    for (int i = 0; i < expected.length; i++) {
      expected[i] = i % 100 < 20 ? (byte) random.nextInt(4) : expected[i - 1 - i / 100 % 17];
    }
    ByteBuffer body = ByteBuffer.allocateDirect(2 * expected.length);
    for (int offset = 0; offset < expected.length; offset += blockSize) {
      if (offset % frameSize == 0) {
        body.putInt(frameSize);
      }
      byte[] block =
          LZ4Factory.safeInstance().fastCompressor().compress(expected, offset, blockSize);
      body.putInt(block.length).put(block);
    }
    byte[] actual = new byte[expected.length];
    Decompression.decompressPage(body.flip(), CompressionCodec.LZ4, actual, 0, actual.length);
    assertThat(actual).isEqualTo(expected);
  }
}
