package dev.skipline.broker.read;

import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.PartPruner;
import dev.skipline.planner.access.PartRead;
import dev.skipline.planner.access.ReadObserver;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.storage.part.Table;
import java.util.List;

/** Prunes and scans the parts of one table for one statement. */
public record PartScanner(
    Table table, PartStorage storage, QueryContext context, ReadObserver observer) {
  public PartScanner(Table table, PartStorage storage, QueryContext context) {
    this(table, storage, context, ReadObserver.NONE);
  }

  public PartPruner pruner() {
    return new PartPruner(table, storage, context, observer);
  }

  /** Prunes and scans {@code reads} as one result group. */
  public ScanStream startScan(List<PartRead> reads, ScanOutput output) {
    return storage.startScan(pruner().planTasks(reads, _ -> 0), output, context);
  }

  public boolean expectsRemoteMerge(ScanOutput.Groups groups, long rowCount) {
    return storage.expectsRemoteMerge(table.schema().id(), groups, rowCount);
  }
}
