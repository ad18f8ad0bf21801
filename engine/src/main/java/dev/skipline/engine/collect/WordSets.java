package dev.skipline.engine.collect;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The strings of each group as one {@link WordSet} for each of their {@link WordCodec} formats.
 * Their serialized form is any sequence of {@link TextEntries} and {@link WordSection}s.
 */
final class WordSets {
  private static final int BYTES_PER_SET = 80;
  private static final int ENTRY_PAGE_BYTES = 1 << 16;

  private final MemoryReservation memory;
  private final WordDeduplicator deduplicator;
  private final WordCodec codec = new WordCodec();
  private final IntArrayList usedFormats = new IntArrayList();

  /** By format, and then by group. */
  private @Nullable WordSet[] @Nullable [] sets = {};

  private long[] row = {};
  private byte[] text = {};
  private boolean writesSections;

  WordSets(MemoryReservation memory) {
    this.memory = memory;
    deduplicator = new WordDeduplicator(memory);
  }

  void allowSections() {
    writesSections = true;
  }

  void addText(int group, byte[] bytes, int start, int length) {
    if (row.length < WordCodec.getMaxWidth(length)) {
      row = memory.growArray(row, WordCodec.getMaxWidth(length));
    }
    getSet(codec.encodeText(bytes, start, length, row), group).addRow(row, 0);
  }

  private WordSet getSet(int format, int group) {
    WordSet set = findSet(format, group);
    return set == null ? createSet(format, group) : set;
  }

  private @Nullable WordSet findSet(int format, int group) {
    @Nullable WordSet[] setsByGroup = format < sets.length ? sets[format] : null;
    return setsByGroup != null && group < setsByGroup.length ? setsByGroup[group] : null;
  }

  private WordSet createSet(int format, int group) {
    sets = memory.growArray(sets, format + 1L);
    if (sets[format] == null) {
      sets[format] = new WordSet[0];
      usedFormats.add(format);
    }
    @Nullable WordSet[] setsByGroup = memory.growArray(requireNonNull(sets[format]), group + 1L);
    sets[format] = setsByGroup;
    memory.addBytes(BYTES_PER_SET);
    WordSet set = new WordSet(format, memory, deduplicator);
    setsByGroup[group] = set;
    return set;
  }

  /** Adds the result of {@link #serializeGroups}, whose bytes may be retained. */
  void addSerialized(int[] groupIds, TextVector serialized) {
    byte[] bytes = serialized.bytes();
    for (int index = 0; index < serialized.size(); index++) {
      int offset = serialized.starts()[index];
      while (offset < serialized.ends()[index]) {
        if (WordSection.isSection(bytes, offset)) {
          // A section exists only if every node can read one.
          writesSections = true;
          WordSection section = WordSection.readSection(bytes, offset);
          getSet(section.format(), groupIds[index]).addSection(section);
          offset = section.rows().end();
        } else {
          int length = TextEntries.readLength(bytes, offset);
          offset += TextEntries.countBytes(length);
          addText(groupIds[index], bytes, offset - length, length);
        }
      }
    }
  }

  Vector serializeGroups(int from, int count) {
    return ByteRange.concatenateRows(
        count,
        index -> writesSections ? writeSections(from + index) : writeEntries(from + index),
        memory::addBytes);
  }

  private List<ByteRange> writeSections(int group) {
    List<ByteRange> ranges = new ArrayList<>();
    for (int i = 0; i < usedFormats.size(); i++) {
      WordSet set = findSet(usedFormats.getInt(i), group);
      if (set != null) {
        set.serialize(ranges);
      }
    }
    return ranges;
  }

  private List<ByteRange> writeEntries(int group) {
    if (usedFormats.isEmpty()) {
      return List.of();
    }
    List<ByteRange> pages = new ArrayList<>();
    ByteArrayList page = new ByteArrayList();
    readTexts(
        group,
        (bytes, length) -> {
          TextEntries.appendEntry(bytes, length, page);
          if (page.size() >= ENTRY_PAGE_BYTES) {
            memory.addBytes(page.size());
            pages.add(new ByteRange(page.toByteArray(), 0, page.size()));
            page.clear();
          }
        });
    // The caller charges the bytes from here on.
    memory.addBytes(-ByteRange.sumLengths(pages));
    pages.add(new ByteRange(page.elements(), 0, page.size()));
    return pages;
  }

  long countValues(int group) {
    long count = 0;
    for (int i = 0; i < usedFormats.size(); i++) {
      WordSet set = findSet(usedFormats.getInt(i), group);
      count += set == null ? 0 : set.readDistinctRows(null);
    }
    return count;
  }

  /** Returns at least the bytes of a group's strings and of their offsets in a vector. */
  long estimateTextBytes(int group) {
    long byteCount = 0;
    for (int i = 0; i < usedFormats.size(); i++) {
      int format = usedFormats.getInt(i);
      WordSet set = findSet(format, group);
      byteCount +=
          set == null ? 0 : set.readDistinctRows(null) * (WordCodec.getMaxLength(format) + 16L);
    }
    return byteCount;
  }

  void appendValues(int group, VectorBuilder target) {
    readTexts(group, (bytes, length) -> target.appendText(bytes, 0, length));
  }

  /** Passes each distinct string at the start of an array, with its length. */
  private void readTexts(int group, ObjIntConsumer<byte[]> consumer) {
    for (int i = 0; i < usedFormats.size(); i++) {
      int format = usedFormats.getInt(i);
      WordSet set = findSet(format, group);
      if (set != null) {
        text = memory.growArray(text, WordCodec.getMaxLength(format));
        set.readDistinctRows(
            (words, offset) ->
                consumer.accept(text, WordCodec.decodeRow(format, words, offset, text)));
      }
    }
  }
}
