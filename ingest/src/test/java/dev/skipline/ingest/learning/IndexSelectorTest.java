package dev.skipline.ingest.learning;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.LearnedProjection.Mode;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Timestamps;
import dev.skipline.ingest.worker.SegmentSampler;
import dev.skipline.planner.access.workload.AgeClasses;
import dev.skipline.planner.access.workload.LookupTemplate;
import dev.skipline.planner.access.workload.Template;
import dev.skipline.planner.access.workload.WorkloadLog.TemplateUsage;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IndexSelectorTest {
  private static final long DAY_ROW_COUNT = 10_000_000;
  private static final int DAY_COUNT = 8;
  private static final ColumnReference KIND = new ColumnReference(3, DataType.INTEGER);
  private static final ColumnReference ACCOUNT = new ColumnReference(4, DataType.BIGINT);
  private static final ColumnReference DEVICE = new ColumnReference(5, DataType.BIGINT);
  private static final ColumnReference AMOUNT = new ColumnReference(6, DataType.BIGINT);
  private static final ColumnReference NOTE = new ColumnReference(7, DataType.TEXT);
  private static final ColumnReference SESSION = new ColumnReference(8, DataType.BIGINT);
  private static final ColumnReference PAYLOAD = new ColumnReference(9, DataType.TEXT);

  private final List<TemplateUsage> usages = new ArrayList<>();
  private Table table = createTable();
  private double budgetRowBytes = 100;
  private long nowNanos;
  private final IndexForecast forecast = new IndexForecast(() -> nowNanos);

  private static Table createTable() {
    List<Column> columns = new ArrayList<>();
    columns.add(new Column(1, "ts", DataType.TIMESTAMP));
    columns.add(new Column(2, "tower", DataType.INTEGER));
    Stream.of(KIND, ACCOUNT, DEVICE, AMOUNT, NOTE, SESSION, PAYLOAD)
        .forEach(column ->
            columns.add(new Column(column.column(), "c" + column.column(), column.type())));
    return new Table(
        new TableSchema(1, "calls", 0, columns, 1, List.of(2), List.of(), 0),
        Map.of(Projection.BASE_ID, createParts(Projection.BASE_ID, 0)));
  }

  private static PartSet createParts(int projectionId, int firstDay) {
    return PartSet.EMPTY.replaceParts(
        List.of(),
        IntStream.range(firstDay, DAY_COUNT)
            .mapToObj(day -> {
              StoredFile file = new StoredFile(new FileId(1 + projectionId, day), 1, 0, List.of(1));
              long start = day * Timestamps.MICROS_PER_DAY;
              return new Part(
                  projectionId,
                  day,
                  start,
                  start + 1,
                  DAY_ROW_COUNT,
                  1,
                  List.of(1L),
                  file,
                  List.of(file));
            })
            .toList());
  }

  /**
   * {@link #KIND} has 10 values. The others are unique, but three in four of {@link #SESSION} are
   * NULL.
   */
  private static RowSample createSample(Collection<Expression> expressions) {
    RowSample sample = new RowSample(DAY_ROW_COUNT);
    for (Expression expression : expressions) {
      sample.addValues(
          expression,
          new Random(((ColumnReference) expression).column())
              .ints(
                  RowSample.MAX_ROW_COUNT / 8, 0, expression.equals(KIND) ? 10 : Integer.MAX_VALUE)
              .map(hash ->
                  expression.equals(SESSION) && hash % 4 != 0 ? SegmentSampler.NULL_HASH : hash)
              .toArray());
      sample.setTextBytes(
          expression, (expression.equals(PAYLOAD) ? 500L : 10L) * RowSample.MAX_ROW_COUNT / 8);
    }
    return sample;
  }

  private static LookupTemplate createTemplate(ColumnReference key, ColumnReference... columns) {
    return new LookupTemplate(1, key, List.of(columns));
  }

  /** Logs queries that took {@code seconds} in each of the two age classes. */
  private void addQueries(int queryCount, double seconds, LookupTemplate template) {
    double[] nanos = new double[AgeClasses.COUNT];
    Arrays.fill(nanos, 0, 2, 1e9 * seconds);
    usages.add(new TemplateUsage(template, queryCount, 1e12, nanos, new double[nanos.length]));
  }

  private LearnedProjection addIndex(LookupTemplate template, int dayCount, Mode mode) {
    List<LearnedProjection> projections = new ArrayList<>(table.learnedProjections());
    int id = projections.size() + 1;
    projections.add(
        new LearnedProjection(
            template.createIndex().copyWith(id, "learned_" + id, true), dayCount, 1, mode, null));
    table = table.withLearnedProjections(projections);
    return projections.getLast();
  }

  private List<Candidate> selectIndexes() {
    double budgetBytes = budgetRowBytes * DAY_COUNT * DAY_ROW_COUNT;
    return new IndexSelector(
            table,
            new Appraiser(RowCounts.of(table), 1e9, budgetBytes / 2, _ -> false),
            IndexSelectorTest::createSample,
            budgetBytes,
            _ -> 1e12,
            (index, queryCount) -> forecast.predictFactor(index, queryCount, 3_600_000))
        .selectIndexes(usages);
  }

  private List<Template> selectTemplates() {
    return selectIndexes().stream().map(Candidate::template).toList();
  }

  @Test
  void templateEndsOnceItsColumnIsAClusterKey() {
    var template = new LookupTemplate(1, ACCOUNT, List.of(AMOUNT));
    assertThat(template.fitsSchema(table.schema())).isTrue();
    TableSchema clustered =
        table.schema().copyWith(copy -> copy.clusterColumnIds = List.of(AMOUNT.column()));
    assertThat(template.fitsSchema(clustered)).isFalse();
  }

  @Test
  void indexNeedsRareKeysAndMustRepayItsBuild() {
    addQueries(100, 1000, createTemplate(KIND));
    addQueries(100, 1000, createTemplate(ACCOUNT));
    addQueries(100, 0.6, createTemplate(DEVICE));
    assertThat(selectTemplates()).containsExactly(createTemplate(ACCOUNT));
  }

  @Test
  void keyThatIsMostlyNullGetsAnIndex() {
    addQueries(100, 1000, createTemplate(SESSION));
    assertThat(selectTemplates()).containsExactly(createTemplate(SESSION));
  }

  @Test
  void longTextIsNotIncluded() {
    addQueries(100, 1000, createTemplate(ACCOUNT));
    addQueries(100, 300, createTemplate(ACCOUNT, NOTE));
    addQueries(100, 300, createTemplate(ACCOUNT, PAYLOAD));
    assertThat(selectTemplates()).containsExactly(createTemplate(ACCOUNT, NOTE));
  }

  @Test
  void manyRecentLookupsPredictTheSavingThatRepaysTheBuild() {
    addQueries(8, 2, createTemplate(ACCOUNT));
    addQueries(400, 2, createTemplate(DEVICE));
    assertThat(selectTemplates()).containsExactly(createTemplate(DEVICE));
    nowNanos += TimeUnit.HOURS.toNanos(4);
    assertThat(selectTemplates()).isEmpty();
  }

  @Test
  void firstIndexIncludesTheColumnsOfCostlyRecurringFetches() {
    addQueries(100, 1000, createTemplate(ACCOUNT));
    addQueries(50, 200, createTemplate(ACCOUNT, KIND));
    addQueries(50, 200, createTemplate(ACCOUNT, KIND, AMOUNT));
    addQueries(50, 1, createTemplate(ACCOUNT, NOTE));
    addQueries(1, 200, createTemplate(ACCOUNT, DEVICE));
    assertThat(selectTemplates()).containsExactly(createTemplate(ACCOUNT, KIND, AMOUNT));
  }

  @Test
  void smallBudgetGoesToLocatorsBeforeColumnsThatSaveLess() {
    addQueries(100, 1000, createTemplate(ACCOUNT));
    addQueries(100, 900, createTemplate(DEVICE));
    addQueries(100, 300, createTemplate(ACCOUNT, AMOUNT));
    assertThat(selectTemplates()).contains(createTemplate(ACCOUNT, AMOUNT));
    budgetRowBytes = 34;
    assertThat(selectTemplates()).containsExactly(createTemplate(ACCOUNT), createTemplate(DEVICE));
  }

  @Test
  void fullBudgetStillGivesColumnsToTheDaysThatAreReadMost() {
    budgetRowBytes = 50;
    addIndex(createTemplate(ACCOUNT), 8, Mode.AUTOMATIC);
    addQueries(100, 400, createTemplate(DEVICE));
    addQueries(100, 400, createTemplate(NOTE));
    addQueries(100, 10, createTemplate(ACCOUNT, AMOUNT));
    usages.getLast().dayNanos()[0] = 1e12;
    assertThat(selectIndexes())
        .filteredOn(candidate -> candidate.template().equals(createTemplate(ACCOUNT, AMOUNT)))
        .extracting(Candidate::getDayCount)
        .containsExactly(4);
  }

  @Test
  void existingIndexIsExtendedOrWidenedButNotRepeated() {
    addQueries(100, 1000, createTemplate(ACCOUNT));
    addQueries(100, 1000, createTemplate(ACCOUNT, AMOUNT));
    LearnedProjection recent = addIndex(createTemplate(ACCOUNT, AMOUNT), 4, Mode.AUTOMATIC);
    assertThat(selectIndexes()).extracting(Candidate::extended).containsExactly(recent);
    table = table.withLearnedProjections(List.of(recent.withDayCount(8)));
    assertThat(selectIndexes()).isEmpty();
    addQueries(100, 1000, createTemplate(ACCOUNT, KIND));
    assertThat(selectTemplates()).containsExactly(createTemplate(ACCOUNT, KIND, AMOUNT));
    addIndex(createTemplate(ACCOUNT), 4, Mode.BANNED);
    assertThat(selectIndexes()).isEmpty();
  }

  @Test
  void daysBeyondAWideIndexGetANarrowOneForTheirCostliestTemplate() {
    budgetRowBytes = 50;
    addIndex(createTemplate(ACCOUNT, KIND, DEVICE, AMOUNT, NOTE, PAYLOAD), 4, Mode.AUTOMATIC);
    addQueries(100, 10, createTemplate(ACCOUNT));
    addQueries(100, 10_000, createTemplate(ACCOUNT, KIND));
    assertThat(selectTemplates()).containsExactly(createTemplate(ACCOUNT, KIND));
  }

  @Test
  void narrowIndexIsNotExtendedShortlyBeforeAWiderOneIsRepaid() {
    addIndex(createTemplate(ACCOUNT), 4, Mode.AUTOMATIC);
    addQueries(4, 5, createTemplate(ACCOUNT));
    assertThat(selectTemplates()).containsExactly(createTemplate(ACCOUNT));
    addQueries(2, 2, createTemplate(ACCOUNT, KIND));
    assertThat(selectTemplates()).isEmpty();
    addQueries(2, 2, createTemplate(ACCOUNT, KIND));
    assertThat(selectTemplates()).containsExactly(createTemplate(ACCOUNT, KIND));
  }

  /** Returns the priority of each age class of an index that lacks {@code rowCount} rows a day. */
  private List<Double> listPriorities(LearnedProjection index, long rowCount, double rowNanos) {
    List<BuildStep.Task> tasks =
        IntStream.range(DAY_COUNT - index.dayCount(), DAY_COUNT)
            .mapToObj(day ->
                new BuildStep.Task(
                    new BuildStep.Target(index.id(), day),
                    List.of(),
                    Set.of(1L),
                    rowCount,
                    rowCount * rowNanos))
            .toList();
    return new BuildOrder(table, _ -> 0, () -> usages)
        .divideTasks(index, tasks).stream().map(BuildOrder.Backlog::priority).toList();
  }

  @Test
  void newestDaysOfACostlyIndexAreBuiltFirstByLoggedDemandAlone() {
    LearnedProjection costly = addIndex(createTemplate(ACCOUNT, AMOUNT), 8, Mode.AUTOMATIC);
    LearnedProjection cheap = addIndex(createTemplate(DEVICE), 4, Mode.AUTOMATIC);
    addQueries(100, 10, createTemplate(DEVICE));
    addQueries(100, 1, createTemplate(ACCOUNT, AMOUNT));
    usages.getLast().dayNanos()[0] = 1e12;
    assertThat(listPriorities(cheap, DAY_ROW_COUNT, 200).getFirst())
        .isStrictlyBetween(
            listPriorities(costly, DAY_ROW_COUNT, 1000).getLast(),
            listPriorities(costly, DAY_ROW_COUNT, 1000).getFirst());
    assertThat(listPriorities(cheap, DAY_ROW_COUNT / 100, 200))
        .containsExactly(BuildOrder.NEW_LOAD_PRIORITY);
  }

  @Test
  void widerIndexWithFewerDaysLeavesThemToTheNarrowOneToo() {
    LearnedProjection narrow = addIndex(createTemplate(ACCOUNT), 8, Mode.AUTOMATIC);
    addIndex(createTemplate(ACCOUNT, AMOUNT), 4, Mode.AUTOMATIC);
    assertThat(IndexSelector.listSuccessors(table, narrow)).isEmpty();
    LearnedProjection successor = addIndex(createTemplate(ACCOUNT, KIND), 8, Mode.AUTOMATIC);
    assertThat(IndexSelector.listSuccessors(table, narrow)).containsExactly(successor);
  }

  @Test
  void indexIsSupersededOnlyOnceAWiderOneHasItsDays() {
    LearnedProjection locator = addIndex(createTemplate(ACCOUNT), 8, Mode.AUTOMATIC);
    LearnedProjection wide = addIndex(createTemplate(ACCOUNT, AMOUNT), 8, Mode.AUTOMATIC);
    for (int firstDay : List.of(1, 0)) {
      table =
          table.withParts(
              Map.of(
                  Projection.BASE_ID,
                  createParts(Projection.BASE_ID, 0),
                  locator.id(),
                  createParts(locator.id(), 0),
                  wide.id(),
                  createParts(wide.id(), firstDay)));
      assertThat(IndexSelector.isSuperseded(table, locator)).isEqualTo(firstDay == 0);
      assertThat(IndexSelector.isSuperseded(table, wide)).isFalse();
    }
  }
}
