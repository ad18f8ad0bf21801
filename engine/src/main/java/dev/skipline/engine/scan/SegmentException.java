package dev.skipline.engine.scan;

import dev.skipline.core.error.SqlException;
import dev.skipline.storage.part.FileId;

/** A failure of this node's copy of one segment; another replica may still answer. */
public final class SegmentException extends SqlException {
  private final FileId segmentId;

  public SegmentException(FileId segmentId, SqlException cause) {
    super(cause.getState(), cause.getMessage(), cause);
    this.segmentId = segmentId;
  }

  public FileId getSegmentId() {
    return segmentId;
  }
}
