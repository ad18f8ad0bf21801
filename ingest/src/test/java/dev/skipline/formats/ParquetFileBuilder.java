package dev.skipline.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import dev.hardwood.metadata.PhysicalType;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Assembles uncompressed Parquet files of one optional column "a", as DuckDB cannot write them. */
final class ParquetFileBuilder {
  // The numbers of Parquet's Encoding enum.
  static final int PLAIN = 0;
  static final int PLAIN_DICTIONARY = 2;
  static final int RLE = 3;
  static final int BIT_PACKED = 4;
  static final int DELTA_BYTE_ARRAY = 7;

  private static final Map<PhysicalType, Integer> TYPE_NUMBERS =
      Map.of(
          PhysicalType.INT32,
          1,
          PhysicalType.INT96,
          3,
          PhysicalType.BYTE_ARRAY,
          6,
          PhysicalType.FIXED_LEN_BYTE_ARRAY,
          7);
  private static final int FLOAT16_FIELD_ID = 15;
  private static final byte[] MAGIC = "PAR1".getBytes(UTF_8);

  private final PhysicalType type;
  private final String writer;
  private final ByteArrayOutputStream pages = new ByteArrayOutputStream();
  private final List<byte[]> metadata = new ArrayList<>();
  private int rowCount;
  private int uncountedBytes;

  /** A FIXED_LEN_BYTE_ARRAY column has the logical type FLOAT16. */
  ParquetFileBuilder(PhysicalType type, String writer) {
    this.type = type;
    this.writer = writer;
  }

  /** Adds a dictionary page whose header the chunk's size omits. */
  ParquetFileBuilder addUncountedDictionary(int entryCount, byte[] body) {
    byte[] header =
        createPageHeader(2, body)
            .addStruct(7, new Struct().addInt(1, entryCount).addInt(2, PLAIN_DICTIONARY))
            .toBytes();
    uncountedBytes = header.length;
    pages.writeBytes(Bytes.concat(header, body));
    return this;
  }

  ParquetFileBuilder addPage(int pageRowCount, int levelEncoding, int encoding, byte[] body) {
    Struct dataHeader =
        new Struct()
            .addInt(1, pageRowCount)
            .addInt(2, encoding)
            .addInt(3, levelEncoding)
            .addInt(4, RLE);
    pages.writeBytes(
        Bytes.concat(createPageHeader(0, body).addStruct(5, dataHeader).toBytes(), body));
    rowCount += pageRowCount;
    return this;
  }

  ParquetFileBuilder addMetadata(String key, String value) {
    metadata.add(new Struct().addText(1, key).addText(2, value).toBytes());
    return this;
  }

  private static Struct createPageHeader(int pageType, byte[] body) {
    return new Struct().addInt(1, pageType).addInt(2, body.length).addInt(3, body.length);
  }

  byte[] buildFile() {
    Struct leaf = new Struct().addInt(1, TYPE_NUMBERS.get(type)).addInt(3, 1).addText(4, "a");
    if (type == PhysicalType.FIXED_LEN_BYTE_ARRAY) {
      leaf.addInt(2, Short.BYTES)
          .addStruct(10, new Struct().addStruct(FLOAT16_FIELD_ID, new Struct()));
    }
    int size = pages.size() - uncountedBytes;
    Struct chunk =
        new Struct()
            .addInt(1, TYPE_NUMBERS.get(type))
            .addList(2, Struct.INT, List.of())
            .addList(3, Struct.BINARY, List.of(new byte[] {1, 'a'}))
            .addInt(4, 0)
            .addLong(5, rowCount)
            .addLong(6, size)
            .addLong(7, size)
            .addLong(9, MAGIC.length);
    Struct group =
        new Struct()
            .addList(
                1,
                Struct.STRUCT,
                List.of(new Struct().addLong(2, MAGIC.length).addStruct(3, chunk).toBytes()))
            .addLong(2, size)
            .addLong(3, rowCount);
    byte[] footer =
        new Struct()
            .addInt(1, 1)
            .addList(
                2,
                Struct.STRUCT,
                List.of(new Struct().addText(4, "root").addInt(5, 1).toBytes(), leaf.toBytes()))
            .addLong(3, rowCount)
            .addList(4, Struct.STRUCT, List.of(group.toBytes()))
            .addList(5, Struct.STRUCT, metadata)
            .addText(6, writer)
            .toBytes();
    byte[] length =
        ByteBuffer.allocate(4).order(ByteOrder.LITTLE_ENDIAN).putInt(footer.length).array();
    return Bytes.concat(MAGIC, pages.toByteArray(), footer, length, MAGIC);
  }

  static byte[] encodeVarint(long value) {
    return value < 0x80
        ? new byte[] {(byte) value}
        : Bytes.concat(new byte[] {(byte) (value | 0x80)}, encodeVarint(value >>> 7));
  }

  /** A struct in Thrift's compact protocol, with explicit field IDs and no negative numbers. */
  private static final class Struct {
    static final int INT = 5;
    static final int LONG = 6;
    static final int BINARY = 8;
    static final int LIST = 9;
    static final int STRUCT = 12;

    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();

    private Struct addField(int id, int fieldType, byte[] value) {
      bytes.writeBytes(Bytes.concat(new byte[] {(byte) fieldType}, encodeVarint(2L * id), value));
      return this;
    }

    Struct addInt(int id, int value) {
      return addField(id, INT, encodeVarint(2L * value));
    }

    Struct addLong(int id, long value) {
      return addField(id, LONG, encodeVarint(2 * value));
    }

    Struct addText(int id, String text) {
      return addField(id, BINARY, Bytes.concat(encodeVarint(text.length()), text.getBytes(UTF_8)));
    }

    Struct addStruct(int id, Struct value) {
      return addField(id, STRUCT, value.toBytes());
    }

    Struct addList(int id, int elementType, List<byte[]> elements) {
      byte[] header = {(byte) ((elements.size() << 4) | elementType)};
      return addField(
          id, LIST, Bytes.concat(header, Bytes.concat(elements.toArray(byte[][]::new))));
    }

    byte[] toBytes() {
      return Bytes.concat(bytes.toByteArray(), new byte[1]);
    }
  }
}
