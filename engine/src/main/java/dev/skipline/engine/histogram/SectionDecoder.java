package dev.skipline.engine.histogram;

import dev.skipline.core.memory.MemoryReservation;

/** Decodes {@link HistogramSection}s into reused arrays. Not reentrant. */
final class SectionDecoder {
  private final MemoryReservation memory;
  private long[] values = {};
  private long[] counts = {};

  SectionDecoder(MemoryReservation memory) {
    this.memory = memory;
  }

  void decodeSection(byte[] bytes, int offset, EntryConsumer consumer) {
    int entryCount = HistogramSection.readEntryCount(bytes, offset);
    values = memory.growArray(values, entryCount);
    HistogramSection.readValues(bytes, offset, values);
    boolean hasCounts = HistogramSection.hasCounts(bytes, offset);
    if (hasCounts) {
      counts = memory.growArray(counts, entryCount);
      HistogramSection.readCounts(bytes, offset, counts);
    }
    consumer.acceptEntries(values, hasCounts ? counts : null, entryCount);
  }
}
