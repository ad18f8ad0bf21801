package dev.skipline.engine.collect;

import dev.skipline.core.vector.TextVector;
import dev.skipline.engine.vector.TextHashes;
import dev.skipline.engine.vector.Vectors;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Splits serialized sets by value hash, alike on every node. */
public final class SetSplitter {
  /** A smaller share does not repay the header of {@link LongGaps}. */
  private static final int MIN_GAP_BYTES = 16;

  private final int partitionCount;
  private final long[] block = new long[LongSection.BLOCK_VALUES];

  /** The bytes of each partition's rows so far. */
  private final List<ByteArrayList> targets = new ArrayList<>();

  private final List<LongArrayList> pendingValues = new ArrayList<>();

  private SetSplitter(int partitionCount, long byteCount) {
    this.partitionCount = partitionCount;
    for (int partition = 0; partition < partitionCount; partition++) {
      targets.add(new ByteArrayList((int) (byteCount * 21 / 20 / partitionCount)));
      pendingValues.add(new LongArrayList());
    }
  }

  /**
   * Returns one vector for each partition, with the share of every row of {@code sets}.
   *
   * @param stateIndex the index of {@code sets} in the result of {@link
   *     GroupValues#serializeGroups}
   */
  public static List<TextVector> splitSets(TextVector sets, int stateIndex, int partitionCount) {
    SetSplitter splitter = new SetSplitter(partitionCount, Vectors.countTextBytes(sets));
    int rowCount = sets.size();
    int[][] starts = new int[partitionCount][rowCount];
    int[][] ends = new int[partitionCount][rowCount];
    for (int row = 0; row < rowCount; row++) {
      if (stateIndex == 0) {
        LongSection.forEachSection(sets, row, splitter::splitSection);
      } else {
        splitter.splitText(sets.bytes(), sets.starts()[row], sets.ends()[row]);
      }
      for (int partition = 0; partition < partitionCount; partition++) {
        starts[partition][row] = row == 0 ? 0 : ends[partition][row - 1];
        ends[partition][row] = splitter.targets.get(partition).size();
      }
    }
    return IntStream.range(0, partitionCount)
        .mapToObj(partition ->
            new TextVector(
                rowCount,
                splitter.targets.get(partition).elements(),
                starts[partition],
                ends[partition],
                null))
        .toList();
  }

  private void splitSection(ByteRange section) {
    if (LongSection.readKind(section) == LongSection.RUN) {
      LongRun run = new LongRun(section);
      for (int partition = 0; partition < partitionCount; partition++) {
        ByteRange share =
            run.copyPartitions(
                Math.ceilDiv((partition + 1) * LongRun.PARTITION_COUNT, partitionCount));
        if (share != null) {
          appendRange(partition, share);
        }
      }
      return;
    }
    // Both BITMAP and GAPS hold ascending values, and their length estimates the count.
    long span =
        switch (LongSection.readKind(section)) {
          case BITMAP -> (long) Byte.SIZE * section.getLength();
          case GAPS -> LongSection.getLong(section, 1) - LongSection.getLong(section, 0);
          default -> Long.MAX_VALUE;
        };
    long shareCount = section.getLength() / partitionCount;
    if (shareCount >= MIN_GAP_BYTES && span <= shareCount * LongGaps.MAX_MEAN_GAP) {
      splitAscending(section, shareCount, span);
      return;
    }
    LongSection.readValues(section, block, this::scatterValues);
    for (int partition = 0; partition < partitionCount; partition++) {
      LongArrayList values = pendingValues.get(partition);
      for (ByteRange share : LongSet.serializeValues(values.elements(), values.size())) {
        appendRange(partition, share);
      }
      values.clear();
    }
  }

  private void splitAscending(ByteRange section, long shareCount, long span) {
    LongGaps[] shares = new LongGaps[partitionCount];
    Arrays.setAll(shares, _ -> new LongGaps(shareCount, span));
    long[][] buffers = new long[partitionCount][Long.SIZE];
    int[] sizes = new int[partitionCount];
    LongSection.readValues(
        section,
        block,
        (values, count) -> {
          for (int i = 0; i < count; i++) {
            int partition = selectPartition(values[i]);
            buffers[partition][sizes[partition]++] = values[i];
            if (sizes[partition] == Long.SIZE) {
              shares[partition].appendValues(buffers[partition], Long.SIZE);
              sizes[partition] = 0;
            }
          }
        });
    for (int partition = 0; partition < partitionCount; partition++) {
      if (sizes[partition] > 0) {
        shares[partition].appendValues(buffers[partition], sizes[partition]);
      }
      if (!shares[partition].isEmpty()) {
        appendRange(partition, shares[partition].buildSection());
      }
    }
  }

  private void scatterValues(long[] values, int count) {
    for (int i = 0; i < count; i++) {
      pendingValues.get(selectPartition(values[i])).add(values[i]);
    }
  }

  private int selectPartition(long value) {
    return LongRun.selectPartition(value) * partitionCount / LongRun.PARTITION_COUNT;
  }

  private void splitText(byte[] entries, int start, int end) {
    int offset = start;
    while (offset < end) {
      int size = TextEntries.readSize(entries, offset);
      // Bits 16 to 31: deduplication uses the lowest and the highest bits of the same hash.
      int hash = (int) TextHashes.hashBytes(entries, offset, size) >>> 16;
      appendRange((hash * partitionCount) >>> 16, new ByteRange(entries, offset, offset + size));
      offset += size;
    }
  }

  private void appendRange(int partition, ByteRange range) {
    ByteArrayList target = targets.get(partition);
    target.addElements(target.size(), range.bytes(), range.start(), range.getLength());
  }
}
