package dev.skipline.broker.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.ZoneOffsets;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.planner.fragment.FragmentedPlan;
import dev.skipline.planner.plan.PlanContext;
import dev.skipline.planner.plan.PlanFormatter;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Checks which work reaches the storage nodes. Answers are compared in the integration tests. */
class PushdownTest extends SessionFixture {
  /** Returns the description of the one query that {@code sql} sends for the calls table. */
  private String describeScan(String sql) {
    database.queries.clear();
    runSql(sql);
    List<TableQuery> scans =
        database.queries.stream()
            .filter(query -> query.table().schema().name().equals("calls"))
            .toList();
    assertThat(scans).hasSize(1);
    int width =
        switch (scans.getFirst().output()) {
          case ScanOutput.Groups groups -> groups.keys().size() + groups.aggregates().size();
          case ScanOutput output -> ((ScanOutput.Rows) output).columns().size();
        };
    TableQuery query = scans.getFirst();
    PlanContext context = new PlanContext(new ExpressionFactory(ZoneOffsets.UTC, 0));
    Plan scan =
        new Plan.RemoteScan(
            context.createScan(query.table()).table(),
            query.predicate(),
            query.output(),
            query.groupSelection(),
            Collections.nCopies(width, new ColumnReference(0, DataType.UNKNOWN)));
    return PlanFormatter.formatPlan(
            scan, context, stage -> new FragmentedPlan(stage, List.of()), _ -> List.of())
        .stream()
        .skip(1)
        .map(String::strip)
        .collect(Collectors.joining("; "));
  }

  @Test
  void pushesFilterProjectionAndLimit() {
    assertThat(describeScan("SELECT id + 1 FROM calls WHERE tower = 2 LIMIT 5 OFFSET 2"))
        .isEqualTo("Output: (id + 1); Limit: 7; Filter: (tower = 2)");
  }

  @Test
  void pushesTopRowsButNotFullSort() {
    assertThat(describeScan("SELECT id FROM calls ORDER BY seconds DESC LIMIT 3"))
        .isEqualTo("Output: id, seconds; Top 3: seconds DESC");
    assertThat(describeScan("SELECT id FROM calls ORDER BY id OFFSET 3")).isEqualTo("Output: id");
  }

  @Test
  void pushesGroupingDistinctAndHaving() {
    assertThat(describeScan("SELECT DISTINCT tower FROM calls")).isEqualTo("Distinct: tower");
    assertThat(
            describeScan(
                "SELECT load_version(), count(*) FROM calls GROUP BY tower HAVING tower > 1 AND count(*) > 1 LIMIT 1"))
        .isEqualTo("Aggregate: count(*) by tower; Having: ($2 > 1); Filter: (tower > 1)");
  }

  @Test
  void computesNumericsOfMixedScalesInFixedPoint() {
    assertThat(
            describeScan(
                "SELECT count(*) FROM (SELECT coalesce(charge, 0) AS c FROM calls) s WHERE c > 1"))
        .isEqualTo("Aggregate: count(*); Filter: (coalesce(charge, 0.00) > 1.00)");
    assertThat(
            describeScan(
                "SELECT tower, sum(CASE WHEN id > 5 THEN charge ELSE 0 END) FROM calls GROUP BY 1 HAVING count(*) > 1 ORDER BY 2 DESC LIMIT 3"))
        .isEqualTo(
            "Aggregate: sum(case((id > 5), charge, 0.00)), max(case(((id > 5) AND (NOT (charge IS NULL))), 2, NULL)), count(*) by tower; Having: ($4 > 1); Top 3: 2 DESC");
  }

  @Test
  void mergesSubqueriesAndCommonTables() {
    assertThat(
            describeScan(
                "WITH c AS (SELECT *, tower * 2 AS t FROM calls) SELECT max(id) FROM (SELECT * FROM c) s WHERE t = 4"))
        .isEqualTo("Aggregate: max(id); Filter: ((tower * 2) = 4)");
    assertThat(
            describeScan(
                "SELECT tower, max(id) FROM (SELECT id, tower FROM calls UNION ALL SELECT 1, 1) u WHERE id < 9 GROUP BY 1"))
        .isEqualTo("Aggregate: max(id) by tower; Filter: (id < 9)");
  }

  @Test
  void keepsFiltersAboveLimitsAndWindows() {
    assertThat(describeScan("SELECT * FROM (SELECT id FROM calls LIMIT 5) s WHERE id = 1"))
        .isEqualTo("Output: id; Limit: 5");
    assertThat(
            describeScan(
                "SELECT * FROM (SELECT id, tower, rank() OVER (PARTITION BY tower ORDER BY id) FROM calls) s WHERE id = 1 AND tower = 1"))
        .isEqualTo("Output: id, tower; Filter: (tower = 1)");
  }

  @Test
  void turnsSubqueryResultsIntoConstants() {
    assertThat(
            describeScan(
                "SELECT id FROM calls WHERE tower IN (SELECT tower FROM towers) AND id < (SELECT max(tower) FROM towers)"))
        .isEqualTo("Output: id; Filter: ((id < 3) AND (tower IN (1, 2, 3)))");
    assertThat(
            describeScan("WITH p AS (SELECT 5 AS low) SELECT id FROM calls, p WHERE id < low + 1"))
        .isEqualTo("Output: id; Filter: (id < 6)");
  }

  @Test
  void filtersByJoinKeysAndAggregatesBeforeJoining() {
    assertThat(
            describeScan(
                "SELECT region, avg(seconds) FROM calls LEFT JOIN towers USING (tower) WHERE region = 'north' GROUP BY 1"))
        .startsWith("Aggregate: avg(seconds) by subscript('{north}', lookup(tower,")
        .endsWith("; Filter: (tower IN (1, 2))");
    assertThat(
            describeScan(
                "SELECT region, count(id) FROM towers LEFT JOIN calls USING (tower) GROUP BY 1"))
        .isEqualTo("Aggregate: count(id) by tower; Filter: (tower IN (1, 2, 3))");
  }

  @Test
  void joinsSmallTableInScanForOtherAggregatesAndTopRows() {
    assertThat(
            describeScan(
                "SELECT region, count(DISTINCT id) FROM calls JOIN towers USING (tower) GROUP BY 1"))
        .startsWith("Aggregate: count(DISTINCT id) by subscript(");
    assertThat(
            describeScan(
                "SELECT id, region FROM calls LEFT JOIN towers USING (tower) ORDER BY id LIMIT 2"))
        .endsWith("; Top 2: id");
  }

  @Test
  void constantSortKeyDoesNotPreventTopGroups() {
    assertThat(
            describeScan(
                "SELECT 1 AS one, tower, count(*) FROM calls GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 5"))
        .contains("Top 5: 3 DESC, 2");
  }

  @Test
  void computesGroupingSetsFromOneScan() {
    assertThat(describeScan("SELECT tower, id, avg(seconds) FROM calls GROUP BY CUBE (tower, id)"))
        .isEqualTo("Aggregate: sum(seconds), count(seconds) by tower, id");
  }

  @Test
  void turnsExistsOnSmallTableIntoKeyList() {
    assertThat(
            describeScan(
                "SELECT count(*) FROM calls c WHERE EXISTS (SELECT FROM towers t WHERE t.tower = c.tower AND region = 'north')"))
        .isEqualTo("Aggregate: count(*); Filter: (tower IN (1, 2))");
  }

  @Test
  void derivesJoinKeyAndFiltersFromDisjunction() {
    assertThat(
            describeScan(
                "SELECT id FROM calls c, towers t WHERE (c.tower = t.tower AND id = 1 AND t.tower = 1) OR (t.tower = c.tower AND id = 2 AND t.tower = 2)"))
        .contains("Filter: (((id = 1) OR (id = 2)) AND (tower IN (1, 2))");
  }

  @Test
  void groupsByBucketOfRangeJoin() {
    assertThat(
            describeScan(
                "SELECT n, count(*) FROM calls JOIN generate_series(0::bigint, 20, 10) n ON id >= n AND id < n + 10 GROUP BY 1"))
        .startsWith(
            "Aggregate: count(*) by floor_element('{0,10,20,30}', id); Filter: ((id >= 0) AND (id <= 29)");
  }

  @Test
  void runsUnrepeatableCommonTableOnce() {
    assertThat(
            describeScan(
                "WITH t AS (SELECT tower, sum(seconds * 0.1::float8) s FROM calls GROUP BY 1) SELECT tower FROM t WHERE s = (SELECT max(s) FROM t)"))
        .endsWith("by tower");
    assertThat(
            runSql("WITH r AS (SELECT random() x), s AS (TABLE r) SELECT a.x = b.x FROM s a, s b"))
        .containsExactly("t");
  }

  @Test
  void keepsVolatileCallsOnBroker() {
    assertThat(describeScan("SELECT count(*) FROM calls WHERE random() < 0.5 AND id > 1"))
        .isEqualTo("Output:; Filter: (id > 1)");
    assertThat(runSql("SELECT count(*) FROM (SELECT random() x FROM calls) s WHERE x <> x"))
        .containsExactly("0");
  }

  @Test
  void hintsTopGroupsUnlessBrokerFiltersOrComputesThem() {
    String groups = "SELECT count(*) AS n, tower + 1 FROM calls GROUP BY tower ";
    assertThat(describeScan(groups + "ORDER BY n DESC, tower LIMIT 2 OFFSET 1"))
        .endsWith("; Top 3: 2 DESC, 1");
    assertThat(describeScan(groups + "ORDER BY n, 2 LIMIT 2")).doesNotContain("Top");
    assertThat(describeScan(groups + "HAVING max(id) > 0 ORDER BY n LIMIT 2"))
        .endsWith("; Having: ($3 > 0); Top 2: 2");
    assertThat(describeScan(groups + "HAVING max(id) > random() ORDER BY n LIMIT 2"))
        .doesNotContain("Having", "Top");
  }

  @Test
  void reducesFilteringJoinToPredicatesOnBothInputs() {
    assertThat(
            describeScan(
                "SELECT count(*) FROM calls c JOIN towers t ON t.tower = c.tower WHERE c.tower > 1"))
        .isEqualTo("Aggregate: count(*); Filter: ((tower > 1) AND (tower IN (2, 3)))");
    assertThat(Expressions.toSql(database.queries.getFirst().predicate(), _ -> "t.tower"))
        .isEqualTo("(t.tower > 1)");
  }
}
