package dev.skipline.engine.operator;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.plan.BrokerFunction;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.spill.RowBuffer;
import dev.skipline.engine.spill.SpillSpace;
import dev.skipline.engine.spill.SpilledPartitions;
import dev.skipline.engine.vector.Vectors;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * What the operators of one plan share. The thread that reads them must have the task's {@link
 * Cancellation} and {@link TaskMemory} bound.
 *
 * @param functions the statement's broker functions by call name; empty on a storage node
 */
public record OperatorContext(
    MemoryBudget memory,
    Cancellation cancellation,
    SpillSpace spillSpace,
    Map<String, BrokerFunction> functions) {
  public OperatorContext withMemory(MemoryBudget budget) {
    return new OperatorContext(budget, cancellation, spillSpace, functions);
  }

  boolean shouldSpill(long heldBytes) {
    return spillSpace.shouldSpill(heldBytes, memory);
  }

  RowBuffer createBuffer(Plan plan) {
    return new RowBuffer(Vectors.getTypes(plan.outputs()), memory);
  }

  /** Adds batches until {@code input} ends, which gives true, or {@code buffer} must be spilled. */
  boolean fillBuffer(RowBuffer buffer, BatchCursor input) {
    while (!shouldSpill(buffer.getByteCount())) {
      Batch batch = input.readBatch();
      if (batch == null) {
        return true;
      }
      buffer.addBatch(batch);
    }
    return false;
  }

  SpilledPartitions createPartitions(
      List<DataType> types, UnaryOperator<Batch> keySelector, int depth) {
    return new SpilledPartitions(types, keySelector, depth, spillSpace, memory);
  }
}
