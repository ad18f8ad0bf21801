package dev.skipline.benchmark.micro;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.FilterTranslator;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TimeZones;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/** Inverts {@code time::date = constant}, in nanoseconds per predicate. */
public class FilterTranslationBenchmark extends Microbenchmark {
  @Param({"UTC", "America/New_York"})
  public String zone;

  private Expression predicate;

  @Setup
  public void createPredicate() {
    ExpressionFactory factory = new ExpressionFactory(TimeZones.parseName(zone), 0);
    Expression date =
        factory.createCast(new Expression.ColumnReference(1, DataType.TIMESTAMPTZ), DataType.DATE);
    // New York has a transition on this day.
    predicate =
        factory.createCall("=", date, new Expression.Constant("2024-11-03", DataType.UNKNOWN));
  }

  @Benchmark
  public Filter translatePredicate() {
    return FilterTranslator.translate(predicate);
  }
}
