package dev.skipline.engine.collect;

import dev.skipline.core.vector.TextVector;
import dev.skipline.engine.group.KeyHashes;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.io.LittleEndian;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.List;
import java.util.stream.IntStream;

/** Splits serialized {@link ValueLists} by value hash, alike on every node. */
public final class ListSplitter {
  private ListSplitter() {}

  /** Returns one vector for each partition, with the share of every row of {@code lists}. */
  public static List<TextVector> splitLists(
      TextVector lists, boolean holdsText, int partitionCount) {
    int rowCount = lists.size();
    byte[][] bytes =
        new byte[partitionCount][(int) (Vectors.countTextBytes(lists) * 21 / 20 / partitionCount)];
    int[][] starts = new int[partitionCount][rowCount];
    int[][] ends = new int[partitionCount][rowCount];
    int[] sizes = new int[partitionCount];
    for (int row = 0; row < rowCount; row++) {
      ByteRange list = new ByteRange(lists.bytes(), lists.starts()[row], lists.ends()[row]);
      splitList(
          !holdsText && LongBitmap.isSerializedBitmap(list)
              ? LongBitmap.deserialize(list).listValues()
              : list,
          holdsText,
          bytes,
          sizes);
      for (int partition = 0; partition < partitionCount; partition++) {
        starts[partition][row] = row == 0 ? 0 : ends[partition][row - 1];
        ends[partition][row] = sizes[partition];
      }
    }
    return IntStream.range(0, partitionCount)
        .mapToObj(partition ->
            new TextVector(rowCount, bytes[partition], starts[partition], ends[partition], null))
        .toList();
  }

  private static void splitList(ByteRange list, boolean holdsText, byte[][] targets, int[] sizes) {
    int offset = list.start();
    while (offset < list.end()) {
      int size = holdsText ? TextEntries.readSize(list.bytes(), offset) : Long.BYTES;
      // Bits 16 to 31: deduplication uses the lowest and the highest bits of the same hash.
      long hash =
          holdsText
              ? KeyHashes.hashBytes(list.bytes(), offset, size)
              : (LittleEndian.getLong(list.bytes(), offset) * 0xC4CEB9FE1A85EC53L) >>> 32;
      int partition = (((int) hash >>> 16) * targets.length) >>> 16;
      if (size > targets[partition].length - sizes[partition]) {
        targets[partition] = ByteArrays.grow(targets[partition], sizes[partition] + size);
      }
      Vectors.copyText(list.bytes(), offset, targets[partition], sizes[partition], size);
      sizes[partition] += size;
      offset += size;
    }
  }
}
