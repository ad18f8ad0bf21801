package dev.skipline.broker.read;

import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.planner.access.SynopsisSource;
import dev.skipline.planner.database.QueryContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The storage nodes as a table's reader sees them. Methods throw if no replica of a file is
 * readable.
 */
public interface PartStorage extends SynopsisSource {
  /**
   * Whether earlier queries suggest that the partials of {@code groups} will not come to the
   * broker.
   */
  default boolean expectsRemoteMerge(long tableId, ScanOutput.Groups groups, long rowCount) {
    return false;
  }

  /** Whether every storage node has the features of this protocol version. */
  default boolean hasFeatureLevel(int featureLevel) {
    return false;
  }

  /** Returns null if the storage nodes run no fragments. */
  default @Nullable KeyedGrouper getKeyedGrouper() {
    return null;
  }

  /** Returns null if there is none. */
  default @Nullable SharedCache getSharedCache() {
    return null;
  }

  /** Throws INSUFFICIENT_RESOURCES under overload, so that a refused query is not planned first. */
  default void checkAdmission(QueryContext context) {}

  /** Starts {@code tasks}, which are in ascending order of result group. */
  ScanStream startScan(List<ScanTask> tasks, ScanOutput output, QueryContext context);
}
