package dev.skipline.engine.scan;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.filter.BucketWidthFinder;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.Vectors;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An expression over a {@link ChunkReader}'s current chunk. It is evaluated once per dictionary
 * entry, time bucket or combination of these when that is less work than once per row. Otherwise
 * the same applies to its {@link ExpressionOperands operands}.
 */
final class ChunkExpression {
  /** The dictionary entries that a bulk read decodes in the time of one random access. */
  private static final int TEXT_RANDOM_ACCESS_COST = 8;

  /**
   * Once a worker holds this much for a chunk, as with very many columns, it maps no dictionary.
   */
  private static final long MAX_MAPPING_WORKER_BYTES = 32 << 20;

  /** Fewer rows do not repay the analysis of an expression of several columns. */
  private static final int MIN_ANALYZED_ROWS = 1024;

  private static final int MAX_COMBINATIONS = 1 << 16;

  /** Many combinations occur in no row, so each must be paid for by this many rows. */
  private static final int MIN_ROWS_PER_COMBINATION = 4;

  private final Expression expression;
  private final ChunkReader reader;
  private final ScanWorkerMemory memory;
  private final ScanWorkerMemory.Charge charge;
  private final List<ColumnReader> textColumns = new ArrayList<>(0);
  private final Map<Integer, ColumnReader> columns = new LinkedHashMap<>();
  private final @Nullable ColumnReader plainColumn;
  private @Nullable CodedValues codedValues;
  private @Nullable TimeCoder timeCoder;
  private @Nullable WidenedCodes widenedCodes;
  private final @Nullable LookupCodes lookupCodes;
  private final @Nullable PositionCodes positionCodes;
  private @Nullable WindowCodes windowCodes;
  private final @Nullable NumericTextReader numericText;
  private @Nullable BinCodes binCodes;
  private @Nullable BranchCodes branchCodes;
  private @Nullable SearchCodes searchCodes;

  /** Positive until enough rows have passed to repay looking for bins and branches. */
  private int rowsUntilAnalysis;

  /** Whether decoding and evaluating a row is faster than looking up its code. */
  private final boolean isCheap;

  /** Whether an operand is a coded column of a join table. */
  private final boolean hasLookup;

  private @Nullable Object lastDictionaryKey;
  private CodedValues.@Nullable Mapped lastMapping;
  private CodedValues.@Nullable Mapped lastDistinctMapping;
  private int rowsUntilMapping;
  private int[] codes = {};
  private final ScratchArrays scratchArrays = new ScratchArrays();
  private final ScanWorkerMemory.Charge scratchCharge;
  private @Nullable List<ChunkExpression> operands;
  private @Nullable TimeOperands timeOperands;

  /** The operands, at any depth, that are looked up by code in the current chunk. */
  private List<ChunkExpression> mappedOperands = List.of();

  private final Map<List<ChunkExpression>, ExpressionEvaluator> evaluators = new HashMap<>(2);

  ChunkExpression(Expression expression, ChunkReader reader) {
    this.expression = expression;
    this.reader = reader;
    memory = reader.getMemory();
    charge = memory.createCharge();
    scratchCharge = memory.createCharge();
    hasLookup = reader.isPruningEnabled() && ExpressionOperands.hasLookup(expression);
    lookupCodes =
        hasLookup && LookupCodes.isCodedColumn(expression)
            ? new LookupCodes((Expression.Call) expression, reader)
            : null;
    positionCodes = reader.isPruningEnabled() ? PositionCodes.create(expression, reader) : null;
    rowsUntilAnalysis = reader.isPruningEnabled() && !hasLookup ? MIN_ANALYZED_ROWS : 0;
    plainColumn =
        expression instanceof Expression.ColumnReference column ? reader.getColumn(column) : null;
    isCheap = Vectors.hasSortKeys(expression.type()) && !ExpressionOperands.isCostly(expression);
    numericText = reader.isPruningEnabled() ? NumericTextReader.create(expression, reader) : null;
    Set<Expression.ColumnReference> references = Expressions.collectColumns(expression);
    for (Expression.ColumnReference column : references) {
      columns.put(column.column(), reader.getColumn(column));
      if (!Vectors.hasSortKeys(column.type())) {
        textColumns.add(reader.getColumn(column));
      }
      if (references.size() == 1
          && reader.isPruningEnabled()
          && column.type().kind() == TypeKind.TEXT
          && !column.equals(expression)) {
        windowCodes = new WindowCodes(expression, reader.getColumn(column));
      }
      if (references.size() == 1 && reader.isPruningEnabled() && isTimestamp(column)) {
        timeCoder =
            new TimeCoder(
                new BucketWidthFinder(expression, column)::findWidth, reader.getColumn(column));
      }
      if (references.size() == 1
          && reader.isPruningEnabled()
          && WidenedCodes.supportsType(column.type())
          && !column.equals(expression)) {
        widenedCodes = new WidenedCodes(reader.getColumn(column));
      }
    }
  }

  static boolean isTimestamp(Expression expression) {
    return expression.type().kind() == TypeKind.TIMESTAMP
        || expression.type().kind() == TypeKind.TIMESTAMPTZ;
  }

  static List<ChunkExpression> compileAll(List<Expression> expressions, ChunkReader reader) {
    List<ChunkExpression> compiled = new ArrayList<>(expressions.size());
    for (Expression expression : expressions) {
      compiled.add(new ChunkExpression(expression, reader));
    }
    return compiled;
  }

  Expression getExpression() {
    return expression;
  }

  List<ColumnReader> getTextColumns() {
    return textColumns;
  }

  /** Returns the column, if the expression is nothing else. */
  @Nullable ColumnReader findPlainColumn() {
    return plainColumn;
  }

  /**
   * Prepares to evaluate {@code rowCount} rows of the current chunk.
   *
   * @return the coded form of the values, if there is one
   */
  @Nullable CodedValues prepareChunk(int rowCount) {
    return prepareChunk(rowCount, false);
  }

  /** If {@code prefersFewCodes}, the caller reads the codes of rows and filters no stored code. */
  private @Nullable CodedValues prepareChunk(int rowCount, boolean prefersFewCodes) {
    codedValues = null;
    mappedOperands = List.of();
    if (columns.isEmpty()) {
      codedValues = new CodedValues.Uniform(readVector(RowBlock.ofRows(0)));
    } else if (positionCodes != null) {
      codedValues = positionCodes.prepareChunk();
    } else if (lookupCodes != null) {
      lookupCodes.prepareChunk(rowCount);
      codedValues =
          findMapping(
              lookupCodes,
              rowCount,
              Math.ceilDiv(lookupCodes.getCodeCount(), TEXT_RANDOM_ACCESS_COST),
              lookupCodes::readDictionary);
    } else if (columns.size() == 1 && !hasLookup) {
      CodedValues coded = prepareColumn(rowCount, prefersFewCodes);
      if (coded != null
          || (!prefersFewCodes && textColumns.isEmpty())
          || findPlainColumn() != null) {
        return coded;
      }
      codedValues = prepareParts(rowCount, prefersFewCodes);
    } else {
      codedValues = prepareParts(rowCount, prefersFewCodes);
    }
    return codedValues;
  }

  /** Maps the codes of the only column, or returns them if the expression is that column. */
  private @Nullable CodedValues prepareColumn(int rowCount, boolean prefersFewCodes) {
    CodedValues source = new CodedValues.Stored(columns.values().iterator().next());
    boolean isColumn = expression instanceof Expression.ColumnReference;
    if (windowCodes != null && windowCodes.prepareChunk(rowCount)) {
      source = windowCodes;
    }
    if (!isColumn && timeCoder != null) {
      source = Objects.requireNonNullElse(timeCoder.findBuckets(rowCount), source);
    }
    if (widenedCodes != null && widenedCodes.prepareChunk(rowCount, !prefersFewCodes)) {
      codedValues = findColumnMapping(widenedCodes, rowCount);
      if (codedValues != null) {
        return codedValues;
      }
      // The expression fails for some value of the range.
      widenedCodes = null;
    }
    if (source.getCodeCount() == 0) {
      return null;
    }
    // Numbers are decoded faster than they are looked up.
    if (!isColumn || !Vectors.hasSortKeys(expression.type())) {
      codedValues = findColumnMapping(source, rowCount);
    }
    return isColumn && codedValues == null ? source : codedValues;
  }

  /** Finds codes for an expression that no mapping of one column's codes serves. */
  private @Nullable CodedValues prepareParts(int rowCount, boolean prefersFewCodes) {
    if (prefersFewCodes && rowsUntilAnalysis > 0) {
      rowsUntilAnalysis -= rowCount;
      if (rowsUntilAnalysis <= 0) {
        branchCodes = BranchCodes.create(expression, reader);
        searchCodes = branchCodes == null ? SearchCodes.create(expression, reader) : null;
        binCodes =
            BinCodes.isBin(expression)
                ? new BinCodes(expression, columns.values().iterator().next(), reader)
                : null;
      }
    }
    if (prefersFewCodes && branchCodes != null) {
      return branchCodes.prepareChunk();
    }
    if (prefersFewCodes && searchCodes != null) {
      return searchCodes.getValues();
    }
    if (prefersFewCodes && binCodes != null) {
      return binCodes.prepareChunk();
    }
    return rowCount >= MIN_ANALYZED_ROWS && reader.isPruningEnabled()
        ? prepareOperands(rowCount)
        : null;
  }

  /** Like {@link #prepareChunk}, with one code per distinct value if that gives far fewer codes. */
  @Nullable CodedValues prepareDistinct(int rowCount) {
    CodedValues coded = prepareChunk(rowCount, true);
    if (!(coded instanceof CodedValues.Mapped mapped)
        || mapped.source() instanceof BranchCodes
        || mapped.source() instanceof SearchCodes
        || mapped.source() instanceof BinCodes
        || mapped.source() instanceof PositionCodes
        || expression instanceof Expression.ColumnReference) {
      return coded;
    }
    if (lastDistinctMapping == null) {
      lastDistinctMapping = DistinctCodes.removeDuplicates(mapped);
    }
    return lastDistinctMapping;
  }

  private @Nullable CodedValues findColumnMapping(CodedValues source, int rowCount) {
    return findMapping(
        source,
        rowCount,
        source instanceof WidenedCodes
            ? 1
            : Math.ceilDiv(
                source.getCodeCount(),
                textColumns.isEmpty() || source instanceof WindowCodes
                    ? 1
                    : TEXT_RANDOM_ACCESS_COST),
        () -> {
          Vector dictionary = source.readDictionary();
          return compileEvaluator(List.of()).evaluate(_ -> dictionary, dictionary.size());
        });
  }

  /** Combines the codes of the columns or, failing that, of the operands. */
  private @Nullable CodedValues prepareOperands(int rowCount) {
    boolean isCostly = ExpressionOperands.isCostly(expression);
    List<@Nullable CodedValues> inputs = new ArrayList<>();
    columns.values().forEach(column -> inputs.add(new CodedValues.Stored(column)));
    if (isCostly
        && !hasLookup
        && columns.size() > 1
        && countCombinations(inputs) * MIN_ROWS_PER_COMBINATION <= rowCount) {
      mappedOperands = List.of();
      return findCombinedMapping(List.of(), inputs, rowCount);
    }
    if (operands == null) {
      operands = compileAll(ExpressionOperands.listOperands(expression), reader);
      timeOperands = isCostly ? TimeOperands.create(expression, operands, reader) : null;
    }
    List<ChunkExpression> mapped = new ArrayList<>();
    inputs.clear();
    for (ChunkExpression operand : operands) {
      inputs.add(operand.prepareDistinct(rowCount));
      mapped.addAll(operand.codedValues == null ? operand.mappedOperands : List.of(operand));
    }
    mappedOperands = mapped;
    if (isCostly && !inputs.isEmpty() && countCombinations(inputs) <= MAX_COMBINATIONS) {
      return findCombinedMapping(operands, inputs, rowCount);
    }
    if (timeOperands == null) {
      return null;
    }
    List<@Nullable CodedValues> timeInputs = timeOperands.prepareChunk(inputs, rowCount);
    return countCombinations(timeInputs) <= MAX_COMBINATIONS
        ? findCombinedMapping(timeOperands.getOperands(), timeInputs, rowCount)
        : null;
  }

  /** Returns infinity if one of {@code inputs} has no codes. */
  static double countCombinations(List<@Nullable CodedValues> inputs) {
    double product = 1;
    for (CodedValues input : inputs) {
      product *=
          input == null || input.getCodeCount() == 0
              ? Double.POSITIVE_INFINITY
              : input.getCodeCount();
    }
    return product;
  }

  /** {@code inputs} are the codes of {@code inputOperands} or, if that is empty, of the columns. */
  private @Nullable CodedValues findCombinedMapping(
      List<ChunkExpression> inputOperands, List<@Nullable CodedValues> inputs, int rowCount) {
    List<CodedValues> digits = inputs.stream().map(Objects::requireNonNull).toList();
    int codeCount = (int) countCombinations(inputs);
    CombinedCodes source =
        new CombinedCodes(
            digits,
            codeCount,
            List.of(inputOperands, digits.stream().map(CodedValues::getDictionaryKey).toList()));
    return findMapping(
        source,
        rowCount,
        MIN_ROWS_PER_COMBINATION * codeCount,
        () -> {
          List<Integer> columnIds = List.copyOf(columns.keySet());
          IntFunction<Vector> dictionaries =
              id -> source.readInputDictionary(id < 0 ? ~id : columnIds.indexOf(id));
          return compileEvaluator(inputOperands).evaluate(memoizeVectors(dictionaries), codeCount);
        });
  }

  /** Evaluates a dictionary once the chunks that share it have had {@code minRowCount} rows. */
  private @Nullable CodedValues findMapping(
      CodedValues source, int rowCount, int minRowCount, Supplier<Vector> evaluation) {
    Object dictionaryKey = source.getDictionaryKey();
    if (!dictionaryKey.equals(lastDictionaryKey)) {
      lastDictionaryKey = dictionaryKey;
      lastMapping = null;
      lastDistinctMapping = null;
      rowsUntilMapping = minRowCount;
    }
    if (rowsUntilMapping > 0) {
      rowsUntilMapping -= rowCount;
      lastMapping = rowsUntilMapping > 0 ? null : mapDictionary(source, dictionaryKey, evaluation);
    }
    if (lastMapping != null) {
      charge.declareBytes(
          lastMapping.dictionary().estimateBytes()
              + Integer.BYTES * (2L * codes.length + lastMapping.getCodeCount()));
    }
    return lastMapping;
  }

  private CodedValues.@Nullable Mapped mapDictionary(
      CodedValues source, Object dictionaryKey, Supplier<Vector> evaluation) {
    if (memory.getChunkBytes() > MAX_MAPPING_WORKER_BYTES) {
      return null;
    }
    try {
      return new CodedValues.Mapped(source, evaluation.get(), dictionaryKey);
    } catch (SqlException _) {
      Cancellation.checkCurrent();
      // The failing entry may belong to no selected row, so only row-wise evaluation may fail.
      return null;
    }
  }

  /** Returns an evaluator that reads element {@code i} of {@code inputs} as column {@code ~i}. */
  private ExpressionEvaluator compileEvaluator(List<ChunkExpression> inputs) {
    return evaluators.computeIfAbsent(
        inputs,
        _ -> {
          List<Expression> replaced = inputs.stream().map(input -> input.expression).toList();
          return reader
              .getContext()
              .getEvaluator(
                  inputs.isEmpty()
                      ? expression
                      : Expressions.rewrite(
                          expression,
                          node -> {
                            int index = replaced.indexOf(node);
                            return index < 0
                                ? null
                                : new Expression.ColumnReference(~index, node.type());
                          }));
        });
  }

  private static IntFunction<Vector> memoizeVectors(IntFunction<Vector> reader) {
    Map<Integer, Vector> vectors = new HashMap<>();
    return id -> vectors.computeIfAbsent(id, reader::apply);
  }

  /** Returns the values of {@code block} in a vector that the caller may retain. */
  Vector readVector(RowBlock block) {
    return evaluateBlock(block, ColumnReader::readVector);
  }

  /** Returns the values of {@code block} in a vector that is valid until another block is read. */
  Vector readTransient(RowBlock block) {
    Vector values =
        scratchArrays.callReusing(() -> evaluateBlock(block, ColumnReader::readTransient));
    scratchCharge.declareBytes(scratchArrays.getRetainedBytes());
    return values;
  }

  /** Like {@link #readTransient}, as {@link NumericTextReader} words if the chunk allows that. */
  @Nullable LongVector readNumericText(RowBlock block) {
    return numericText != null && numericText.prepareChunk(block.getCount())
        ? numericText.readWords(block)
        : null;
  }

  private Vector evaluateBlock(RowBlock block, BiFunction<ColumnReader, RowBlock, Vector> read) {
    // Evaluating each row needs buffers for the decoded column, beside the mapping.
    boolean evaluatesRows =
        isCheap && columns.size() == 1 && memory.getChunkBytes() <= MAX_MAPPING_WORKER_BYTES;
    if (codedValues != null && !evaluatesRows) {
      codes = IntArrays.grow(codes, block.getCapacity(), 0);
      codedValues.readCodes(block, codes);
      return codedValues instanceof CodedValues.Mapped mapped
          ? ScratchArrays.selectRows(mapped.dictionary(), codes, block.getCount())
          : codedValues.decodeCodes(codes, block.getCount());
    }
    ColumnReader column = findPlainColumn();
    if (column != null) {
      return read.apply(column, block);
    }
    IntFunction<Vector> inputs =
        id ->
            id < 0
                ? mappedOperands.get(~id).evaluateBlock(block, read)
                : read.apply(requireNonNull(columns.get(id)), block);
    return compileEvaluator(mappedOperands).evaluate(memoizeVectors(inputs), block.getCount());
  }
}
