package dev.skipline.planner.access;

import java.util.List;

/** Is told what one table query plans and reads. The query's thread calls it. */
public interface ReadObserver {
  ReadObserver NONE = new ReadObserver() {};

  default void recordPlan(AccessPlan plan) {}

  /** Is called before the manifests of {@code reads} are loaded, for an estimate or a scan. */
  default void recordPruning(List<PartRead> reads) {}

  /** Is called before {@code tasks}, which pruning has left of {@code reads}, are scanned. */
  default void recordScan(List<PartRead> reads, List<ScanTask> tasks) {}
}
