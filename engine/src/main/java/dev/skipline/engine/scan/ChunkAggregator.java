package dev.skipline.engine.scan;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.FilterTranslator;
import dev.skipline.engine.aggregate.AggregateInput;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.dense.DenseAggregator;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.encoding.ColumnChunk;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Divides the selected rows of chunks into {@link AggregationPass}es, each of which one {@link
 * AggregationStrategy} adds to an aggregator. Rows are divided by bitmap before anything is
 * decoded: by FILTER, then into {@link UniformSubsets} and the rest, then by the values that can
 * change each aggregate.
 */
final class ChunkAggregator {
  /** Fewer rows do not repay a pass for one input. */
  private static final int MIN_SEPARATED_ROWS = 64;

  /** {@code strategies} serves the input when it has its own pass. */
  private record Member(ChunkInput input, StrategyChooser strategies, ExtremeBounds bounds) {}

  /** The inputs of one FILTER. {@code strategies} serves the pass that they share. */
  private record InputSet(
      @Nullable ChunkFilter filter, List<Member> members, StrategyChooser strategies) {}

  private final Aggregator aggregator;
  private final ChunkReader reader;
  private final GroupAssigner groups;
  private final RecordedCombinations combinations;
  private final AggregationStrategy summaries;
  private final Map<Expression, InputSet> inputSets = new LinkedHashMap<>();
  private final List<ChunkInput> inputs = new ArrayList<>();
  private final List<StrategyChooser> choosers = new ArrayList<>();
  private final ScanWorkerMemory.Charge charge;

  /** The selected rows so far, and all rows of their pages. */
  private long selectedRowCount;

  private long pageRowCount;

  ChunkAggregator(Aggregator aggregator, ChunkReader reader) {
    this.aggregator = aggregator;
    this.reader = reader;
    charge = reader.getMemory().createCharge();
    groups = new GroupAssigner(aggregator, reader, this::flushCodeStates);
    combinations = new RecordedCombinations(groups, reader.getMemory());
    summaries = new SummaryStrategy(aggregator, reader);
    // The unfiltered pass creates the groups, even if it has no input.
    inputSets.put(Expression.TRUE, new InputSet(null, new ArrayList<>(), createChooser()));
    for (AggregateInput input : aggregator.getInputs()) {
      InputSet inputSet = inputSets.computeIfAbsent(input.filter(), this::compileFilter);
      inputs.add(ChunkInput.compile(aggregator, inputs.size(), input, reader));
      inputSet.members.add(new Member(inputs.getLast(), createChooser(), new ExtremeBounds()));
    }
  }

  private InputSet compileFilter(Expression predicate) {
    return new InputSet(
        new ChunkFilter(FilterTranslator.translate(predicate), reader),
        new ArrayList<>(),
        createChooser());
  }

  private StrategyChooser createChooser() {
    choosers.add(new StrategyChooser(aggregator, groups, combinations));
    return choosers.getLast();
  }

  /** Adds rows of the current chunk, which the aggregator may lack until {@link #flushStates}. */
  void addRows(RowSelection selection) {
    reader.setSelectedPages(selection.getPages());
    int rowCount = selection.countRows();
    selectedRowCount += rowCount;
    pageRowCount += (long) Long.bitCount(selection.getPages()) * ColumnChunk.PAGE_ROWS;
    combinations.beginChunk(rowCount);
    groups.prepareChunk(rowCount);
    charge.declareBytes(
        groups.countArrayBytes() + CodeSlotStrategy.estimateBytes(inputs.size(), groups));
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
      flushCodeStates();
    }
  }

  /** Completes the aggregator. This reads no segment. */
  void flushStates() {
    flushCodeStates();
    choosers.forEach(StrategyChooser::flushStates);
    inputs.forEach(ChunkInput::flushStates);
  }

  private void flushCodeStates() {
    choosers.forEach(StrategyChooser::flushCodeStates);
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
                separatesFrequentCode(inputSet),
                (subset, code) ->
                    divideByInput(
                        subset, groups.mapCombinations(new int[] {code}, 1)[0], inputSet));
    if (!others.isEmpty()) {
      divideByInput(others, groups.getSoleGroup(), inputSet);
    }
  }

  /** Each subset decodes the arguments again, which costs more than masked passes over all rows. */
  private boolean separatesFrequentCode(InputSet inputSet) {
    return !DenseAggregator.hasMaskedPasses(groups.getCombinationCount())
        || inputSet.members.stream().allMatch(member -> member.input.countsValues());
  }

  /** {@code group} is the group of all rows, or {@link AggregationPass#NO_GROUP}. */
  private void divideByInput(RowSelection rows, int group, InputSet inputSet) {
    int rowCount = rows.countRows();
    List<ChunkInput> sharingInputs = new ArrayList<>(inputSet.members.size());
    // A change of the shared inputs empties their slots, so the choice follows all rows so far.
    boolean isSparse = selectedRowCount * RowBlock.MAX_SPARSITY < pageRowCount;
    List<Member> nullableMembers = new ArrayList<>();
    List<Member> boundedMembers = new ArrayList<>();
    for (Member member : inputSet.members) {
      AggregationPass pass =
          new AggregationPass(rows, rowCount, groups, group, List.of(member.input), null);
      if (summaries.addRows(pass)) {
        continue;
      }
      member.input.prepareChunk(rowCount);
      ColumnReader column = findSeparableColumn(member.input, rowCount);
      if (column != null && reader.isPruningEnabled() && member.bounds.isBoundable(pass)) {
        boundedMembers.add(member);
      } else if (column != null && !isSparse && column.accessPages(0).getNullCount() > 0) {
        nullableMembers.add(member);
      } else {
        sharingInputs.add(member.input);
      }
    }
    AggregationPass shared =
        new AggregationPass(rows, rowCount, groups, group, sharingInputs, null);
    if (shared.isUniform()) {
      if (!sharingInputs.isEmpty()) {
        inputSet.strategies.addRows(shared);
      }
      addExtremes(shared, boundedMembers, new int[] {group});
    } else {
      AggregationStrategy strategy = inputSet.strategies.addRows(shared);
      if (!boundedMembers.isEmpty()) {
        addExtremes(shared, boundedMembers, strategy.listPassGroups());
      }
    }
    for (Member member : nullableMembers) {
      addDomain(
          rows, group, member, requireNonNull(member.input.findPlainColumn()).getNonNullDomain());
    }
  }

  /** Returns the column of an input that ignores NULLs and can afford its own pass. */
  private @Nullable ColumnReader findSeparableColumn(ChunkInput input, int rowCount) {
    ColumnReader column = input.findPlainColumn();
    return column != null
            && !input.stateType().boxed()
            && (Vectors.hasSortKeys(column.getType())
                || input.countsValues()
                || input.readsPackedText())
            && groups.isDense()
            && rowCount >= MIN_SEPARATED_ROWS
        ? column
        : null;
  }

  /** {@code groupIds} includes the groups of the rows of {@code shared}; null if unknown. */
  private void addExtremes(
      AggregationPass shared, List<Member> members, int @Nullable [] groupIds) {
    for (Member member : members) {
      // States that are held back only weaken the bound.
      if (groups.getCombinationCount() <= ExtremeBounds.MAX_CODE_COUNT) {
        member.strategies.flushCodeStates();
      }
      int matchCount =
          addDomain(
              shared.rows(),
              shared.group(),
              member,
              groupIds == null
                  ? requireNonNull(member.input.findPlainColumn()).getNonNullDomain()
                  : ExtremeBounds.findImprovingValues(aggregator, member.input, groupIds));
      member.bounds.recordMatches(matchCount, shared);
    }
  }

  /**
   * Adds the rows in which the column of {@code member} is in {@code domain}, which lacks NULL, and
   * returns their number.
   */
  private int addDomain(RowSelection rows, int group, Member member, Domain domain) {
    ColumnReader column = requireNonNull(member.input.findPlainColumn());
    RowSelection matches = rows.getScratch();
    long pages =
        column.accessPages(0).getPageSynopses().findPossibleMatches(domain, 0, rows.getPages());
    matches.copyPages(rows, pages);
    matches.retainPages(
        column.accessPages(pages).retainMatches(domain, pages, matches.getBitmap()));
    int matchCount = matches.countRows();
    if (matchCount > 0) {
      member.strategies.addRows(
          new AggregationPass(matches, matchCount, groups, group, List.of(member.input), column));
    }
    return matchCount;
  }
}
