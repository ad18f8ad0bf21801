package dev.skipline.storage.segment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import jdk.incubator.vector.VectorShape;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeats the property tests in JVMs that have the vector widths of smaller processors. */
class VectorWidthTest {
  @ParameterizedTest
  @ValueSource(ints = {16, 32})
  void kernelsAreCorrect(int vectorBytes, @TempDir Path directory) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-modules=jdk.incubator.vector",
                "-Xmx512m",
                "-XX:MaxVectorSize=" + vectorBytes,
                "-cp",
                System.getProperty("java.class.path"),
                VectorWidthTest.class.getName(),
                Integer.toString(vectorBytes),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  public static void main(String[] arguments) throws IOException {
    assertThat(VectorShape.preferredShape().vectorBitSize() / Byte.SIZE)
        .isLessThanOrEqualTo(Integer.parseInt(arguments[0]));
    SegmentPropertyTest test = new SegmentPropertyTest();
    test.directory = Path.of(arguments[1]);
    test.checkBitWidths();
    assertThat(test.checkRandomColumns(30)).isNotEmpty();
  }
}
