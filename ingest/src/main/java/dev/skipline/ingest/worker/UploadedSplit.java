package dev.skipline.ingest.worker;

import static java.util.Objects.requireNonNull;

import dev.skipline.formats.SplitBytes;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The temporary file of a split, which has a {@link CheckedRange} per upload. */
final class UploadedSplit implements SplitBytes {
  private final NavigableMap<Long, CheckedRange> rangesByOffset = new TreeMap<>();

  UploadedSplit(MemorySegment file, Map<Long, BlockChecksums> uploadsByOffset) {
    uploadsByOffset.forEach(
        (offset, upload) -> rangesByOffset.put(offset, upload.openRange(file, offset)));
  }

  @Override
  public void copyBytes(long offset, byte[] target, int targetOffset, int length) {
    for (int copied = 0; copied < length; ) {
      Map.Entry<Long, CheckedRange> entry =
          requireNonNull(rangesByOffset.floorEntry(offset + copied));
      CheckedRange range = entry.getValue();
      long start = Objects.checkIndex(offset + copied - entry.getKey(), range.getByteCount());
      int count = (int) Math.min(length - copied, range.getByteCount() - start);
      range.copyBytes(start, target, targetOffset + copied, count);
      copied += count;
    }
  }
}
