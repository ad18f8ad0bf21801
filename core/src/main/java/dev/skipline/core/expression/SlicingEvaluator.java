package dev.skipline.core.expression;

import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.BatchLimits;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;

/** The root of a compiled call. It runs on as many rows at a time as {@link BatchLimits} allows. */
final class SlicingEvaluator implements ExpressionEvaluator {
  private static final int MAX_SLICE_ROWS = 1 << 16;

  /** Lets the result of a whole window input exceed the limit on one batch. */
  private static final long MAX_MEAN_VALUE_BYTES = 1 << 10;

  private final ExpressionEvaluator kernel;
  private final DataType type;
  private volatile int sliceRows = MAX_SLICE_ROWS;

  SlicingEvaluator(ExpressionEvaluator kernel, DataType type) {
    this.kernel = kernel;
    this.type = type;
  }

  @Override
  public Vector evaluate(IntFunction<Vector> columns, int rowCount) {
    TaskMemory memory = TaskMemory.getCurrent();
    long mark = memory.getUsedBytes();
    try {
      int maxRows = sliceRows;
      if (maxRows < MAX_SLICE_ROWS) {
        sliceRows = maxRows + maxRows / 8 + 1;
      }
      if (rowCount <= maxRows) {
        try {
          return evaluateSlice(columns, rowCount);
        } catch (BatchLimits.TooLargeException failure) {
          maxRows = reduceSlice(rowCount, failure);
          memory.setUsedBytes(mark);
        }
      }
      return evaluateSlices(columns, rowCount, maxRows, memory);
    } finally {
      memory.setUsedBytes(mark);
    }
  }

  private Vector evaluateSlices(
      IntFunction<Vector> columns, int rowCount, int maxRows, TaskMemory memory) {
    long mark = memory.getUsedBytes();
    long resultBytes = 0;
    VectorBuilder result = new VectorBuilder(type, rowCount);
    while (result.size() < rowCount) {
      int firstRow = result.size();
      int count = Math.min(maxRows, rowCount - firstRow);
      Map<Integer, Vector> slices = new HashMap<>();
      Vector values;
      try {
        values =
            evaluateSlice(
                id -> slices.computeIfAbsent(id, _ -> columns.apply(id).sliceRows(firstRow, count)),
                count);
      } catch (BatchLimits.TooLargeException failure) {
        maxRows = reduceSlice(count, failure);
        memory.setUsedBytes(mark + resultBytes);
        continue;
      }
      resultBytes += values.estimateCopyBytes(0, count);
      if (resultBytes > Math.max(BatchLimits.MAX_VALUE_BYTES, MAX_MEAN_VALUE_BYTES * rowCount)) {
        throw new BatchLimits.TooLargeException();
      }
      memory.setUsedBytes(mark + BatchLimits.GROWTH_FACTOR * resultBytes);
      result.appendVector(values);
    }
    return result.build();
  }

  private Vector evaluateSlice(IntFunction<Vector> columns, int rowCount) {
    return rowCount == 1
        ? BatchLimits.callForSingleRow(() -> kernel.evaluate(columns, 1))
        : kernel.evaluate(columns, rowCount);
  }

  private int reduceSlice(int rowCount, BatchLimits.TooLargeException failure) {
    if (rowCount <= 1) {
      throw failure;
    }
    int reduced = Math.ceilDiv(rowCount, 4);
    sliceRows = reduced;
    return reduced;
  }
}
