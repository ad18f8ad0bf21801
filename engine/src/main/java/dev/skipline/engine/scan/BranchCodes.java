package dev.skipline.engine.scan;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.FilterTranslator;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.storage.encoding.BitmapKernels;
import dev.skipline.storage.encoding.ColumnChunk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A CASE of constants, or a predicate, whose conditions are all domains of columns. The code of a
 * row is the index of its first true condition. Filters find it from synopses and encoded data, so
 * no value is decoded. This object follows its reader from chunk to chunk.
 */
final class BranchCodes implements CodedValues {
  private static final int MAX_CONDITION_COUNT = 16;

  private final ChunkReader reader;
  private final List<ChunkFilter> conditions;
  private final Vector results;
  private final List<CodedValues> uniformResults = new ArrayList<>();

  /**
   * For each condition, the rows of {@link #evaluatedPages} that match neither it nor an earlier.
   */
  private final List<RowSelection> unmatchedRows = new ArrayList<>();

  private final RowSelection matches = new RowSelection();
  private final long[] blockBits = new long[ColumnChunk.MAX_ROWS / Long.SIZE + 1];
  private final ScanWorkerMemory.Charge charge;
  private long evaluatedPages;

  private BranchCodes(List<Filter> filters, Vector results, ChunkReader reader) {
    this.reader = reader;
    this.results = results;
    charge = reader.getMemory().createCharge();
    conditions = filters.stream().map(filter -> new ChunkFilter(filter, reader)).toList();
    filters.forEach(_ -> unmatchedRows.add(new RowSelection()));
    for (int code = 0; code < results.size(); code++) {
      uniformResults.add(new Uniform(results.selectRows(new int[] {code}, 1)));
    }
  }

  /** Whether {@code expression} is a call that {@link #create} may accept. */
  static boolean isCandidate(Expression expression) {
    return expression instanceof Call call
        && (call.type().equals(DataType.BOOLEAN) || isConstantCase(call));
  }

  private static boolean isConstantCase(Call call) {
    List<Expression> arguments = call.arguments();
    boolean isConstant =
        call.function().equals("case") && arguments.size() / 2 <= MAX_CONDITION_COUNT;
    for (int index = 1; isConstant && index <= arguments.size(); index += 2) {
      isConstant =
          arguments.get(Math.min(index, arguments.size() - 1)) instanceof Constant result
              && result.type().equals(call.type());
    }
    return isConstant;
  }

  /** Returns null if {@code expression} has another form. */
  static @Nullable BranchCodes create(Expression expression, ChunkReader reader) {
    if (!isCandidate(expression)) {
      return null;
    }
    Call call = (Call) expression;
    List<Expression> predicates = new ArrayList<>();
    List<@Nullable Object> values = new ArrayList<>();
    if (isConstantCase(call)) {
      for (int index = 0; index + 1 < call.arguments().size(); index += 2) {
        predicates.add(call.arguments().get(index));
        values.add(((Constant) call.arguments().get(index + 1)).value());
      }
      values.add(((Constant) call.arguments().getLast()).value());
    } else {
      predicates.addAll(List.of(call, new Call("not", List.of(call), DataType.BOOLEAN)));
      values.addAll(Arrays.asList(1L, 0L, null));
    }
    List<Filter> filters = predicates.stream().map(FilterTranslator::translate).toList();
    return filters.stream().allMatch(BranchCodes::hasOnlyDomains)
        ? new BranchCodes(filters, VectorBuilder.buildVector(call.type(), values), reader)
        : null;
  }

  /** Such a filter cannot fail, so it may be evaluated on rows that the scan has not selected. */
  private static boolean hasOnlyDomains(Filter filter) {
    return switch (filter) {
      case Filter.InDomain _ -> true;
      case Filter.Residual _ -> false;
      case Filter.And and -> and.operands().stream().allMatch(BranchCodes::hasOnlyDomains);
      case Filter.Or or -> or.operands().stream().allMatch(BranchCodes::hasOnlyDomains);
    };
  }

  /** Returns the values of the current chunk: one value if its synopses decide every condition. */
  CodedValues prepareChunk() {
    evaluatedPages = 0;
    charge.declareBytes((conditions.size() + 1L) * ColumnChunk.MAX_ROWS / Byte.SIZE);
    int code = findCommonCode(ColumnChunk.getAllPages(reader.getRowCount()));
    return code < 0 ? new Mapped(this, results, this) : uniformResults.get(code);
  }

  @Override
  public int findCommonCode(long pages) {
    for (int code = 0; code < conditions.size(); code++) {
      if (conditions.get(code).prunePages(pages) != 0) {
        return conditions.get(code).findFullPages(pages) == pages ? code : -1;
      }
    }
    return conditions.size();
  }

  @Override
  public void readCodes(RowBlock block, int[] codes) {
    if ((block.getPages() & ~evaluatedPages) != 0) {
      evaluateConditions(block.getPages() | reader.getSelectedPages());
    }
    int count = block.getCount();
    Arrays.fill(codes, 0, count, 0);
    for (RowSelection unmatched : unmatchedRows) {
      if ((unmatched.getPages() & block.getPages()) != 0) {
        block.extractBits(unmatched, blockBits);
        BitmapKernels.addBits(blockBits, count, codes);
      }
    }
  }

  private void evaluateConditions(long pages) {
    evaluatedPages = pages;
    for (int index = 0; index < conditions.size(); index++) {
      RowSelection unmatched = unmatchedRows.get(index);
      if (index == 0) {
        unmatched.selectPages(pages, reader.getRowCount());
      } else {
        unmatched.copyFrom(unmatchedRows.get(index - 1));
      }
      matches.copyPages(unmatched, conditions.get(index).prunePages(unmatched.getPages()));
      conditions.get(index).retainMatches(matches);
      unmatched.removeAll(matches);
    }
  }

  @Override
  public Object getDictionaryKey() {
    return this;
  }

  @Override
  public int getCodeCount() {
    return results.size();
  }

  @Override
  public Vector decodeCodes(int[] codes, int count) {
    return results.selectRows(codes, count);
  }
}
