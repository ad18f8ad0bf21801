package dev.skipline.planner.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.codec.RecordCodec;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Timestamps;
import dev.skipline.planner.access.workload.GroupTemplate;
import dev.skipline.planner.access.workload.Template;
import dev.skipline.planner.access.workload.WorkloadLog;
import dev.skipline.planner.access.workload.WorkloadLog.TemplateUsage;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class WorkloadLogTest {
  private static final int MAX_REPORT_BYTES = 4 << 20;

  private final WorkloadLog log = new WorkloadLog();

  private static Template createTemplate(long tableId, List<Expression> keys) {
    return new GroupTemplate(
        tableId, keys, List.of(AggregateCall.COUNT_ROWS), Timestamps.MICROS_PER_DAY);
  }

  private void addQuery(Template template, double cpuNanos) {
    log.addReport(
        new WorkloadLog.Report(
            List.of(new TemplateUsage(template, 1, 1, new double[] {cpuNanos}, new double[1])),
            Map.of()));
  }

  static Stream<List<Constant>> streamLargeArguments() {
    return Stream.of(
        Collections.nCopies(90, new Constant(123_456_789L, DataType.BIGINT)),
        List.of(new Constant("x".repeat(1400), DataType.TEXT)),
        List.of(new Constant(new BigDecimal("9".repeat(1000)), DataType.NUMERIC)));
  }

  @ParameterizedTest
  @MethodSource("streamLargeArguments")
  void largeTemplatesNeitherFillTheHeapNorEvictSmallOnes(List<Constant> constants) {
    Template small = createTemplate(0, List.of(new ColumnReference(1, DataType.INTEGER)));
    addQuery(small, 1e6);
    DataType type = constants.getFirst().type();
    List<Expression> arguments = new ArrayList<>(constants);
    arguments.add(new ColumnReference(2, type));
    List<Expression> keys =
        Collections.nCopies(GroupTemplate.MAX_KEYS, new Call("greatest", arguments, type));
    for (int tableId = 1; tableId <= 4000; tableId++) {
      addQuery(createTemplate(tableId, keys), 2e6);
    }
    WorkloadLog.Report report = log.createReport();
    assertThat(RecordCodec.encode(WorkloadLog.Report.class, report).remaining())
        .isLessThan(MAX_REPORT_BYTES);
    assertThat(report.templates().stream().map(TemplateUsage::template).anyMatch(small::equals))
        .isTrue();
  }

  @Test
  void fullLogKeepsTheCostOfManyCheapTemplates() {
    for (int tableId = 0; tableId < 40_000; tableId++) {
      addQuery(createTemplate(tableId, List.of()), tableId % 4 == 0 ? 3e6 : 1e6);
    }
    assertThat(
            log.createReport().templates().stream()
                .filter(usage -> usage.template().tableId() % 4 != 0)
                .mapToDouble(TemplateUsage::sumNanos)
                .sum())
        .isBetween(0.9 * 30_000e6, 1.1 * 30_000e6);
  }

  @Test
  void drainedAndDecayedTemplatesFreeTheirCapacity() {
    List<Runnable> cleanups = List.of(log::drainReport, () -> log.decayUsage(0), () -> {});
    for (Runnable cleanup : cleanups) {
      for (int tableId = 0; tableId < 8000; tableId++) {
        addQuery(createTemplate(tableId % 4000, List.of()), 1e6);
      }
      assertThat(log.createReport().templates().size()).isEqualTo(4000);
      cleanup.run();
    }
  }
}
