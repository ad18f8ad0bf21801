package dev.skipline.cluster.write;

/**
 * Rows in the form in which they are shuffled: one {@link PackedColumn} per column.
 *
 * @param bytes padded as {@link PackedBits} requires
 */
public record PackedRows(int rowCount, int[] columnOffsets, byte[] bytes) {}
