package dev.skipline.engine.collect;

import java.util.List;

/** The bytes {@code [start, end)}, which hold whole entries of a {@link ValueLists} list. */
record ByteRange(byte[] bytes, int start, int end) {
  int getLength() {
    return end - start;
  }

  static void copyAll(List<ByteRange> ranges, byte[] target, int targetOffset) {
    int offset = targetOffset;
    for (ByteRange range : ranges) {
      System.arraycopy(range.bytes, range.start, target, offset, range.getLength());
      offset += range.getLength();
    }
  }
}
