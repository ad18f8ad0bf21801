package dev.skipline.planner.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.access.Rights;
import dev.skipline.core.codec.RecordCodec;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.ZoneOffsets;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.engine.plan.BrokerFunction;
import dev.skipline.engine.plan.JoinKind;
import dev.skipline.engine.plan.Plan;
import dev.skipline.planner.binder.BindContext;
import dev.skipline.planner.binder.BindingEnvironment;
import dev.skipline.planner.binder.DeclaredNumerics;
import dev.skipline.planner.binder.NamedRelation;
import dev.skipline.planner.binder.Parameters;
import dev.skipline.planner.database.ColumnStatistics;
import dev.skipline.planner.database.TableStatistics;
import dev.skipline.planner.fragment.FragmentedPlan;
import dev.skipline.planner.plan.PlanContext;
import dev.skipline.planner.plan.PlanFormatter;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlParser;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Binds and optimizes queries on tables that have statistics but no rows. */
class StagedPlanTest implements BindingEnvironment {
  private final ExpressionFactory factory = new ExpressionFactory(ZoneOffsets.UTC, 0);
  private final Map<String, Table> tables = new HashMap<>();
  private final Map<String, Long> maximumsByColumn =
      Map.of(
          "tower",
          50_000L,
          "subscriber",
          40_000_000L,
          "region",
          20L,
          "seconds",
          3600L,
          "plan",
          10L,
          "country",
          5L);
  private BindContext pass;

  StagedPlanTest() {
    addTable("calls", 1_000_000_000, "tower", "subscriber", "seconds");
    addTable("subscribers", 40_000_000, "subscriber", "plan");
    addTable("towers", 50_000, "tower", "region");
    addTable("regions", 20, "region", "country");
  }

  @Test
  void readsSmallestInputFirstAndFiltersTheNextByItsKeys() {
    StagedPlan plan =
        planQuery(
            "SELECT count(*) FROM calls c, towers t, regions r WHERE c.tower = t.tower AND t.region = r.region AND country = 1");
    StagedPlan.Stage regions = plan.findNextStage();
    assertThat(formatPlan(regions.plan()))
        .contains("Storage scan of regions")
        .doesNotContain("towers");
    completeStage(plan, regions, 3, 4);
    StagedPlan.Stage towers = plan.findNextStage();
    assertThat(formatPlan(towers.plan())).contains("Storage scan of towers", "(region IN (3, 4))");
    completeStage(plan, towers, 17, 18, 90);
    assertThat(plan.findNextStage()).isNull();
    assertThat(formatPlan(plan.buildFinalPlan()))
        .contains("Aggregate: count(*)", "(tower IN (17, 18, 90))")
        .doesNotContain("Hash join");
    assertThat(plan.collectStageIds()).hasSize(1);
  }

  @Test
  void nullSafeComparisonsAreHashKeys() {
    for (String condition :
        List.of(
            "c.subscriber IS NOT DISTINCT FROM s.subscriber",
            "(s.subscriber IS NULL AND c.subscriber IS NULL) OR c.subscriber = s.subscriber")) {
      for (String join : List.of("JOIN subscribers s ON %s", "FULL JOIN subscribers s ON %s")) {
        assertThat(
                formatPlan(
                    planQuery("SELECT seconds FROM calls c " + join.formatted(condition))
                        .buildFinalPlan()))
            .containsPattern("Hash join \\(\\w+\\): coalesce");
      }
    }
  }

  @Test
  void buildsOnSmallerOfTwoLargeInputsWithoutReadingItAhead() {
    StagedPlan plan =
        planQuery("SELECT seconds, plan FROM subscribers JOIN calls USING (subscriber)");
    assertThat(plan.findNextStage()).isNull();
    assertThat(formatPlan(plan.buildFinalPlan()))
        .containsSubsequence("Hash join (INNER)", "scan of calls", "scan of subscribers");
  }

  @Test
  void finishedStagesDoNotFilterEachOtherForever() {
    Random random = new Random(1);
    Function<List<String>, String> choose = values -> values.get(random.nextInt(values.size()));
    List<String> inputs =
        List.of(
            "regions",
            "(SELECT * FROM regions ORDER BY country LIMIT 1)",
            "(SELECT * FROM regions UNION ALL SELECT * FROM regions)");
    List<String> kinds = List.of("INNER", "LEFT", "RIGHT");
    List<String> keys = List.of("r%d.region", "r%d.country", "coalesce(r%d.region, 1)");
    for (int trial = 0; trial < 500; trial++) {
      StringBuilder sql = new StringBuilder("SELECT count(*) FROM " + choose.apply(inputs) + " r0");
      for (int index = 1; index < 5; index++) {
        sql.append(
            " %s JOIN %s r%d ON %s = %s"
                .formatted(
                    choose.apply(kinds),
                    choose.apply(inputs),
                    index,
                    choose.apply(keys).formatted(index),
                    choose.apply(keys).formatted(random.nextInt(index))));
      }
      StagedPlan plan = planQuery(sql.toString());
      // Only the first stages find rows.
      int nonEmptyCount = random.nextInt(3);
      for (int count = 0; count < 30 && plan.findNextStage() != null; count++) {
        long[] values = count < nonEmptyCount ? new long[] {1, 2} : new long[0];
        completeStage(plan, plan.findNextStage(), values);
      }
      assertThat(plan.findNextStage()).as("trial %d: %s", trial, sql).isNull();
    }
  }

  @Test
  void subqueriesMayRaiseJoinInputsAbove64() {
    StringBuilder sql = new StringBuilder("SELECT r0.country FROM regions r0");
    for (int index = 1; index < 64; index++) {
      sql.append(" JOIN regions r").append(index).append(" USING (region)");
    }
    sql.append(" WHERE r0.country < (SELECT max(tower) FROM towers t WHERE t.region = r1.country)");
    assertThat(formatPlan(planQuery(sql.toString()).buildFinalPlan()).split("Hash join", -1))
        .hasSize(65);
  }

  @Test
  void doesNotRepeatStageThatProvedTooLarge() {
    StagedPlan plan =
        planQuery(
            "SELECT seconds FROM calls JOIN subscribers s USING (subscriber) WHERE s.plan + s.subscriber = 7");
    plan.abandonStage(plan.findNextStage());
    assertThat(plan.findNextStage()).isNull();
  }

  @Test
  void filtersDecorrelatedAggregateByKeysOfOuterRows() {
    StagedPlan plan =
        planQuery(
            "SELECT (SELECT max(seconds) FROM calls c WHERE c.subscriber = s.subscriber) FROM subscribers s WHERE subscriber BETWEEN 5 AND 9");
    completeStage(plan, plan.findNextStage(), 6, 8);
    assertThat(formatPlan(plan.buildFinalPlan()))
        .containsSubsequence(
            "scan of calls", "max(seconds) by subscriber", "(subscriber IN (6, 8))");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "EXISTS (SELECT FROM subscribers s WHERE s.subscriber = c.subscriber AND plan <> seconds) | SEMI",
        "NOT EXISTS (SELECT FROM subscribers s WHERE s.subscriber = c.subscriber) | ANTI",
        "subscriber NOT IN (SELECT subscriber FROM subscribers) | ANTI",
        "seconds > (SELECT avg(plan) FROM subscribers s WHERE s.subscriber = c.subscriber) | INNER"
      })
  void turnsSubqueriesOfLargeTablesIntoJoins(String predicate, JoinKind kind) {
    assertThat(
            formatPlan(planQuery("SELECT tower FROM calls c WHERE " + predicate).buildFinalPlan()))
        .contains("Hash join (" + kind + ")")
        .doesNotContain("subquery");
  }

  @Test
  void onlyRequestsResultOfUncorrelatedSubquery() {
    planQuery("SELECT tower FROM calls WHERE seconds > (SELECT avg(seconds) FROM calls)");
    assertThat(pass.getSubqueryResults().drainRequests()).hasSize(1);
  }

  @Test
  void inlinesCommonTableUnlessItsResultIsSmall() {
    String sql =
        "WITH g AS (SELECT %s AS k, count(*) AS n FROM calls GROUP BY 1) SELECT a.n FROM g a JOIN g b ON a.k = b.n";
    assertThat(formatPlan(planQuery(sql.formatted("tower")).buildFinalPlan()))
        .contains("Broker scan of g");
    assertThat(formatPlan(planQuery(sql.formatted("subscriber")).buildFinalPlan()))
        .doesNotContain("Broker scan");
  }

  @Test
  void finalPlanSurvivesTheMessageCodec() {
    Plan plan =
        planQuery(
                "SELECT DISTINCT ON (plan) plan, lag(seconds) OVER (PARTITION BY subscriber ORDER BY tower) FROM calls FULL JOIN subscribers USING (subscriber) ORDER BY 1 LIMIT 9")
            .buildFinalPlan();
    assertThat(RecordCodec.decode(Plan.class, RecordCodec.encode(Plan.class, plan)))
        .isEqualTo(plan);
  }

  private StagedPlan planQuery(String sql) {
    pass = new BindContext(this, Parameters.ofValues(List.of()));
    return new StagedPlan(pass.bindQuery(SqlParser.parseQuery(sql)).plan(), pass.getPlanContext());
  }

  /** Gives every column of the stage the same {@code values}. */
  private void completeStage(StagedPlan plan, StagedPlan.Stage stage, long... values) {
    plan.completeStage(
        stage,
        pass.getPlanContext().addStage(Plan.Values.SINGLE_ROW),
        new Batch(
            values.length,
            Collections.nCopies(stage.plan().outputs().size(), LongVector.of(values))));
  }

  private String formatPlan(Plan plan) {
    return String.join(
        "\n",
        PlanFormatter.formatPlan(
            plan,
            pass.getPlanContext(),
            whole -> new FragmentedPlan(whole, List.of()),
            _ -> List.of()));
  }

  private void addTable(String name, long rowCount, String... columnNames) {
    List<Column> columns =
        IntStream.range(0, columnNames.length)
            .mapToObj(index -> new Column(index + 1, columnNames[index], DataType.BIGINT))
            .toList();
    Part part =
        new Part(
            Projection.BASE_ID,
            Part.NO_DAY,
            0,
            0,
            rowCount,
            1,
            List.of(),
            new StoredFile(new FileId(tables.size(), 0), 0, 0, List.of()),
            List.of());
    tables.put(
        name,
        new Table(
            new TableSchema(tables.size(), name, 0, columns, null, List.of(), List.of(), 0),
            Map.of(Projection.BASE_ID, PartSet.EMPTY.replaceParts(List.of(), List.of(part)))));
  }

  @Override
  public TableStatistics getStatistics() {
    return (table, columnId) -> {
      double maximum = maximumsByColumn.get(table.schema().getColumn(columnId).name());
      return new ColumnStatistics(maximum, 1, maximum);
    };
  }

  @Override
  public Batch runQuery(BindContext firstPass, Function<BindContext, Plan> binder) {
    throw new AssertionError("planning ran a query");
  }

  @Override
  public Batch runPlan(Plan plan, PlanContext context) {
    throw new AssertionError("planning ran a plan");
  }

  @Override
  public ExpressionFactory getFactory() {
    return factory;
  }

  @Override
  public NamedRelation findRelation(RelationName name) {
    return new NamedRelation.Stored(
        new RelationName(RelationName.PUBLIC_SCHEMA, name.name()), tables.get(name.name()));
  }

  @Override
  public Rights getRights() {
    return Rights.ofAdministrators(Map.of(), Namespace.INITIAL);
  }

  @Override
  public void markRestricted() {}

  @Override
  public BrokerFunction findFunction(String name) {
    return null;
  }

  @Override
  public DeclaredNumerics getDeclaredNumerics() {
    return new DeclaredNumerics();
  }

  @Override
  public MemoryBudget getMemory() {
    return new MemoryBudget("test", Long.MAX_VALUE, null);
  }
}
