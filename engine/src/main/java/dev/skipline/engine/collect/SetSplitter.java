package dev.skipline.engine.collect;

import dev.skipline.core.vector.TextVector;
import dev.skipline.engine.vector.TextHashes;
import dev.skipline.engine.vector.Vectors;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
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

  /** A prime above every number of partitions. */
  private static final int STRIPE_STRIDE = 7919;

  private final int partitionCount;
  private final long[] block = new long[LongSection.BLOCK_VALUES];

  /** The bytes of each partition's rows so far. */
  private final List<ByteArrayList> targets = new ArrayList<>();

  private final List<LongArrayList> pendingValues = new ArrayList<>();

  private final boolean usesStripes;
  private final boolean usesWords;
  private final WordCodec codec = new WordCodec();
  private long[] words = {};

  /** The partition of stripe 0 in the current row. */
  private int firstPartition;

  private SetSplitter(int partitionCount, boolean usesStripes, boolean usesWords, long byteCount) {
    this.usesWords = usesWords;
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
   * @param usesWords whether to use the hash of {@link WordCodec} and the other rules of protocol 6
   */
  public static List<TextVector> splitSets(
      TextVector sets,
      int stateIndex,
      int partitionCount,
      long @Nullable [] keyHashes,
      boolean usesWords) {
    SetSplitter splitter =
        new SetSplitter(partitionCount, keyHashes != null, usesWords, Vectors.countTextBytes(sets));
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
        run.appendPartitions(getEndHashPartition(partition), targets.get(partition));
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
      for (ByteRange share : LongSet.serializeValues(values.elements(), values.size(), usesWords)) {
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
    // Adjacent shares go to one task, so a few adjacent stripes must not fill adjacent shares.
    return Math.floorMod(stripe * (usesWords ? STRIPE_STRIDE : 1) + firstPartition, partitionCount);
  }

  /** Returns the end of the hash partitions of runs that belong to {@code partition}. */
  private int getEndHashPartition(int partition) {
    return Math.ceilDiv((partition + 1) * LongRun.PARTITION_COUNT, partitionCount);
  }

  private void splitText(byte[] bytes, int start, int end) {
    int offset = start;
    while (offset < end) {
      if (WordSection.isSection(bytes, offset)) {
        WordSection section = WordSection.readSection(bytes, offset);
        splitWords(section);
        offset = section.rows().end();
      } else {
        int size = TextEntries.readSize(bytes, offset);
        appendRange(
            selectEntryPartition(bytes, offset, size), new ByteRange(bytes, offset, offset + size));
        offset += size;
      }
    }
  }

  private int selectEntryPartition(byte[] entries, int offset, int size) {
    if (!usesWords) {
      return (((int) TextHashes.hashBytes(entries, offset, size) >>> 16) * partitionCount) >>> 16;
    }
    int length = TextEntries.readLength(entries, offset);
    words = LongArrays.grow(words, WordCodec.getMaxWidth(length), 0);
    codec.encodeText(entries, offset + size - length, length, words);
    return WordSection.selectPartition(words[0]) * partitionCount / LongRun.PARTITION_COUNT;
  }

  private void splitWords(WordSection section) {
    int format = section.format();
    int width = WordCodec.getWidth(format);
    int wordCount = section.getWordCount();
    if (usesWords && section.isPartitioned()) {
      for (int partition = 0, from = 0; partition < partitionCount; partition++) {
        int to = section.findPartition(getEndHashPartition(partition), from, width);
        if (to > from) {
          WordSection share = section.sliceWords(from, to);
          appendRange(partition, share.writeHeader());
          appendRange(partition, share.rows());
        }
        from = to;
      }
      return;
    }
    long[] rows = new long[wordCount];
    section.copyWords(0, wordCount, rows, 0);
    if (usesWords) {
      splitWords(WordSection.partitionRows(format, rows, wordCount));
      return;
    }
    byte[] text = new byte[WordCodec.getMaxLength(format)];
    ByteArrayList entry = new ByteArrayList();
    for (int offset = 0; offset < wordCount; offset += width) {
      entry.clear();
      TextEntries.appendEntry(text, WordCodec.decodeRow(format, rows, offset, text), entry);
      splitText(entry.elements(), 0, entry.size());
    }
  }

  private void appendRange(int partition, ByteRange range) {
    ByteArrayList target = targets.get(partition);
    target.addElements(target.size(), range.bytes(), range.start(), range.getLength());
  }
}
