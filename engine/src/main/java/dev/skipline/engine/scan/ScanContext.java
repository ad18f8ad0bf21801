package dev.skipline.engine.scan;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.vector.VectorList;
import dev.skipline.storage.disk.DiskAccount;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** What all threads of one request share. Thread-safe. */
final class ScanContext {
  private static final long NODE_BYTES = 256;

  /** An entry of the hash table of a constant array, which all searches of that array share. */
  private static final long INDEX_ENTRY_BYTES = 64;

  /** An element of the vector that a subscript builds from a constant array, without its text. */
  private static final long VECTOR_ELEMENT_BYTES = 16;

  private static final long MIN_CHARGED_BYTES = 8 << 10;

  private final boolean pruning;
  private final MemoryBudget memory;
  private final DiskAccount disk;
  private final Cancellation cancellation = new Cancellation();
  private final Map<Expression, ExpressionEvaluator> evaluators = new ConcurrentHashMap<>();

  private final Set<List<?>> indexedArrays =
      Collections.synchronizedSet(Collections.newSetFromMap(new IdentityHashMap<>(0)));

  ScanContext(boolean pruning, MemoryBudget memory, DiskAccount disk) {
    this.disk = disk;
    this.pruning = pruning;
    this.memory = memory;
  }

  boolean isPruningEnabled() {
    return pruning;
  }

  MemoryBudget getMemory() {
    return memory;
  }

  DiskAccount getDisk() {
    return disk;
  }

  Cancellation getCancellation() {
    return cancellation;
  }

  /**
   * Runs {@code work} with this request's {@link Cancellation}, {@link TaskMemory} and {@link
   * DiskAccount}.
   */
  <T> T callBound(Supplier<T> work) {
    return cancellation.callBound(() -> TaskMemory.callBound(memory, () -> disk.callBound(work)));
  }

  /**
   * Compiles and charges each call once, so that workers and result groups share its join tables.
   */
  ExpressionEvaluator getEvaluator(Expression expression) {
    if (expression instanceof Expression.ColumnReference) {
      return ExpressionEvaluator.compile(expression);
    }
    return evaluators.computeIfAbsent(
        expression,
        _ -> {
          long byteCount = estimateCompiledBytes(expression);
          if (byteCount >= MIN_CHARGED_BYTES) {
            memory.reserveBytes(byteCount);
          }
          return ExpressionEvaluator.compile(expression);
        });
  }

  private long estimateCompiledBytes(Expression expression) {
    long byteCount = NODE_BYTES;
    if (expression instanceof Expression.Call call) {
      for (Expression argument : call.arguments()) {
        byteCount +=
            switch (argument) {
              // It charges the indexes that are built on it.
              case Expression.Constant(VectorList _, _) -> 0;
              case Expression.Constant(List<?> elements, _) -> estimateArrayBytes(call, elements);
              // An item of an IN list is not compiled. It is an entry of a set, or two bounds of a
              // domain.
              case Expression.Constant(var value, _) when call.function().equals("in") ->
                  INDEX_ENTRY_BYTES + (value instanceof String text ? 2L * text.length() : 0);
              default -> estimateCompiledBytes(argument);
            };
      }
    }
    return byteCount;
  }

  private long estimateArrayBytes(Expression.Call call, List<?> elements) {
    if (!call.function().equals("subscript")) {
      return indexedArrays.add(elements) ? INDEX_ENTRY_BYTES * elements.size() : 0;
    }
    long byteCount = VECTOR_ELEMENT_BYTES * elements.size();
    for (Object element : elements) {
      byteCount += element instanceof String text ? text.length() : 0;
    }
    return byteCount;
  }
}
