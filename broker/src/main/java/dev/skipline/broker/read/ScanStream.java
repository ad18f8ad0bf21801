package dev.skipline.broker.read;

import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.plan.ScanOutput;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The partial results of running scan tasks, in arrival order. Closing it cancels the rest. */
public interface ScanStream extends AutoCloseable {
  /**
   * A share of the result of one result group.
   *
   * @param last true only if no other partial of the group follows
   */
  record Partial(int resultGroup, Batch batch, boolean last) {}

  /**
   * Blocks for the next partial. Returns null only once every chunk is accounted for exactly once,
   * or if {@link #exceedsGroupLimit}.
   */
  @Nullable Partial readPartial();

  /** Starts the work without waiting. Otherwise the first {@link #readPartial} does. */
  default void sendRequests() {}

  /**
   * Lets large partials of {@code groups} stay on the storage nodes instead of appearing in this
   * stream.
   */
  default void allowRemoteMerge(ScanOutput.Groups groups) {}

  /** Whether a scan for {@link ScanOutput.LeadingGroups} ended without a complete result. */
  default boolean exceedsGroupLimit() {
    return false;
  }

  default boolean hasRemotePartials() {
    return false;
  }

  /**
   * After the last partial: returns the final groups of the remote partials and {@code
   * localPartials}.
   */
  default BatchCursor mergeRemotely(GroupQuery query, List<Batch> localPartials) {
    throw new IllegalStateException("the stream has no remote partials");
  }

  @Override
  void close();
}
