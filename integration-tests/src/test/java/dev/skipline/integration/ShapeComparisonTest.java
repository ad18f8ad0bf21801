package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code bench shapes} without the peers. TemplateMixTest checks the shapes' answers. */
class ShapeComparisonTest {
  @Test
  void timesTheSelectedShapesOfEachKindOfSuite(@TempDir Path directory) throws Exception {
    String arguments =
        "bench shapes --engines=skipline --loads=2 --rows-per-load=1000 --scale-factor=0.01 --runs=1"
            + " --jvm-option=-Xmx512m --shape=sweep.abs|join_towers|ssb.q2.1|clickbench.q20|tpch.q03 --data-directory="
            + directory;

    assertThat(CommandResult.runSkipline(arguments.split(" ", -1)).assertSuccess())
        .containsPattern("sweep.abs.key +\\d+\\.\\d \\(")
        .containsPattern("relational.join_towers +\\d")
        .containsPattern("ssb.q2.1 +\\d")
        .containsPattern("tpch.q03 +\\d")
        .containsPattern("clickbench.q20 +\\d")
        .containsPattern("all +7 +0 ");
  }
}
