package dev.skipline.broker.topgroups;

import dev.skipline.broker.read.PartScanner;
import dev.skipline.broker.read.ScanStream;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.PartialMerger;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.planner.access.PartRead;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.planner.database.QueryStatistics;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Counts the groups in evenly spaced chunks of one part. Brokers, and windows that end on the same
 * day, mostly choose the same part.
 */
record ChunkSampler(PartScanner scanner, List<ScanTask> tasks) {
  /** A part of every eighth day is preferred. */
  static final int PREFERRED_DAY_BITS = 3;

  /** {@code reads} is not empty. */
  static ChunkSampler selectPart(PartScanner scanner, List<PartRead> reads) {
    long maxRowCount = reads.stream().mapToLong(read -> read.part().rowCount()).max().orElseThrow();
    PartRead selected =
        reads.stream()
            .filter(read -> 2 * read.part().rowCount() >= maxRowCount)
            .max(
                Comparator.<PartRead>comparingInt(read ->
                        Integer.numberOfTrailingZeros(read.part().day() | 1 << PREFERRED_DAY_BITS))
                    .thenComparingLong(read -> read.part().maxTime()))
            .orElseThrow();
    return new ChunkSampler(
        scanner, scanner.pruner().pruneParts(List.of(selected), _ -> 0, new QueryStatistics()));
  }

  int countChunks() {
    return tasks.stream().mapToInt(task -> task.chunks().length).sum();
  }

  /** Returns the {@code keys} and then the row count of each group in {@code chunkCount} chunks. */
  Batch countGroups(List<Expression> keys, int chunkCount) {
    ScanOutput.Groups groups = new ScanOutput.Groups(keys, List.of(AggregateCall.COUNT_ROWS));
    try (PartialMerger merger = new PartialMerger(groups, scanner.context().getMemory());
        ScanStream stream =
            scanner.storage().startScan(selectChunks(chunkCount), groups, scanner.context())) {
      for (ScanStream.Partial partial = stream.readPartial();
          partial != null;
          partial = stream.readPartial()) {
        merger.addPartial(partial.batch());
      }
      return Vectors.concatenateBatches(
          Stream.concat(keys.stream().map(Expression::type), Stream.of(DataType.BIGINT)).toList(),
          merger.buildFinalBatches(scanner.context()::checkCancellation));
    }
  }

  private List<ScanTask> selectChunks(int chunkCount) {
    int step = Math.max(1, countChunks() / chunkCount);
    List<ScanTask> selected = new ArrayList<>();
    int precedingCount = 0;
    for (ScanTask task : tasks) {
      int first = precedingCount;
      int[] chunks =
          IntStream.range(0, task.chunks().length)
              .filter(index -> (first + index) % step == step / 2)
              .map(index -> task.chunks()[index])
              .toArray();
      if (chunks.length > 0) {
        selected.add(task.selectChunks(chunks, 0));
      }
      precedingCount += task.chunks().length;
    }
    return selected;
  }
}
