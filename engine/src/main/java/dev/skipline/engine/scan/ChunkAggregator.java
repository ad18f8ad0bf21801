package dev.skipline.engine.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.FilterTranslator;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.AggregateInput;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.aggregate.StateType;
import dev.skipline.engine.dense.DenseAggregator;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Feeds the selected rows of chunks to an aggregator. Rows are divided by bitmap before anything is
 * decoded: by FILTER, then into {@link UniformSubsets} and the rest, then by the values that can
 * change each aggregate.
 */
final class ChunkAggregator {
  private static final int NO_GROUP = -1;

  /** A column with a NULL in this many rows gets its own pass over the other rows. */
  private static final int MAX_ROWS_PER_NULL = 8;

  /** Limits within which finding the bound of a minimum or maximum costs less than it saves. */
  private static final int MIN_BOUNDED_ROWS = 1024;

  private static final int MAX_BOUNDED_CODES = 256;
  private static final int MAX_BOUNDED_GROUP_SPAN = 2048;

  /** The most bytes of one slot, and of the slots of all inputs. */
  private static final long SLOT_BYTES = 24;

  private static final long MAX_SLOT_ARRAY_BYTES = 32 << 20;

  /** {@code slots} serves the input when it has its own pass. */
  private record Input(
      int index, List<ChunkExpression> values, @Nullable CodedInput coded, Slots slots) {}

  private record InputSet(@Nullable ChunkFilter filter, List<Input> inputs, Slots slots) {}

  /**
   * The pre-aggregation of one pass, for rows with coded keys, with other keys and of one group.
   */
  private record Slots(DenseAggregator byCode, GroupSlots byGroup, DenseAggregator uniform) {}

  private final Aggregator aggregator;
  private final ChunkReader reader;
  private final GroupAssigner groups;
  private final Map<Expression, InputSet> inputSets = new LinkedHashMap<>();
  private final List<DenseAggregator> slotsByCode = new ArrayList<>();
  private final List<Runnable> flushers = new ArrayList<>();
  private final int[] uniformGroup = new int[1];
  private final ScanWorkerMemory.Charge charge;
  private final int inputCount;

  ChunkAggregator(Aggregator aggregator, ChunkReader reader) {
    this.aggregator = aggregator;
    this.reader = reader;
    charge = reader.getMemory().createCharge();
    inputCount = aggregator.getInputs().size();
    groups = new GroupAssigner(aggregator, reader, this::flushCodeSlots);
    // The unfiltered pass creates the groups, even if it has no input.
    inputSets.put(Expression.TRUE, new InputSet(null, new ArrayList<>(), createSlots()));
    int index = 0;
    for (AggregateInput input : aggregator.getInputs()) {
      CodedInput coded =
          input.values().size() != 1
              ? null
              : CodedInput.create(aggregator, index, reader.getMemory());
      if (coded != null) {
        flushers.add(coded::flushStates);
      }
      inputSets
          .computeIfAbsent(input.filter(), this::compileFilter)
          .inputs
          .add(
              new Input(
                  index++,
                  ChunkExpression.compileAll(input.values(), reader),
                  coded,
                  createSlots()));
    }
  }

  private InputSet compileFilter(Expression predicate) {
    return new InputSet(
        new ChunkFilter(FilterTranslator.translate(predicate), reader),
        new ArrayList<>(),
        createSlots());
  }

  private Slots createSlots() {
    slotsByCode.add(
        new DenseAggregator(aggregator, codes -> groups.mapCombinations(codes, codes.length)));
    GroupSlots byGroup = new GroupSlots(aggregator);
    flushers.add(byGroup::flushStates);
    return new Slots(
        slotsByCode.getLast(), byGroup, new DenseAggregator(aggregator, _ -> uniformGroup));
  }

  /** Adds rows of the current chunk, which the aggregator may lack until {@link #flushStates}. */
  void addRows(RowSelection selection) {
    groups.prepareChunk(selection.countRows());
    charge.declareBytes(groups.countArrayBytes() + (allowsSlotsByCode() ? estimateSlotBytes() : 0));
    for (InputSet inputSet : inputSets.values()) {
      RowSelection matches = selection;
      if (inputSet.filter != null) {
        matches = selection.getScratch();
        matches.copyPages(selection, inputSet.filter.prunePages(selection.getPages()));
        inputSet.filter.retainMatches(matches);
      }
      divideByKey(matches, inputSet);
    }
    if (groups.decodesFromChunk()) {
      flushCodeSlots();
    }
  }

  private long estimateSlotBytes() {
    return SLOT_BYTES * inputCount * groups.getCombinationCount();
  }

  private boolean allowsSlotsByCode() {
    return groups.isDense() && estimateSlotBytes() <= MAX_SLOT_ARRAY_BYTES;
  }

  /** Completes the aggregator. This reads no segment. */
  void flushStates() {
    flushCodeSlots();
    flushers.forEach(Runnable::run);
  }

  private void flushCodeSlots() {
    slotsByCode.forEach(DenseAggregator::flushStates);
  }

  private void divideByKey(RowSelection selection, InputSet inputSet) {
    CodedValues key = reader.isPruningEnabled() ? groups.findSoleVaryingKey() : null;
    RowSelection others =
        key == null
            ? selection
            : UniformSubsets.extractSubsets(
                key,
                selection,
                selection.countRows(),
                (subset, code) ->
                    divideByInput(
                        subset, groups.mapCombinations(new int[] {code}, 1)[0], inputSet));
    if (!others.isEmpty()) {
      divideByInput(others, groups.getSoleGroup(), inputSet);
    }
  }

  /** {@code group} is the group of all rows, or {@link #NO_GROUP}. */
  private void divideByInput(RowSelection selection, int group, InputSet inputSet) {
    int rowCount = selection.countRows();
    List<Input> sharingInputs = new ArrayList<>(inputSet.inputs.size());
    List<Input> boundedInputs = new ArrayList<>();
    for (Input input : inputSet.inputs) {
      if (group != NO_GROUP && addSummary(input, group, rowCount)) {
        continue;
      }
      for (ChunkExpression value : input.values) {
        CodedValues coded = value.prepareChunk(rowCount);
        if (input.coded != null) {
          input.coded.prepareChunk(coded);
        }
      }
      ColumnReader column = findSeparableColumn(input, rowCount);
      if (column != null && isBoundable(input, group, rowCount)) {
        boundedInputs.add(input);
      } else if (column != null
          && column.accessPages(0).getNullCount() > reader.getRowCount() / MAX_ROWS_PER_NULL) {
        scanDomain(selection, group, input, LongDomain.NOT_NULL);
      } else {
        sharingInputs.add(input);
      }
    }
    boolean fitsSlots =
        (group == NO_GROUP || !sharingInputs.isEmpty())
            && scanInputs(selection, group, sharingInputs, inputSet.slots, null);
    if (!boundedInputs.isEmpty()) {
      int[] groupIds =
          group != NO_GROUP
              ? new int[] {group}
              : fitsSlots ? inputSet.slots.byCode.flushStates() : null;
      for (Input input : boundedInputs) {
        input.slots.byCode.flushStates();
        scanDomain(
            selection,
            group,
            input,
            groupIds == null ? LongDomain.NOT_NULL : findImprovingValues(input, groupIds));
      }
    }
  }

  /** Returns the numeric column of an input that ignores NULLs and can afford its own pass. */
  private @Nullable ColumnReader findSeparableColumn(Input input, int rowCount) {
    ColumnReader column =
        input.values.size() == 1 ? input.values.getFirst().findPlainColumn() : null;
    return column != null
            && !aggregator.getStateType(input.index).boxed()
            && Vectors.hasSortKeys(column.getType())
            && groups.isDense()
            && rowCount >= RowBlock.MIN_BITMAP_ROWS
        ? column
        : null;
  }

  private boolean isBoundable(Input input, int group, int rowCount) {
    StateType.Kind kind = aggregator.getStateType(input.index).kind();
    return (kind == StateType.Kind.MIN || kind == StateType.Kind.MAX)
        && reader.isPruningEnabled()
        && (group != NO_GROUP
            || (rowCount >= MIN_BOUNDED_ROWS && groups.getCombinationCount() <= MAX_BOUNDED_CODES));
  }

  /** Returns a superset of the values that would change the extreme of one of {@code groupIds}. */
  private LongDomain findImprovingValues(Input input, int[] groupIds) {
    int firstGroup = Ints.min(groupIds);
    int span = Ints.max(groupIds) - firstGroup + 1;
    if (span > MAX_BOUNDED_GROUP_SPAN) {
      return LongDomain.NOT_NULL;
    }
    Vector extremes = aggregator.buildStates(input.index, firstGroup, span).getFirst();
    long[] keys = Vectors.toSortKeys(extremes);
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (int group : groupIds) {
      if (extremes.isNull(group - firstGroup)) {
        return LongDomain.NOT_NULL;
      }
      least = Math.min(least, keys[group - firstGroup]);
      greatest = Math.max(greatest, keys[group - firstGroup]);
    }
    LongDomain irrelevant =
        aggregator.getStateType(input.index).kind() == StateType.Kind.MAX
            ? LongDomain.ofRange(Long.MIN_VALUE, least)
            : LongDomain.ofRange(greatest, Long.MAX_VALUE);
    return irrelevant.complement().withNull(false);
  }

  /** Scans the rows in which the column of {@code input} is in {@code domain}, which lacks NULL. */
  private void scanDomain(RowSelection selection, int group, Input input, LongDomain domain) {
    ColumnReader column = requireNonNull(input.values.getFirst().findPlainColumn());
    RowSelection values = selection.getScratch();
    long pages =
        column
            .accessPages(0)
            .getPageSynopses()
            .findPossibleMatches(domain, 0, selection.getPages());
    values.copyPages(selection, pages);
    values.retainPages(column.accessPages(pages).retainMatches(domain, pages, values.getBitmap()));
    if (!values.isEmpty()) {
      scanInputs(values, group, List.of(input), input.slots, column);
    }
  }

  /**
   * Returns whether all rows went to {@code slots}.
   *
   * @param nonNullColumn the column of the only input, if it has no NULL in these rows
   */
  private boolean scanInputs(
      RowSelection selection,
      int group,
      List<Input> inputs,
      Slots slots,
      @Nullable ColumnReader nonNullColumn) {
    int[] indexes = new int[inputs.size()];
    List<ChunkExpression> expressions =
        new ArrayList<>(group == NO_GROUP ? groups.getKeys() : List.of());
    for (int i = 0; i < indexes.length; i++) {
      indexes[i] = inputs.get(i).index;
      expressions.addAll(inputs.get(i).values);
    }
    boolean isUniform = group != NO_GROUP;
    DenseAggregator dense = isUniform ? slots.uniform : slots.byCode;
    boolean usesSlots =
        (isUniform || allowsSlotsByCode())
            && dense.beginRows(
                indexes, isUniform ? 1 : groups.getCombinationCount(), selection.countRows());
    boolean usesGroupSlots =
        !usesSlots
            && !isUniform
            && !groups.isDense()
            && slots.byGroup.beginRows(indexes, selection.countRows());
    boolean[] fitsSlots = {usesSlots};
    selection.forEachBlock(
        BlockSplitter.forBufferedExpressions(expressions),
        block -> {
          List<Batch> values =
              nonNullColumn == null
                  ? null
                  : List.of(
                      new Batch(
                          block.getCount(), List.of(nonNullColumn.readTransient(block, false))));
          if (!usesSlots
              || !dense.addRows(
                  isUniform ? null : groups.readCombinations(block),
                  block.getCount(),
                  values == null ? readValues(inputs, block) : values)) {
            fitsSlots[0] = false;
            int[] groupIds =
                isUniform
                    ? Vectors.repeatValue(group, block.getCount())
                    : groups.assignGroups(block);
            if (!usesGroupSlots
                || !slots.byGroup.hasRoom()
                || !slots.byGroup.addRows(groupIds, block.getCount(), readValues(inputs, block))) {
              addToGroups(block, groupIds, inputs);
            }
          }
        });
    if (isUniform) {
      uniformGroup[0] = group;
      dense.flushStates();
    }
    return fitsSlots[0];
  }

  private void addToGroups(RowBlock block, int[] groupIds, List<Input> inputs) {
    for (Input input : inputs) {
      if (input.coded == null || !input.coded.addRows(block, groupIds)) {
        aggregator.addRows(input.index, groupIds, readValues(input, block));
      }
    }
  }

  private List<Batch> readValues(List<Input> inputs, RowBlock block) {
    List<Batch> values = new ArrayList<>(inputs.size());
    for (Input input : inputs) {
      values.add(readValues(input, block));
    }
    return values;
  }

  private Batch readValues(Input input, RowBlock block) {
    List<Vector> vectors = new ArrayList<>(input.values.size());
    for (ChunkExpression value : input.values) {
      // An accumulator may retain the bytes of a serialized state.
      boolean isRetained = aggregator.mergesInput() && !value.getTextColumns().isEmpty();
      vectors.add(isRetained ? value.readVector(block) : value.readTransient(block));
    }
    return new Batch(block.getCount(), vectors);
  }

  /** Aggregates {@code rowCount} rows without reading them, and returns whether it could. */
  private boolean addSummary(Input input, int group, int rowCount) {
    Batch summary =
        input.values.isEmpty() ? new Batch(rowCount, List.of()) : readSynopsis(input, rowCount);
    if (summary != null) {
      aggregator.addRows(input.index, group, summary);
    }
    return summary != null;
  }

  private @Nullable Batch readSynopsis(Input input, int rowCount) {
    ColumnReader column = input.values.getFirst().findPlainColumn();
    if (column == null || !reader.isPruningEnabled() || rowCount < reader.getRowCount()) {
      return null;
    }
    return switch (aggregator.getStateType(input.index).kind()) {
      case COUNT ->
          aggregator.mergesInput()
              ? null
              : new Batch(rowCount - column.accessPages(0).getNullCount(), List.of());
      case MIN, MAX -> {
        Vector extremes = column.accessPages(0).getChunkSynopsis().getExtremes(0);
        int row = aggregator.getStateType(input.index).kind() == StateType.Kind.MIN ? 0 : 1;
        yield extremes == null || Vectors.isFloatingPointZero(extremes, row)
            ? null
            : new Batch(2, List.of(extremes));
      }
      default -> null;
    };
  }
}
