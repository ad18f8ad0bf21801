package dev.skipline.engine.scan;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.Vectors;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * An expression over a {@link ChunkReader}'s current chunk. An expression of one column is
 * evaluated once per dictionary entry or time bucket when that is less work than once per row.
 */
final class ChunkExpression {
  /** The dictionary entries that a bulk read decodes in the time of one random access. */
  private static final int TEXT_RANDOM_ACCESS_COST = 8;

  private final Expression expression;
  private final ExpressionEvaluator evaluator;
  private final Map<Integer, ColumnReader> columns = new HashMap<>();
  private @Nullable CodedValues codedValues;
  private @Nullable TimeCoder timeCoder;
  private @Nullable Object lastDictionaryKey;
  private @Nullable CodedValues lastMapping;
  private int rowsUntilMapping;
  private boolean readsText;
  private int[] codes = {};

  ChunkExpression(Expression expression, ChunkReader reader) {
    this.expression = expression;
    evaluator = ExpressionEvaluator.compile(expression);
    Set<Expression.ColumnReference> references = Expressions.collectColumns(expression);
    for (Expression.ColumnReference column : references) {
      columns.put(column.column(), reader.getColumn(column));
      readsText |= !Vectors.hasSortKeys(column.type());
      if (references.size() == 1
          && reader.isPruningEnabled()
          && (column.type().kind() == TypeKind.TIMESTAMP
              || column.type().kind() == TypeKind.TIMESTAMPTZ)) {
        timeCoder = new TimeCoder(expression, column, reader.getColumn(column));
      }
    }
  }

  static List<ChunkExpression> compileAll(List<Expression> expressions, ChunkReader reader) {
    List<ChunkExpression> compiled = new ArrayList<>(expressions.size());
    for (Expression expression : expressions) {
      compiled.add(new ChunkExpression(expression, reader));
    }
    return compiled;
  }

  /** Returns the column, if the expression is nothing else. */
  @Nullable ColumnReader findPlainColumn() {
    return expression instanceof Expression.ColumnReference column
        ? columns.get(column.column())
        : null;
  }

  /**
   * Prepares to evaluate {@code rowCount} rows of the current chunk.
   *
   * @return the coded form of the values, if there is one
   */
  @Nullable CodedValues prepareChunk(int rowCount) {
    codedValues = null;
    if (columns.isEmpty()) {
      codedValues = new CodedValues.Uniform(readVector(RowBlock.ofRows(0)));
    } else if (columns.size() == 1) {
      CodedValues source = new CodedValues.Stored(columns.values().iterator().next());
      boolean isColumn = expression instanceof Expression.ColumnReference;
      if (!isColumn && timeCoder != null) {
        source = Objects.requireNonNullElse(timeCoder.findBuckets(rowCount), source);
      }
      if (source.getCodeCount() == 0) {
        return null;
      }
      // Numbers are decoded faster than they are looked up.
      if (!isColumn || !Vectors.hasSortKeys(expression.type())) {
        codedValues = findMapping(source, rowCount);
      }
      return isColumn && codedValues == null ? source : codedValues;
    }
    return codedValues;
  }

  /** Evaluates a dictionary once the rows of the chunks that share it are enough to repay that. */
  private @Nullable CodedValues findMapping(CodedValues source, int rowCount) {
    Object dictionaryKey = source.getDictionaryKey();
    if (!dictionaryKey.equals(lastDictionaryKey)) {
      lastDictionaryKey = dictionaryKey;
      lastMapping = null;
      rowsUntilMapping =
          readsText
              ? Math.ceilDiv(source.getCodeCount(), TEXT_RANDOM_ACCESS_COST)
              : source.getCodeCount();
    }
    if (rowsUntilMapping > 0) {
      rowsUntilMapping -= rowCount;
      lastMapping = rowsUntilMapping > 0 ? null : mapDictionary(source);
    }
    return lastMapping;
  }

  private @Nullable CodedValues mapDictionary(CodedValues source) {
    Vector dictionary = source.readDictionary();
    try {
      return new CodedValues.Mapped(
          source,
          evaluator.evaluate(_ -> dictionary, dictionary.size()),
          source.getDictionaryKey());
    } catch (SqlException _) {
      // The failing entry may belong to no selected row, so only row-wise evaluation may fail.
      return null;
    }
  }

  /** Returns the values of {@code block} in a vector that the caller may retain. */
  Vector readVector(RowBlock block) {
    return evaluateBlock(block, ColumnReader::readVector);
  }

  /** Returns the values of {@code block} in a vector that is valid until another block is read. */
  Vector readTransient(RowBlock block) {
    return evaluateBlock(block, ColumnReader::readTransient);
  }

  private Vector evaluateBlock(RowBlock block, BiFunction<ColumnReader, RowBlock, Vector> read) {
    if (codedValues != null) {
      codes = IntArrays.grow(codes, block.getCapacity(), 0);
      codedValues.readCodes(block, codes);
      return codedValues.decodeCodes(codes, block.getCount());
    }
    ColumnReader column = findPlainColumn();
    if (column != null) {
      return read.apply(column, block);
    }
    Map<Integer, Vector> vectors = new HashMap<>();
    return evaluator.evaluate(
        id -> vectors.computeIfAbsent(id, _ -> read.apply(requireNonNull(columns.get(id)), block)),
        block.getCount());
  }
}
