package dev.skipline.engine.collect;

import dev.skipline.core.vector.TextVector;
import dev.skipline.engine.vector.TextHashes;
import dev.skipline.engine.vector.Vectors;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Splits serialized sets by the hash of each value or by its {@link Stripes stripe}, alike on every
 * node.
 */
public final class SetSplitter {
  /** A smaller share does not repay the header of {@link LongGaps}. */
  private static final int MIN_GAP_BYTES = 16;

  private final int partitionCount;
  private final long[] block = new long[LongSection.BLOCK_VALUES];

  /** The bytes of each partition's rows so far. */
  private final List<ByteArrayList> targets = new ArrayList<>();

  private final List<LongArrayList> pendingValues = new ArrayList<>();

  private final boolean usesStripes;

  /** The partition of stripe 0 in the current row. */
  private int firstPartition;

  private SetSplitter(int partitionCount, boolean usesStripes, long byteCount) {
    this.usesStripes = usesStripes;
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
   * @param keyHashes null to split numbers by hash. Otherwise they are split by stripe, which is
   *     faster for {@linkplain #countDenseBytes dense} sets, and the hash of each row's key spreads
   *     the stripes.
   */
  public static List<TextVector> splitSets(
      TextVector sets, int stateIndex, int partitionCount, long @Nullable [] keyHashes) {
    SetSplitter splitter =
        new SetSplitter(partitionCount, keyHashes != null, Vectors.countTextBytes(sets));
    int rowCount = sets.size();
    int[][] starts = new int[partitionCount][rowCount];
    int[][] ends = new int[partitionCount][rowCount];
    for (int row = 0; row < rowCount; row++) {
      if (stateIndex == 0) {
        splitter.firstPartition =
            keyHashes == null ? 0 : (int) ((keyHashes[row] >>> Integer.SIZE) % partitionCount);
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

  /** Returns the bytes of the bitmaps and gaps in the first state column of sets. */
  public static long countDenseBytes(TextVector sets) {
    AtomicLong byteCount = new AtomicLong();
    for (int row = 0; row < sets.size(); row++) {
      LongSection.forEachSection(
          sets,
          row,
          section -> {
            LongSection kind = LongSection.readKind(section);
            byteCount.addAndGet(
                kind == LongSection.BITMAP || kind == LongSection.GAPS ? section.getLength() : 0);
          });
    }
    return byteCount.get();
  }

  private void splitSection(ByteRange section) {
    if (usesStripes
        && Stripes.sliceSection(
            section, (slice, stripe) -> appendRange(selectStripePartition(stripe), slice))) {
      return;
    }
    boolean isRun = LongSection.readKind(section) == LongSection.RUN;
    if (isRun && !usesStripes) {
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
    if (isRun) {
      new LongRun(section).readValues(this::scatterValues);
    } else {
      LongSection.readValues(section, block, this::scatterValues);
    }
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
    return usesStripes
        ? selectStripePartition(Stripes.findStripe(value))
        : LongRun.selectPartition(value) * partitionCount / LongRun.PARTITION_COUNT;
  }

  private int selectStripePartition(long stripe) {
    return Math.floorMod(stripe + firstPartition, partitionCount);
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
