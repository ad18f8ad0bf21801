package dev.skipline.worker.read;

import dev.skipline.core.vector.BatchCursor;
import java.util.List;

/** A query's rows, which storage nodes may hold so that others can pull them without the broker. */
public interface HeldRows extends BatchCursor {
  /** Some rows on one node, and their approximate packed size. */
  record Split(ExchangeProtocol.Source source, long byteCount) {}

  /**
   * Runs the query, and returns the rows that storage nodes hold until the cursor is closed. The
   * cursor then returns only the other rows. Until its first read, a further call computes the lost
   * splits again and replaces the earlier result.
   */
  List<Split> takeSplits();
}
