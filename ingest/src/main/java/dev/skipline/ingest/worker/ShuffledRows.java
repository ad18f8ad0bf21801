package dev.skipline.ingest.worker;

import dev.skipline.formats.PackedBits;
import java.util.zip.CRC32C;

/**
 * Rows in the form in which they are shuffled: one {@link PackedColumn} per column.
 *
 * @param bytes padded as {@link PackedBits} requires
 */
public record ShuffledRows(int rowCount, int[] columnOffsets, byte[] bytes) {
  /** Returns the CRC32C of the bytes without their padding; 0 without rows. */
  long computeChecksum() {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, rowCount == 0 ? 0 : bytes.length - PackedBits.PADDING_BYTES);
    return checksum.getValue();
  }
}
