package dev.skipline.ingest.worker;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A temporary file of consecutive runs. They share mappings, because a process may have only
 * vm.max_map_count of those and a load has a run per input file and projection. Not thread-safe.
 */
final class RunFile {
  private static final long MAX_MAPPING_BYTES = 1 << 30;

  private final Path path;
  private long endOffset;
  private long mappingOffset;
  private MemorySegment mapping = MemorySegment.NULL;

  RunFile(Path path) {
    this.path = path;
  }

  /** Returns a channel that is positioned after the last run. */
  FileChannel openAtEnd() throws IOException {
    return FileChannel.open(
            path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)
        .position(endOffset);
  }

  /** Returns the bytes between the last run and the position of {@code channel}. */
  MemorySegment mapRun(FileChannel channel, Arena arena) throws IOException {
    long startOffset = endOffset;
    endOffset = channel.position();
    long length = endOffset - startOffset;
    if (endOffset > mappingOffset + mapping.byteSize()) {
      // Each mapping doubles the file, whose unwritten end is sparse.
      long mappingLength = Math.max(length, Math.min(endOffset, MAX_MAPPING_BYTES));
      mapping = channel.map(FileChannel.MapMode.READ_ONLY, startOffset, mappingLength, arena);
      mappingOffset = startOffset;
    }
    return mapping.asSlice(startOffset - mappingOffset, length);
  }
}
