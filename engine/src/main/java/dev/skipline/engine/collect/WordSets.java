package dev.skipline.engine.collect;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The strings of each group in {@link FormatSets} for each {@link WordCodec} format. Their
 * serialized form is any sequence of {@link TextEntries} and {@link WordSection}s.
 */
final class WordSets {
  private static final int BYTES_PER_FORMAT = 256;
  private static final int ENTRY_PAGE_BYTES = 1 << 16;

  private final MemoryReservation memory;
  private final WordDeduplicator deduplicator;
  private final WordCodec codec = new WordCodec();
  private final List<FormatSets> usedSets = new ArrayList<>();
  private @Nullable FormatSets[] setsByFormat = {};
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
    getSets(codec.encodeText(bytes, start, length, row)).addRow(group, row, 0);
  }

  FormatSets getSets(int format) {
    FormatSets sets = format < setsByFormat.length ? setsByFormat[format] : null;
    return sets == null ? createSets(format) : sets;
  }

  private FormatSets createSets(int format) {
    setsByFormat = memory.growArray(setsByFormat, format + 1L);
    memory.addBytes(BYTES_PER_FORMAT);
    usedSets.add(new FormatSets(format, memory, deduplicator));
    setsByFormat[format] = usedSets.getLast();
    return usedSets.getLast();
  }

  void clearGroups() {
    usedSets.forEach(FormatSets::clearGroups);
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
          getSets(section.format()).addSection(groupIds[index], section);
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
    if (usedSets.isEmpty()) {
      return new TextVector(count, ByteArrays.EMPTY_ARRAY, new int[count], new int[count], null);
    }
    if (!writesSections) {
      return ByteRange.concatenateRows(
          count, index -> writeEntries(from + index), memory::addBytes);
    }
    List<ByteRange> ranges = new ArrayList<>();
    TextVector serialized =
        ByteRange.concatenateRows(
            count,
            index -> countSmallBytes(from + index),
            index -> {
              ranges.clear();
              for (int i = 0; i < usedSets.size(); i++) {
                usedSets.get(i).serializeLargeSet(from + index, ranges);
              }
              return ranges;
            },
            memory::addBytes);
    for (int index = 0; index < count; index++) {
      for (int i = 0, offset = serialized.starts()[index]; i < usedSets.size(); i++) {
        offset = usedSets.get(i).writeSmallSet(from + index, serialized.bytes(), offset);
      }
    }
    return serialized;
  }

  private long countSmallBytes(int group) {
    long byteCount = 0;
    for (int i = 0; i < usedSets.size(); i++) {
      byteCount += usedSets.get(i).countSmallBytes(group);
    }
    return byteCount;
  }

  private List<ByteRange> writeEntries(int group) {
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
    for (int i = 0; i < usedSets.size(); i++) {
      count += usedSets.get(i).readDistinctRows(group, null);
    }
    return count;
  }

  /** Returns at least the bytes of a group's strings and of their offsets in a vector. */
  long estimateTextBytes(int group) {
    long byteCount = 0;
    for (FormatSets sets : usedSets) {
      byteCount +=
          sets.readDistinctRows(group, null) * (WordCodec.getMaxLength(sets.getFormat()) + 16L);
    }
    return byteCount;
  }

  void appendValues(int group, VectorBuilder target) {
    readTexts(group, (bytes, length) -> target.appendText(bytes, 0, length));
  }

  /** Passes each distinct string at the start of an array, with its length. */
  private void readTexts(int group, ObjIntConsumer<byte[]> consumer) {
    for (FormatSets sets : usedSets) {
      int format = sets.getFormat();
      text = memory.growArray(text, WordCodec.getMaxLength(format));
      sets.readDistinctRows(
          group,
          (words, offset) ->
              consumer.accept(text, WordCodec.decodeRow(format, words, offset, text)));
    }
  }
}
