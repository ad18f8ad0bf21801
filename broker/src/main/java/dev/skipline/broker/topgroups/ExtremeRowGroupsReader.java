package dev.skipline.broker.topgroups;

import dev.skipline.broker.read.GroupQuery;
import dev.skipline.broker.read.PartScanner;
import dev.skipline.broker.read.RowCursor;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.group.GroupTable;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.RowComparator;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.planner.access.PartRead;
import dev.skipline.planner.database.QueryStatistics;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first of very many groups by an aggregate that lies between a group's least and
 * greatest value, such as {@code max}, {@code avg} or a percentile. One scan finds the first rows
 * by that value, and a second aggregates only their keys. No other group can precede the last of
 * those rows, so the answer is exact if enough groups do.
 *
 * @param restrictedReader returns the query's final batches over the rows that pass one more
 *     predicate
 */
public record ExtremeRowGroupsReader(
    PartScanner scanner,
    TopGroupsHistory history,
    List<PartRead> reads,
    Expression predicate,
    GroupQuery query,
    Function<Expression, List<Batch>> restrictedReader) {
  private static final long MIN_ROWS = 1 << 16;
  private static final int MAX_LIMIT = 1000;
  private static final int ROWS_PER_RESULT = 64;
  private static final int MIN_CANDIDATE_ROWS = 1024;

  /** Such a sample implies about 40,000 groups. Fewer are cheap to build, and can be cached. */
  private static final int SAMPLE_ROWS = 8192;

  private static final int MIN_SAMPLE_GROUPS = SAMPLE_ROWS * 9 / 10;

  /** Exceeds the relative rounding error of a floating-point average. */
  private static final double ROUNDING_MARGIN = 1e-9;

  /** Returns final batches that include the query's groups, unless all must be merged. */
  public Optional<List<Batch>> readGroups() {
    AggregateCall call = findLeadingCall();
    if (call == null || PartRead.sumRows(reads) < MIN_ROWS) {
      return Optional.empty();
    }
    List<Object> shape =
        List.of(
            scanner.table().schema().id(),
            query.groups().keys().hashCode(),
            call.hashCode(),
            query.selection().order(),
            query.selection().conjuncts().size(),
            Expressions.collectColumns(predicate));
    if (history.unsuitableExtremeShapes.getIfPresent(shape) != null) {
      return Optional.empty();
    }
    try (MemoryReservation memory = new MemoryReservation(scanner.context().getMemory())) {
      Optional<List<Batch>> groups =
          hasManyGroups(scanner, reads, query.groups().keys())
              ? readCandidateGroups(call, memory)
              : Optional.empty();
      if (groups.isEmpty()) {
        history.unsuitableExtremeShapes.put(shape, true);
      } else {
        scanner.context().getStatistics().addCount(QueryStatistics.Counter.BOUNDED_TOP_GROUPS, 1);
      }
      return groups;
    }
  }

  /** Returns the aggregate that is the first sort key, or null if this plan does not apply. */
  private @Nullable AggregateCall findLeadingCall() {
    List<Expression> keys = query.groups().keys();
    List<SortKey> order = query.selection().order();
    if (keys.isEmpty()
        || !keys.stream().allMatch(Expression.ColumnReference.class::isInstance)
        || order.isEmpty()
        || order.getFirst().column() < keys.size()
        || query.selection().limit() < 1
        || query.selection().limit() > MAX_LIMIT) {
      return null;
    }
    AggregateCall call = query.groups().aggregates().get(order.getFirst().column() - keys.size());
    boolean isBounded =
        switch (call.function()) {
          case MIN, MAX, MODE -> true;
          case AVG -> call.type().kind().isNumeric();
          // A NULL fraction gives NULL, whatever the values.
          case PERCENTILE_CONT, PERCENTILE_DISC ->
              call.arguments().get(1) instanceof Expression.Constant(Double _, _);
          default -> false;
        };
    return isBounded
            && call.type().kind() != TypeKind.ARRAY
            && call.filter().equals(Expression.TRUE)
        ? call
        : null;
  }

  /**
   * Whether the {@code keys} of a sample of {@code reads} imply too many groups to build cheaply.
   */
  static boolean hasManyGroups(PartScanner scanner, List<PartRead> reads, List<Expression> keys) {
    try (MemoryReservation memory = new MemoryReservation(scanner.context().getMemory());
        GroupTable groups = new GroupTable(Vectors.getTypes(keys), scanner.context().getMemory())) {
      Batch sample =
          readRows(scanner, reads, new ScanOutput.Rows(keys, List.of(), SAMPLE_ROWS), memory);
      groups.addKeys(sample, new int[sample.rowCount()]);
      return groups.getGroupCount() >= MIN_SAMPLE_GROUPS;
    }
  }

  private static Batch readRows(
      PartScanner scanner, List<PartRead> reads, ScanOutput.Rows output, MemoryReservation memory) {
    List<Batch> batches = new ArrayList<>();
    try (BatchCursor cursor = RowCursor.open(scanner, reads, output)) {
      for (Batch batch = cursor.readBatch(); batch != null; batch = cursor.readBatch()) {
        memory.addBytes(2 * batch.estimateBytes());
        batches.add(batch);
      }
    }
    return Vectors.concatenateBatches(Vectors.getTypes(output.columns()), batches);
  }

  private Optional<List<Batch>> readCandidateGroups(AggregateCall call, MemoryReservation memory) {
    List<Expression> keys = query.groups().keys();
    List<SortKey> order = query.selection().order();
    boolean isRounded =
        call.function() == AggregateFunction.AVG
            || call.function() == AggregateFunction.PERCENTILE_CONT;
    // The rows have the keys and then the value. Keys that follow in the order break their ties.
    List<Expression> columns = new ArrayList<>(keys);
    columns.add(call.arguments().getFirst());
    SortKey leadingKey = order.getFirst();
    List<SortKey> rowOrder = new ArrayList<>();
    rowOrder.add(new SortKey(keys.size(), leadingKey.descending(), leadingKey.nullsFirst()));
    order.stream()
        .skip(1)
        .takeWhile(key -> !isRounded && key.column() < keys.size())
        .forEach(rowOrder::add);
    int rowLimit =
        Math.clamp(
            ROWS_PER_RESULT * query.selection().limit(),
            MIN_CANDIDATE_ROWS,
            KeyRestrictions.MAX_VALUES);
    Batch rows = readRows(scanner, reads, new ScanOutput.Rows(columns, rowOrder, rowLimit), memory);
    if (rows.rowCount() < rowLimit) {
      return Optional.empty();
    }

    Batch lastRow = rows.selectRows(new int[] {rowLimit - 1}, 1);
    Vector bound = lastRow.getColumn(keys.size());
    if (isRounded) {
      bound = convertBound(call, bound, leadingKey.descending(), memory);
      if (bound == null) {
        return Optional.empty();
      }
    }
    List<Batch> groups =
        restrictedReader.apply(
            Expressions.combineConjuncts(KeyRestrictions.createConjuncts(keys, List.of(rows))));

    // A group that ties with the last row may stand for any other that does.
    boolean acceptsTies = !isRounded && rowOrder.size() == order.size();
    long precedingCount = 0;
    for (Batch batch : groups) {
      Vector results = batch.getColumn(leadingKey.column());
      for (int row = 0; row < batch.rowCount(); row++) {
        int comparison = RowComparator.compareValues(results, row, bound, 0, leadingKey);
        for (int i = 1; comparison == 0 && i < rowOrder.size(); i++) {
          SortKey key = rowOrder.get(i);
          comparison =
              RowComparator.compareValues(
                  batch.getColumn(key.column()), row, lastRow.getColumn(key.column()), 0, key);
        }
        precedingCount += comparison < 0 || (comparison == 0 && acceptsTies) ? 1 : 0;
      }
    }
    return precedingCount >= query.selection().limit() ? Optional.of(groups) : Optional.empty();
  }

  /**
   * Returns a result of {@code call}, an average or an interpolation, that no group precedes unless
   * one of its values precedes {@code lastValue}; null if there is no such bound.
   */
  private @Nullable Vector convertBound(
      AggregateCall call, Vector lastValue, boolean descending, MemoryReservation memory) {
    if (lastValue.isNull(0)) {
      return null;
    }
    Expression argument = call.arguments().getFirst();
    Expression conversion =
        new ExpressionFactory(ZoneOffset.UTC, 0)
            .createCast(new Expression.ColumnReference(0, argument.type()), call.type());
    Vector bound = ExpressionEvaluator.evaluate(conversion, _ -> lastValue, 1);
    if (!(bound instanceof DoubleVector doubles)) {
      return bound;
    }
    double value = doubles.values()[0];
    if (!Double.isFinite(value)) {
      return null;
    }
    if (call.function() == AggregateFunction.AVG) {
      double margin = Math.abs(value) * ROUNDING_MARGIN;
      return new DoubleVector(1, new double[] {descending ? value + margin : value - margin}, null);
    }
    // An interpolation lies between its two values only if their difference is finite. One from
    // Infinity gives Infinity or NaN, which are last in ascending order.
    double farthestValue = descending ? findLowerBound(argument, memory) : Double.MAX_VALUE;
    return Double.isFinite(value - farthestValue) ? bound : null;
  }

  /** Returns a lower bound on {@code argument}, which is not NULL in every row. */
  private double findLowerBound(Expression argument, MemoryReservation memory) {
    DataType sourceType =
        argument instanceof Expression.Call cast && cast.function().equals("cast")
            ? cast.arguments().getFirst().type()
            : argument.type();
    if (sourceType.kind().isNumeric() && !sourceType.kind().isFloatingPoint()) {
      return -Double.MAX_VALUE;
    }
    ScanOutput.Rows leastRow =
        new ScanOutput.Rows(List.of(argument), List.of(new SortKey(0, false, false)), 1);
    return ((DoubleVector) readRows(scanner, reads, leastRow, memory).getColumn(0)).values()[0];
  }
}
