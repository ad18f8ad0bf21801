package dev.skipline.broker.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TimeZones;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Reads a view as an earlier release stored it: with no time zone, and one scale for a CASE. */
class EarlierViewTest extends SessionFixture {
  @Test
  void viewWhoseTextIsNowInvalidDoesNotHideOtherColumns() {
    database.declareRollup(
        "towers",
        Projection.Rollup.create(
            "spans",
            List.of(new ColumnReference(1, DataType.INTEGER)),
            List.of(),
            "SELECT tower, interval '1 quarter' FROM towers GROUP BY 1",
            null));

    assertThat(runSql("SELECT count(*) FROM pg_attribute WHERE attname = 'region'"))
        .containsExactly("1");
  }

  @Test
  void viewWhoseNamesAreNowInvalidFailsAlone() {
    database.declareRollup(
        "towers",
        Projection.Rollup.create(
            "names",
            List.of(new ColumnReference(2, DataType.TEXT)),
            List.of(),
            "SELECT region AS name FROM towers GROUP BY name COLLATE \"C\"",
            "UTC"));

    assertThat(runSql("SELECT count(*) FROM pg_attribute WHERE attname = 'region'"))
        .containsExactly("1");
    assertThat(runSql("SELECT count(*) FROM pg_class WHERE relname = 'names'"))
        .containsExactly("1");
    assertThatThrownBy(() -> runSql("TABLE names"))
        .hasMessageContaining("materialized view \"names\"");
  }

  @Test
  void keepsTheStoredMeaningOfKeysAndAggregates() {
    ExpressionFactory factory = new ExpressionFactory(TimeZones.parseName("UTC"), 0);
    Expression prefix =
        factory.createCall(
            "substring",
            new ColumnReference(2, DataType.TEXT),
            new Constant(1L, DataType.INTEGER),
            new Constant(3L, DataType.INTEGER));
    database.declareRollup(
        "towers",
        Projection.Rollup.create(
            "prefixes",
            List.of(prefix),
            List.of(factory.createAggregate("count", List.of(prefix), false, Expression.TRUE)),
            "SELECT substring(region FROM '1' FOR '3'), count(substring(region FROM '1' FOR '3')) FROM towers GROUP BY 1",
            "UTC"));

    assertThat(runSql("SELECT * FROM prefixes ORDER BY 1")).containsExactly("nor|2", "sou|1");
  }

  @Test
  void doesNotRepeatACorrectedConversion() {
    runSql("CREATE TABLE codes (fixed char(4), varying varchar(6))");
    runSql("COPY codes FROM STDIN", "a,\n,a ");
    ExpressionFactory factory = new ExpressionFactory(TimeZones.parseName("UTC"), 0);
    Expression code =
        factory.createCall(
            "coalesce",
            factory.createCast(new ColumnReference(1, DataType.ofChar(4)), DataType.TEXT),
            factory.createCast(new ColumnReference(2, DataType.ofVarchar(6)), DataType.TEXT));
    String query = "SELECT count(DISTINCT coalesce(fixed, varying)) FROM codes";
    AggregateCall count = factory.createAggregate("count", List.of(code), true, Expression.TRUE);
    database.declareRollup(
        "codes", Projection.Rollup.create("counts", List.of(), List.of(count), query, "UTC"));

    assertThat(runSql("TABLE counts")).containsExactly("1");
  }

  @Test
  void refusesASubqueryThatFoldingRemoves() {
    for (String aggregate :
        List.of(
            "count(*) FILTER (WHERE true OR EXISTS (SELECT FROM towers))",
            "count(*), CASE WHEN false THEN (SELECT 1) END",
            "sum(CASE WHEN false THEN (SELECT max(id) FROM calls) ELSE id END)")) {
      assertFails(
          "CREATE MATERIALIZED VIEW totals AS SELECT tower, %s FROM calls GROUP BY 1"
              .formatted(aggregate),
          SqlState.FEATURE_NOT_SUPPORTED);
    }
  }

  /** The fixture has the lowest feature level. */
  @Test
  void refusesAViewThatAnOlderNodeWouldBuildWrongly() {
    runSql("CREATE TABLE amounts (amount numeric(19, 4))");
    assertThatThrownBy(() ->
            runSql(
                "CREATE MATERIALIZED VIEW bins AS SELECT floor(amount / 10) FROM amounts GROUP BY 1"))
        .hasMessageContaining("finalize-upgrade");
  }

  @Test
  void optionsHaveTheZoneOfTheStoredKeys() {
    runSql("CREATE TABLE visits (visited_at timestamptz)");
    Expression day =
        new ExpressionFactory(TimeZones.parseName("Asia/Tokyo"), 0)
            .createCast(new ColumnReference(1, DataType.TIMESTAMPTZ), DataType.DATE);
    database.declareRollup(
        "visits",
        Projection.Rollup.create(
            "days",
            List.of(day),
            List.of(),
            "SELECT visited_at::date FROM visits GROUP BY 1",
            null));

    assertThat(runSql("SELECT reloptions[1] FROM pg_class WHERE relname = 'days'"))
        .containsExactly("timezone=Asia/Tokyo");
  }

  @Test
  void keepsStoredLiteralsAndScaleOfEachValue() {
    runSql("CREATE TABLE sales (shop int, sold_at timestamptz, price numeric(6, 2))");
    runSql("COPY sales FROM STDIN", "1,2026-12-31 20:00Z,1.50\n2,2026-12-31 10:00Z,2.50");
    DataType priceType = DataType.ofDecimal(6, 2);
    ExpressionFactory factory = new ExpressionFactory(TimeZones.parseName("Asia/Kolkata"), 0);
    Expression term =
        factory.createCall(
            "case",
            factory.createCall(
                ">",
                new ColumnReference(2, DataType.TIMESTAMPTZ),
                new Constant("2027-01-01", DataType.UNKNOWN)),
            new ColumnReference(3, priceType),
            new Constant(0L, priceType));
    database.declareRollup(
        "sales",
        Projection.Rollup.create(
            "totals",
            List.of(new ColumnReference(1, DataType.INTEGER)),
            List.of(factory.createAggregate("sum", List.of(term), false, Expression.TRUE)),
            "SELECT shop, sum(CASE WHEN sold_at > '2027-01-01' THEN price ELSE 0 END) FROM sales GROUP BY 1",
            null));

    assertThat(runSql("SELECT * FROM totals ORDER BY 1")).containsExactly("1|1.50", "2|0");

    String zone =
        runSql("SELECT substr(reloptions[1], 10) FROM pg_class WHERE relname = 'totals'")
            .getFirst();
    assertThat(
            runSql(
                "SELECT 1 WHERE timestamp '2027-01-01' AT TIME ZONE '%s' = '2026-12-31 18:30Z'"
                    .formatted(zone)))
        .containsExactly("1");
  }
}
