package dev.skipline.core.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.type.DataType;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LiteralsTest {
  /** Prints whether a time bucket, and two other keys, have a literal. */
  static final class KeyPrinter {
    private KeyPrinter() {}

    public static void main(String[] arguments) {
      Expression time = new ColumnReference(1, DataType.TIMESTAMP);
      Expression text = new ColumnReference(2, DataType.TEXT);
      Expression unit = new Constant("hour", DataType.TEXT);
      Expression instant = new Constant(5L, DataType.TIMESTAMP);
      System.out.print(
          Stream.of(
                  new Call("date_trunc", List.of(unit, time), DataType.TIMESTAMP),
                  new Call("nullif", List.of(time, instant), DataType.TIMESTAMP),
                  new Call("nullif", List.of(text, unit), DataType.TEXT))
              .map(key -> Literals.hasLiteral(List.of(key), List.of()))
              .toList());
    }
  }

  /** Commands such as {@code backup create} replay catalog entries in such a JVM. */
  @Test
  void findsLiteralsInAJvmWithoutTheVectorModule() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--class-path",
                System.getProperty("java.class.path"),
                KeyPrinter.class.getName())
            .redirectErrorStream(true)
            .start();
    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .endsWith("[false, true, true]");
  }
}
