package dev.skipline.engine.scan;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.filter.BucketWidthFinder;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.vector.Vector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds time buckets for an expression of a timestamp column and of operands with few values, such
 * as a local time in a joined time zone. It is constant within them for each of those values.
 */
final class TimeOperands {
  private static final int MAX_COMBINATIONS = 64;
  private static final int MAX_FINDER_COUNT = 4 * MAX_COMBINATIONS;

  private final Expression expression;
  private final ColumnReference time;
  private final ChunkReader reader;

  /** The indexes, among all operands, of those that do not read {@link #time}. */
  private final IntList indexes;

  private final List<Expression> operands = new ArrayList<>();
  private final List<ChunkExpression> compiledOperands = new ArrayList<>();
  private final Map<List<Constant>, BucketWidthFinder> finders = new HashMap<>();

  private TimeOperands(
      Expression expression,
      ColumnReference time,
      List<ChunkExpression> allOperands,
      IntList indexes,
      ChunkReader reader) {
    this.expression = expression;
    this.time = time;
    this.indexes = indexes;
    this.reader = reader;
    indexes.forEach(index -> compiledOperands.add(allOperands.get(index)));
    compiledOperands.forEach(operand -> operands.add(operand.getExpression()));
    compiledOperands.add(new ChunkExpression(time, reader));
  }

  /** Returns null unless one timestamp column is read, by operands that read nothing else. */
  static @Nullable TimeOperands create(
      Expression expression, List<ChunkExpression> operands, ChunkReader reader) {
    List<ColumnReference> times =
        Expressions.collectColumns(expression).stream()
            .filter(ChunkExpression::isTimestamp)
            .toList();
    IntList indexes = new IntArrayList();
    for (int index = 0; times.size() == 1 && index < operands.size(); index++) {
      Set<ColumnReference> columns =
          Expressions.collectColumns(operands.get(index).getExpression());
      if (!columns.contains(times.getFirst())) {
        indexes.add(index);
      } else if (columns.size() > 1) {
        return null;
      }
    }
    return indexes.isEmpty()
        ? null
        : new TimeOperands(expression, times.getFirst(), operands, indexes, reader);
  }

  /** Returns the operands that do not read the timestamp column, and then that column. */
  List<ChunkExpression> getOperands() {
    return compiledOperands;
  }

  /**
   * Returns the codes of {@link #getOperands} in the current chunk, with null for one that has
   * none.
   *
   * @param operandCodes those of the operands from which this object was created
   */
  List<@Nullable CodedValues> prepareChunk(List<@Nullable CodedValues> operandCodes, int rowCount) {
    List<@Nullable CodedValues> codes = new ArrayList<>();
    indexes.forEach(index -> codes.add(operandCodes.get(index)));
    double combinationCount = ChunkExpression.countCombinations(codes);
    CodedValues buckets = null;
    if (combinationCount <= MAX_COMBINATIONS) {
      CombinedCodes values =
          new CombinedCodes(
              codes.stream().map(Objects::requireNonNull).toList(), (int) combinationCount, this);
      buckets =
          new TimeCoder((min, max) -> findWidth(values, min, max), reader.getColumn(time))
              .findBuckets(rowCount);
    }
    codes.add(buckets);
    return codes;
  }

  /** Like {@link BucketWidthFinder#findWidth}, for all {@code values} of the operands. */
  private long findWidth(CombinedCodes values, long min, long max) {
    List<Vector> dictionaries = new ArrayList<>();
    for (int index = 0; index < operands.size(); index++) {
      dictionaries.add(values.readInputDictionary(index));
    }
    long width = Long.MAX_VALUE;
    for (int code = 0; code < values.getCodeCount() && width > 0; code++) {
      List<Constant> constants = new ArrayList<>();
      for (int index = 0; index < operands.size(); index++) {
        constants.add(
            new Constant(dictionaries.get(index).getValue(code), operands.get(index).type()));
      }
      BucketWidthFinder finder = findFinder(constants);
      // Each width divides the wider ones.
      width = finder == null ? 0 : Math.min(width, findValidWidth(finder, min, max));
    }
    return width;
  }

  private @Nullable BucketWidthFinder findFinder(List<Constant> constants) {
    return finders.size() < MAX_FINDER_COUNT
        ? finders.computeIfAbsent(
            constants, _ -> new BucketWidthFinder(substituteOperands(expression, constants), time))
        : finders.get(constants);
  }

  private static long findValidWidth(BucketWidthFinder finder, long min, long max) {
    try {
      return finder.findWidth(min, max);
    } catch (SqlException _) {
      Cancellation.checkCurrent();
      // An unknown time zone or unit fails the query only if a selected row has it.
      return 0;
    }
  }

  private Expression substituteOperands(Expression node, List<Constant> constants) {
    int index = operands.indexOf(node);
    if (index >= 0 || !(node instanceof Call call)) {
      return index >= 0 ? constants.get(index) : node;
    }
    List<Expression> arguments =
        call.arguments().stream().map(argument -> substituteOperands(argument, constants)).toList();
    return call.function().equals("timezone")
            && arguments.getFirst() instanceof Constant zone
            && zone.value() == null
        ? new Constant(null, call.type())
        : Expressions.foldCall(new Call(call.function(), arguments, call.type()));
  }
}
