package dev.skipline.engine.scan;

import dev.skipline.core.error.SqlException;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.segment.Segment;
import java.io.UncheckedIOException;
import java.util.function.Function;

/** Gives guarded access to a request's segments and attributes their failures. */
record SegmentSource(Function<FileId, Segment> segments) {
  <T> T readSegment(FileId id, Function<Segment, T> reader) {
    try {
      Segment segment = segments.apply(id);
      return segment.readGuarded(() -> reader.apply(segment));
    } catch (SqlException | UncheckedIOException failure) {
      SqlException error = SqlException.from(failure);
      throw switch (error.getState()) {
        case DATA_CORRUPTED, UNDEFINED_FILE, IO_ERROR -> new SegmentException(id, error);
        default -> error;
      };
    }
  }
}
