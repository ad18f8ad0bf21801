package dev.skipline.broker.stage;

import dev.skipline.broker.dispatch.RemoteResult;
import dev.skipline.broker.dispatch.StageOutput;
import dev.skipline.broker.routing.Router;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.exchange.GroupMerge;
import dev.skipline.engine.exchange.OutputSpace;
import dev.skipline.engine.exchange.PageRange;
import dev.skipline.engine.exchange.TaskOutput;
import dev.skipline.engine.operator.OperatorContext;
import dev.skipline.engine.partition.PackedRows;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.fragment.ExchangePolicy;
import dev.skipline.worker.read.ExchangeProtocol;
import dev.skipline.worker.read.InputReader;
import dev.skipline.worker.read.ReadProtocol;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the stages below one gather share.
 *
 * @param operators for the fragments that run on the broker
 * @param outputSpace for the outputs that the broker holds
 */
record StageContext(
    Router router,
    QueryContext query,
    ExchangePolicy policy,
    OperatorContext operators,
    OutputSpace outputSpace,
    StagePermit permit) {
  /** The broker's outputs spill once they take this share of the statement's memory. */
  private static final int OUTPUT_MEMORY_DIVISOR = 4;

  static StageContext create(
      Router router, QueryContext query, ExchangePolicy policy, OperatorContext operators) {
    return new StageContext(
        router,
        query,
        policy,
        operators,
        new OutputSpace(
            operators.spillSpace(), query.getMemory().getLimitBytes() / OUTPUT_MEMORY_DIVISOR),
        new StagePermit(router, query));
  }

  /** Returns the limits for each of {@code taskCount} tasks. */
  ExchangeProtocol.TaskLimits createLimits(int taskCount) {
    return new ExchangeProtocol.TaskLimits(
        Math.min(ReadProtocol.MAX_INLINE_BYTES, policy.maxInlineBytes() / Math.max(1, taskCount)),
        policy.maxOutputMemoryBytes(),
        policy.maxPageBytes());
  }

  /** Returns an output on the broker with what {@code writer} adds to it. */
  StageOutput.OnBroker writeOutput(Consumer<TaskOutput> writer) {
    TaskOutput output = new TaskOutput(outputSpace, query.getMemory(), Long.MAX_VALUE);
    try {
      writer.accept(output);
      output.seal();
      return new StageOutput.OnBroker(output);
    } catch (RuntimeException | Error failure) {
      output.close();
      throw failure;
    }
  }

  /**
   * Returns the part of {@code outputs} in {@code range}, as task number {@code taskIndex} reads
   * it.
   */
  static ExchangeProtocol.TaskInput createInput(
      List<StageOutput> outputs, PageRange range, @Nullable GroupMerge merge, int taskIndex) {
    List<ExchangeProtocol.Source> sources = new ArrayList<>();
    List<Batch> brokerCells = new ArrayList<>();
    for (int index = 0; index < outputs.size(); index++) {
      switch (outputs.get(index)) {
        case RemoteResult result -> {
          // The sizes that an output reports are never those of buckets by value.
          if ((merge != null && merge.valueBucketCount() > 0) || result.mayHaveRows(range)) {
            sources.add(result.toSource(range.rotateSlice(index)));
          }
        }
        case StageOutput.OnBroker(TaskOutput rows) -> {
          List<PackedRows> cells = rows.readPage(range.rotateSlice(index), Long.MAX_VALUE).cells();
          if (!cells.isEmpty()) {
            brokerCells.add(PackedRows.concatenateCells(cells));
          }
        }
      }
    }
    // Each task starts at another source, so that all sources send at once.
    Collections.rotate(sources, HashCommon.mix(taskIndex));
    return new ExchangeProtocol.TaskInput(sources, brokerCells, merge);
  }

  InputReader openReader(ExchangeProtocol.TaskInput input) {
    return InputReader.openOnBroker(
        router.getClient(),
        input,
        policy.maxPageBytes(),
        query.getCancellation(),
        query.getMemory());
  }
}
