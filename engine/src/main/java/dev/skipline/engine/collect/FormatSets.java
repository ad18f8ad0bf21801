package dev.skipline.engine.collect;

import dev.skipline.core.memory.MemoryReservation;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * For each group, the strings of one {@link WordCodec} format: in {@link SmallSets}, or else a
 * {@link WordSet}.
 */
final class FormatSets implements SmallSets.LargeSets {
  private static final int BYTES_PER_SET = 80;

  private final int format;
  private final int width;
  private final MemoryReservation memory;
  private final WordDeduplicator deduplicator;
  private final SmallSets smallSets;
  private @Nullable WordSet[] sets = {};
  private final IntArrayList largeGroups = new IntArrayList();
  private long[] row = {};

  FormatSets(int format, MemoryReservation memory, WordDeduplicator deduplicator) {
    this.format = format;
    this.memory = memory;
    this.deduplicator = deduplicator;
    width = WordCodec.getWidth(format);
    smallSets = new SmallSets(width, memory, deduplicator, this);
  }

  int getFormat() {
    return format;
  }

  void clearGroups() {
    smallSets.clearRows();
    largeGroups.forEach(group -> {
      getSet(group).releaseMemory();
      memory.addBytes(-BYTES_PER_SET);
      sets[group] = null;
    });
    largeGroups.clear();
  }

  private @Nullable WordSet findSet(int group) {
    return group < sets.length ? sets[group] : null;
  }

  private WordSet getSet(int group) {
    WordSet set = findSet(group);
    if (set == null) {
      sets = memory.growArray(sets, group + 1L);
      memory.addBytes(BYTES_PER_SET);
      set = new WordSet(format, memory, deduplicator);
      sets[group] = set;
      largeGroups.add(group);
      smallSets.invalidateOrder();
    }
    return set;
  }

  @Override
  public boolean hasSet(int group) {
    return findSet(group) != null;
  }

  @Override
  public void addRows(int group, long[] words, int from, int to) {
    WordSet set = getSet(group);
    for (int offset = from; offset < to; offset += width) {
      set.addRow(words, offset);
    }
  }

  void addRow(int group, long[] words, int offset) {
    WordSet set = findSet(group);
    if (set == null) {
      smallSets.addRow(group, words, offset);
    } else {
      set.addRow(words, offset);
    }
  }

  /** Adds {@code section}, whose bytes may be retained. */
  void addSection(int group, WordSection section) {
    int wordCount = section.getWordCount();
    if (wordCount >= (long) SmallSets.MAX_ROWS * width || hasSet(group)) {
      getSet(group).addSection(section);
      return;
    }
    row = memory.growArray(row, width);
    for (int offset = 0; offset < wordCount; offset += width) {
      for (int word = 0; word < width; word++) {
        row[word] = section.getWord(offset + word);
      }
      smallSets.addRow(group, row, 0);
    }
  }

  /** Returns the bytes that {@link #writeSmallSet} writes. */
  long countSmallBytes(int group) {
    smallSets.prepareRead();
    long wordCount = smallSets.countWords(group);
    return wordCount == 0 ? 0 : WordSection.HEADER_BYTES + wordCount * Long.BYTES;
  }

  /** Writes the section of {@code group} if its set is small, and returns the next offset. */
  int writeSmallSet(int group, byte[] target, int offset) {
    int byteCount = (int) countSmallBytes(group);
    if (byteCount > 0) {
      WordSection.writeHeader(format, false, byteCount - WordSection.HEADER_BYTES, target, offset);
      smallSets.writeWords(group, target, offset + WordSection.HEADER_BYTES);
    }
    return offset + byteCount;
  }

  /** Adds the bytes of the sections of {@code group} to {@code target} if its set is large. */
  void serializeLargeSet(int group, List<ByteRange> target) {
    smallSets.prepareRead();
    WordSet set = findSet(group);
    if (set != null) {
      set.serialize(target);
    }
  }

  /** See {@link WordSet#readDistinctRows}. */
  long readDistinctRows(int group, WordDeduplicator.@Nullable RowConsumer consumer) {
    smallSets.prepareRead();
    WordSet set = findSet(group);
    if (set != null) {
      return set.readDistinctRows(consumer);
    }
    int wordCount = smallSets.countWords(group);
    for (int offset = 0; consumer != null && offset < wordCount; offset += width) {
      consumer.acceptRow(smallSets.getWords(), smallSets.getStart(group) + offset);
    }
    return width == 1 ? wordCount : wordCount / width;
  }
}
