package dev.skipline.benchmark.compare;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.benchmark.query.PortableSql;
import dev.skipline.benchmark.shape.Shape;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShapeReportTest {
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private final ShapeReport report =
      new ShapeReport(List.of("first", "second", "third"), new PrintStream(output, true, UTF_8));

  @Test
  void comparesWithTheCheapestEngineWhoseAnswerIsEqual() {
    printShape("suite.fast", createResult("1", 10), createResult("1", 90), createResult("1", 80));
    printShape("suite.slow", createResult("1", 10), createResult("2", 1), createResult("1", 5));

    assertThat(report.printSummary()).isTrue();
    assertThat(output.toString(UTF_8))
        .containsPattern("suite.fast .* 8.000x")
        .contains("differs from second")
        .containsPattern("suite +2 +0 +2 +2.00x +1 +0.500x suite.slow");
  }

  @Test
  void failsWhenNoOtherAnswerIsEqual() {
    printShape("suite.wrong", createResult("1", 10), createResult("2", 90), createResult("2", 80));

    assertThat(report.printSummary()).isFalse();
    assertThat(output.toString(UTF_8)).contains("not in the means: suite.wrong");
  }

  @Test
  void failsWhenTheFirstEngineRefusesAShape() {
    ShapeMeasurement refusal = new ShapeMeasurement(List.of(), List.of(), "0A000 not supported");
    printShape("suite.refused", refusal, createResult("1", 90), createResult("1", 80));

    assertThat(report.printSummary()).isFalse();
    assertThat(output.toString(UTF_8)).contains("first failed: 0A000");
  }

  private void printShape(String label, ShapeMeasurement... measurements) {
    report.printShape(
        new Shape(label, List.of(new PortableSql("SELECT 1")), List.of()), List.of(measurements));
  }

  private static ShapeMeasurement createResult(String value, double cpuMillis) {
    return new ShapeMeasurement(List.of(List.of(List.of(value))), List.of(cpuMillis), null);
  }
}
