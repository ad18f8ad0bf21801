package dev.skipline.storage.part;

import dev.skipline.storage.io.ByteCursor;
import dev.skipline.storage.io.ByteSink;
import dev.skipline.storage.io.Corruption;
import java.util.ArrayList;
import java.util.List;

/**
 * The content of a part's deletion vector file: the hidden rows of each of its segments.
 *
 * <pre>
 * magic "SKDV", format version                                   (u32 each)
 * segment count, then the length and bytes of each bitmap        (varints)
 * CRC32C of all that precedes it                                 (u32)
 * </pre>
 */
public record DeletionVector(List<DeletedRows> segments) {
  /** The vector of a part that has none. */
  public static final DeletionVector EMPTY = new DeletionVector(List.of());

  private static final int MAGIC = 0x56444B53;
  private static final int FORMAT_VERSION = 1;
  private static final int SEGMENT_OVERHEAD_BYTES = 40;

  /** Returns the hidden rows of the segment with index {@code segment} in {@code part}. */
  public DeletedRows getRows(Part part, int segment) {
    Part.Deletions deletions = part.deletions();
    return deletions == null ? DeletedRows.NONE : segments.get(deletions.getVectorIndex(segment));
  }

  /** Returns the approximate heap size. */
  public long estimateBytes() {
    return segments.stream().mapToLong(rows -> SEGMENT_OVERHEAD_BYTES + rows.bitmap().length).sum();
  }

  public byte[] encodeFile() {
    ByteSink file = new ByteSink();
    file.writeInt(MAGIC);
    file.writeInt(FORMAT_VERSION);
    file.writeVarLong(segments.size());
    for (DeletedRows rows : segments) {
      file.writeVarLong(rows.bitmap().length);
      file.writeBytes(rows.bitmap(), 0, rows.bitmap().length);
    }
    file.writeInt(Corruption.computeChecksum(file.getArray(), 0, file.size()));
    return file.toByteArray();
  }

  /** Verifies and decodes a file. Throws DATA_CORRUPTED if it is damaged. */
  public static DeletionVector decodeFile(byte[] file) {
    int end = file.length - Integer.BYTES;
    Corruption.check(
        end > 0
            && new ByteCursor(file, end, file.length).readInt()
                == Corruption.computeChecksum(file, 0, end),
        "deletion vector checksum mismatch");
    ByteCursor cursor = new ByteCursor(file, 0, end);
    Corruption.check(cursor.readInt() == MAGIC, "file is not a deletion vector");
    Corruption.checkVersion("deletion vector", cursor.readInt(), FORMAT_VERSION);
    List<DeletedRows> segments = new ArrayList<>();
    for (int count = cursor.readVarInt(end); count > 0; count--) {
      segments.add(new DeletedRows(cursor.readBytes(cursor.readVarInt(end))));
    }
    return new DeletionVector(segments);
  }
}
