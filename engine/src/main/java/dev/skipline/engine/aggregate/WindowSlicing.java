package dev.skipline.engine.aggregate;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.WindowCall;
import dev.skipline.engine.sort.WindowSort;
import java.util.List;

/** Decides which windows can be evaluated on slices of a sorted partition. */
public final class WindowSlicing {
  /** The most neighboring rows that a slice may need on either side. */
  private static final int MAX_MARGIN_ROWS = 1 << 20;

  /** Each task's request holds up to four times as many rows. */
  private static final int MAX_EXCHANGED_MARGIN_ROWS = 1024;

  private WindowSlicing() {}

  /** Returns the most rows from the current one that any of {@code windows} reads. */
  public static long findMargin(List<Plan.Window> windows) {
    return windows.stream().mapToLong(window -> findMargin(window.call())).max().orElseThrow();
  }

  /** Whether slices can compute all {@code windows}. They evaluate arguments more than once. */
  public static boolean supportsWindows(List<Plan.Window> windows) {
    return windows.stream()
        .map(Plan.Window::call)
        .allMatch(call ->
            findMargin(call) <= MAX_MARGIN_ROWS
                && call.listExpressions().stream().noneMatch(BrokerExpressions::isVolatile));
  }

  /**
   * Returns how many rows from the current one the function reads, or the greatest long if
   * unbounded.
   */
  private static long findMargin(WindowCall call) {
    return switch (call.kind()) {
      case ROW_NUMBER, RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> 0;
      case NTILE -> call.arguments().getFirst() instanceof Constant ? 0 : Long.MAX_VALUE;
      case LAG, LEAD ->
          call.arguments().get(1) instanceof Constant(Long offset, _)
              ? Math.abs(offset)
              : Long.MAX_VALUE;
      case AGGREGATE, FIRST_VALUE, LAST_VALUE, NTH_VALUE -> {
        if (readsPartitionEdge(call)) {
          WindowCall.Bound other =
              call.kind() == WindowCall.Kind.FIRST_VALUE ? call.end() : call.start();
          yield isWholePartition(call) ? 0 : findMargin(call, other);
        }
        // A prefix state stands in for earlier rows only in an aggregate.
        boolean needsStart =
            call.kind() != WindowCall.Kind.AGGREGATE && call.kind() != WindowCall.Kind.LAST_VALUE;
        yield isWholePartition(call)
            ? (call.kind() == WindowCall.Kind.AGGREGATE ? 0 : Long.MAX_VALUE)
            : Math.max(
                call.start().kind() == WindowCall.BoundKind.UNBOUNDED_PRECEDING && !needsStart
                    ? 0
                    : findMargin(call, call.start()),
                findMargin(call, call.end()));
      }
    };
  }

  private static long findMargin(WindowCall call, WindowCall.Bound bound) {
    return switch (bound.kind()) {
      case UNBOUNDED_PRECEDING, UNBOUNDED_FOLLOWING -> Long.MAX_VALUE;
      case CURRENT_ROW -> 0;
      case PRECEDING, FOLLOWING ->
          call.unit() == WindowCall.FrameUnit.ROWS ? Math.abs(bound.offset()) : Long.MAX_VALUE;
    };
  }

  public static boolean isWholePartition(WindowCall call) {
    return call.start().kind() == WindowCall.BoundKind.UNBOUNDED_PRECEDING
        && (call.end().kind() == WindowCall.BoundKind.UNBOUNDED_FOLLOWING
            || (call.end().kind() == WindowCall.BoundKind.CURRENT_ROW
                && call.unit() != WindowCall.FrameUnit.ROWS
                && call.order().isEmpty()));
  }

  /** Whether {@code call} reads only its partition's first or last row, if its frame has a row. */
  public static boolean readsPartitionEdge(WindowCall call) {
    return call.kind() == WindowCall.Kind.FIRST_VALUE
        ? call.start().kind() == WindowCall.BoundKind.UNBOUNDED_PRECEDING
        : call.kind() == WindowCall.Kind.LAST_VALUE
            && (call.end().kind() == WindowCall.BoundKind.UNBOUNDED_FOLLOWING
                || isWholePartition(call));
  }

  public static boolean readsPeers(WindowCall call) {
    return switch (call.kind()) {
      case RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> true;
      case ROW_NUMBER, NTILE, LAG, LEAD -> false;
      case AGGREGATE, FIRST_VALUE, LAST_VALUE, NTH_VALUE ->
          call.unit() != WindowCall.FrameUnit.ROWS
              && !isWholePartition(call)
              && !readsPartitionEdge(call);
    };
  }

  /** Whether {@code window} is an aggregate whose frames begin with the partition. */
  public static boolean isPrefixAggregate(Plan.Window window) {
    return window.call().aggregate() != null
        && window.call().start().kind() == WindowCall.BoundKind.UNBOUNDED_PRECEDING;
  }

  /** Whether the windows of {@code sort} can be evaluated in slices by separate tasks. */
  public static boolean supportsSort(WindowSort sort) {
    return supportsWindows(sort.windows())
        && sort.windows().stream().noneMatch(window -> readsPartitionEdge(window.call()))
        && findMargin(sort.windows()) <= MAX_EXCHANGED_MARGIN_ROWS
        && sort.windows().stream()
            .filter(WindowSlicing::isPrefixAggregate)
            .allMatch(
                window -> AggregateStates.isCompact(requireNonNull(window.call().aggregate())));
  }

  /** Whether a slice may end within a peer group. */
  public static boolean canDividePeers(WindowSort sort) {
    return sort.windows().stream().map(Plan.Window::call).noneMatch(WindowSlicing::readsPeers);
  }
}
