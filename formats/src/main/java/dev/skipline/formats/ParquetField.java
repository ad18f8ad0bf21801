package dev.skipline.formats;

import dev.hardwood.metadata.PhysicalType;
import dev.skipline.core.codec.Tag;
import dev.skipline.core.schema.Column;

/**
 * A flat Parquet column, and the table column that it fills.
 *
 * @param typeLength the length of a FIXED_LEN_BYTE_ARRAY
 * @param scale the fraction digits of a NUMBER, or of the seconds of a time or timestamp
 * @param hasLittleEndianLevels whether BIT_PACKED levels start at a byte's least significant bit,
 *     as Impala wrote them contrary to the specification
 * @param hasPaddedPages whether zeros may follow the values of a page, as fastparquet writes them
 */
public record ParquetField(
    Column column,
    PhysicalType physicalType,
    int typeLength,
    boolean isOptional,
    Kind kind,
    int scale,
    boolean hasLittleEndianLevels,
    boolean hasPaddedPages) {
  /** The meaning of the physical values. */
  public enum Kind {
    @Tag(1)
    BOOLEAN,
    /** A signed integer or a decimal. */
    @Tag(2)
    NUMBER,
    @Tag(3)
    UNSIGNED_INTEGER,
    @Tag(4)
    FLOATING_POINT,
    /** A float of two bytes. */
    @Tag(5)
    HALF_FLOAT,
    @Tag(6)
    DATE,
    @Tag(7)
    TIME,
    @Tag(8)
    LOCAL_TIMESTAMP,
    @Tag(9)
    UTC_TIMESTAMP,
    @Tag(10)
    TEXT,
    @Tag(11)
    UUID
  }

  /** Whether a value is a range of bytes rather than a number of up to 64 bits. */
  boolean hasByteValues() {
    return physicalType == PhysicalType.BYTE_ARRAY
        || physicalType == PhysicalType.FIXED_LEN_BYTE_ARRAY;
  }
}
