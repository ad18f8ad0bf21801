package dev.skipline.ingest.learning;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Timestamps;
import dev.skipline.planner.access.Coarsening;
import dev.skipline.planner.access.workload.AgeClasses;
import dev.skipline.planner.access.workload.GroupTemplate;
import dev.skipline.planner.access.workload.WorkloadLog.TemplateUsage;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SelectorTest {
  private static final long DAY_ROW_COUNT = 10_000_000;
  private static final int DAY_COUNT = 40;
  private static final int SMALL_COLUMN_COUNT = 30;
  private static final ExpressionFactory FACTORY = new ExpressionFactory(ZoneOffset.UTC, 0);
  private static final ColumnReference TOWER = new ColumnReference(2, DataType.INTEGER);
  private static final ColumnReference PHONE = new ColumnReference(3, DataType.TEXT);

  private final List<TemplateUsage> usages = new ArrayList<>();
  private Table table = createTable();
  private double evaluationNanos;

  private static ColumnReference getSmallColumn(int index) {
    return new ColumnReference(4 + index, DataType.INTEGER);
  }

  private static Table createTable() {
    List<Column> columns = new ArrayList<>();
    columns.add(new Column(1, "ts", DataType.TIMESTAMP));
    columns.add(new Column(2, "tower", DataType.INTEGER));
    columns.add(new Column(3, "phone", DataType.TEXT));
    IntStream.range(0, SMALL_COLUMN_COUNT)
        .forEach(index -> columns.add(new Column(4 + index, "c" + index, DataType.INTEGER)));
    return new Table(
        new TableSchema(1, "calls", 0, columns, 1, List.of(2), List.of(), 0),
        Map.of(Projection.BASE_ID, createParts(Projection.BASE_ID, DAY_ROW_COUNT)));
  }

  private static PartSet createParts(int projectionId, long dayRowCount) {
    List<Part> parts = new ArrayList<>();
    for (int day = 0; day < DAY_COUNT; day++) {
      StoredFile file = new StoredFile(new FileId(1 + projectionId, day), 1, 0, List.of(1));
      long start = day * Timestamps.MICROS_PER_DAY;
      parts.add(
          new Part(
              projectionId,
              day,
              start,
              start + Timestamps.MICROS_PER_DAY - 1,
              dayRowCount,
              1,
              List.of(1L),
              file,
              List.of(file)));
    }
    return PartSet.EMPTY.replaceParts(List.of(), parts);
  }

  /** Adds a built rollup of all days, whose ID follows the earlier ones from 1. */
  private void addRollup(long dayRowCount, @Nullable String buildError, Expression... keys) {
    List<LearnedProjection> projections = new ArrayList<>(table.learnedProjections());
    int id = projections.size() + 1;
    GroupTemplate template = createTemplate(keys);
    projections.add(
        new LearnedProjection(
            createRollup(id, template),
            LearnedProjection.ALL_DAYS,
            5,
            buildError == null ? LearnedProjection.Mode.AUTOMATIC : LearnedProjection.Mode.BANNED,
            buildError));
    Map<Integer, PartSet> parts = new HashMap<>(table.partsByProjection());
    parts.put(id, buildError == null ? createParts(id, dayRowCount) : PartSet.EMPTY);
    table = table.withParts(parts).withLearnedProjections(projections);
  }

  private Projection createRollup(int id, GroupTemplate template) {
    return Projection.Rollup.create(
            "", template.listRollupKeys(table.schema()), template.aggregates(), "", null)
        .copyWith(id, "learned_" + id, true);
  }

  private static GroupTemplate createTemplate(Expression... keys) {
    return new GroupTemplate(
        1, List.of(keys), List.of(AggregateCall.COUNT_ROWS), Timestamps.MICROS_PER_DAY);
  }

  /** Every expression is independent of the others. A small column has 10 values. */
  private RowSample createSample(Collection<Expression> expressions) {
    RowSample sample = new RowSample(DAY_ROW_COUNT);
    for (Expression expression : expressions) {
      int valueCount =
          expression.equals(PHONE)
              ? Integer.MAX_VALUE
              : expression.equals(TOWER)
                  ? 8000
                  : expression.type().equals(DataType.BOOLEAN) ? 2 : 10;
      sample.addValues(
          expression,
          new Random(expression.toString().hashCode())
              .ints(RowSample.MAX_ROW_COUNT, 0, valueCount)
              .toArray());
      sample.setRowNanos(expression, evaluationNanos);
    }
    return sample;
  }

  /** Logs queries of the newest {@code classCount} age classes, at 5 ns a row. */
  private void addQueries(int queryCount, int classCount, Expression... keys) {
    RowCounts rowCounts = RowCounts.of(table);
    double[] nanos = new double[AgeClasses.COUNT];
    Arrays.setAll(
        nanos,
        ageClass ->
            ageClass < classCount
                ? 5.0 * queryCount * rowCounts.countRows(ageClass, ageClass + 1)
                : 0);
    usages.add(
        new TemplateUsage(
            createTemplate(keys),
            queryCount,
            (double) queryCount * rowCounts.countRows(0, classCount),
            nanos,
            new double[nanos.length]));
  }

  private Appraiser createAppraiser() {
    return new Appraiser(RowCounts.of(table), 1e9, 1e10, _ -> false);
  }

  private List<Candidate> selectRollups() {
    return runSearch().candidates();
  }

  private RollupSelector.Selection runSearch() {
    return RollupSelector.selectRollups(
        table,
        createAppraiser(),
        this::createSample,
        usages,
        new RollupSelector.Capacity(8, 1e10, 64));
  }

  private List<Set<Expression>> selectKeys() {
    return selectRollups().stream()
        .map(candidate -> Set.copyOf(((GroupTemplate) candidate.template()).keys()))
        .toList();
  }

  @Test
  void queriesThatNeverRepeatGetNoRollup() {
    for (int index = 0; index < SMALL_COLUMN_COUNT; index++) {
      addQueries(1, AgeClasses.COUNT, getSmallColumn(index));
    }
    assertThat(selectRollups()).isEmpty();
  }

  @Test
  void rollupsMergeOnlyWhileThatPays() {
    addQueries(30, AgeClasses.COUNT, getSmallColumn(0));
    addQueries(20, AgeClasses.COUNT, getSmallColumn(1));
    addQueries(25, AgeClasses.COUNT, TOWER, getSmallColumn(2));
    addQueries(1000, AgeClasses.COUNT, PHONE);
    assertThat(selectKeys())
        .containsExactlyInAnyOrder(
            Set.of(getSmallColumn(0), getSmallColumn(1)), Set.of(TOWER, getSmallColumn(2)));
  }

  @Test
  void cubeServesCombinationsThatNoQueryHasHad() {
    for (int first = 0; first < 4; first++) {
      for (int second = 0; second < first; second++) {
        addQueries(4, AgeClasses.COUNT, getSmallColumn(second), getSmallColumn(first));
      }
    }
    assertThat(selectKeys())
        .containsExactly(
            Set.of(getSmallColumn(0), getSmallColumn(1), getSmallColumn(2), getSmallColumn(3)));
  }

  @Test
  void keyThatIsCostlyToEvaluateMustRepayThat() {
    Expression predicate =
        FACTORY.createCall(">", PHONE, new Expression.Constant("5", DataType.TEXT));
    addQueries(50, AgeClasses.COUNT, predicate);
    assertThat(selectKeys()).hasSize(1);
    evaluationNanos = 1000;
    assertThat(selectKeys()).isEmpty();
  }

  @Test
  void manyQueriesGetARollupBeforeTheyHaveRepaidIt() {
    evaluationNanos = 250;
    addQueries(
        20,
        AgeClasses.COUNT,
        FACTORY.createCall(">", PHONE, new Expression.Constant("5", DataType.TEXT)));
    assertThat(selectRollups())
        .singleElement()
        .matches(candidate -> candidate.savedNanos() < candidate.buildNanos());
  }

  @Test
  void largeRollupIsNotBuiltBeforeItsQueriesHaveRepaidIt() {
    Expression predicate =
        FACTORY.createCall(">", PHONE, new Expression.Constant("5", DataType.TEXT));
    addQueries(30, AgeClasses.COUNT, TOWER, getSmallColumn(0), predicate);
    assertThat(selectRollups()).isEmpty();
    addQueries(200, AgeClasses.COUNT, TOWER, getSmallColumn(0), predicate);
    assertThat(selectRollups())
        .singleElement()
        .matches(candidate -> candidate.savedNanos() > candidate.buildNanos());
  }

  @Test
  void rollupCoversOnlyTheDaysThatRepayIt() {
    addQueries(50, 2, getSmallColumn(0));
    assertThat(selectRollups()).singleElement().extracting(Candidate::getDayCount).isEqualTo(8);
  }

  @Test
  void prefixServesPatternsWithAnyLiteral() {
    for (String pattern : List.of("353%", "441%", "331%", "491%")) {
      addQueries(
          1,
          AgeClasses.COUNT,
          FACTORY.createCall("like", PHONE, new Expression.Constant(pattern, DataType.TEXT)));
    }
    assertThat(selectKeys())
        .containsExactly(Set.of(requireNonNull(new Coarsening(PHONE, 3).toExpression())));
  }

  @Test
  void frequentPredicateWithAnIdentifyingConstantIsNoKey() {
    addQueries(
        100,
        AgeClasses.COUNT,
        FACTORY.createCall(">", PHONE, new Expression.Constant("+35799123", DataType.TEXT)));
    assertThat(selectKeys()).isEmpty();
    addQueries(
        100,
        AgeClasses.COUNT,
        FACTORY.createCall("like", PHONE, new Expression.Constant("+357%", DataType.TEXT)));
    assertThat(selectKeys())
        .containsExactly(Set.of(requireNonNull(new Coarsening(PHONE, 4).toExpression())));
  }

  @Test
  void predicateBecomesAKeyOnlyOnceItOutlivesASession() {
    Expression predicate =
        FACTORY.createCall(">", PHONE, new Expression.Constant("5", DataType.TEXT));
    addQueries(8, AgeClasses.COUNT, predicate);
    assertThat(selectKeys()).isEmpty();
    addQueries(12, AgeClasses.COUNT, predicate);
    assertThat(selectKeys()).containsExactly(Set.of(predicate));
  }

  @Test
  void columnWithManyValuesNeedsMoreThanOneSessionOfPredicates() {
    addQueries(
        12,
        AgeClasses.COUNT,
        FACTORY.createCall(">", TOWER, new Expression.Constant(5L, DataType.INTEGER)));
    assertThat(selectKeys()).isEmpty();
    addQueries(
        12,
        AgeClasses.COUNT,
        FACTORY.createCall(">", TOWER, new Expression.Constant(9L, DataType.INTEGER)));
    assertThat(selectKeys()).containsExactly(Set.of(TOWER));
  }

  @Test
  void largeRollupNeedsMoreThanOneSession() {
    addQueries(14, AgeClasses.COUNT, TOWER, getSmallColumn(0));
    assertThat(selectKeys()).isEmpty();
    addQueries(14, AgeClasses.COUNT, TOWER, getSmallColumn(0));
    assertThat(selectKeys()).hasSize(1);
  }

  @Test
  void rollupIsRedundantOnlyIfAWiderOneIsNearlyAsCheap() {
    addRollup(10, null, getSmallColumn(0));
    addRollup(80_000, null, TOWER, getSmallColumn(0));
    addQueries(5, AgeClasses.COUNT, getSmallColumn(0));
    addQueries(50, AgeClasses.COUNT, TOWER);
    assertThat(runSearch().redundant()).isEqualTo(table.findLearnedProjection(1));
    addQueries(500, AgeClasses.COUNT, getSmallColumn(0));
    assertThat(runSearch().redundant()).isNull();
  }

  /** The sample predicts 10 rows a day for the narrow rollup. */
  @Test
  void rollupThatIsLargerThanPredictedIsNotDroppedAndChosenAgain() {
    addRollup(80_000, null, TOWER, getSmallColumn(0));
    addQueries(500, AgeClasses.COUNT, getSmallColumn(0));
    addQueries(50, AgeClasses.COUNT, TOWER);
    assertThat(selectKeys()).contains(Set.of(getSmallColumn(0)));
    addRollup(80_000, null, getSmallColumn(0));
    assertThat(runSearch().redundant()).isNull();
    usages.removeFirst();
    assertThat(runSearch().redundant()).isEqualTo(table.findLearnedProjection(2));
  }

  @Test
  void cubeThatExceededItsLimitLeavesItsQueriesToNarrowerRollups() {
    addQueries(50, AgeClasses.COUNT, getSmallColumn(0));
    addQueries(50, AgeClasses.COUNT, getSmallColumn(1));
    addRollup(0, "53400", getSmallColumn(0), getSmallColumn(1));
    assertThat(selectKeys())
        .containsExactlyInAnyOrder(Set.of(getSmallColumn(0)), Set.of(getSmallColumn(1)));
  }

  @ParameterizedTest
  @EnumSource
  void existingOrBannedRollupIsNotChosenAgain(LearnedProjection.Mode mode) {
    addQueries(50, AgeClasses.COUNT, getSmallColumn(0));
    GroupTemplate template = (GroupTemplate) selectRollups().getFirst().template();
    Projection rollup = createRollup(1, template);
    table =
        table.withLearnedProjections(
            List.of(new LearnedProjection(rollup, LearnedProjection.ALL_DAYS, 5, mode, null)));
    assertThat(selectRollups()).isEmpty();
  }
}
