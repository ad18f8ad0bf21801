package dev.skipline.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterLayoutTest {
  @Test
  void addedNodesFollowTheFirstNodePort() throws Exception {
    var options = new ClusterOptions(1, 1, 0, 15_000, List.of(), List.of());
    ClusterLayout layout =
        ClusterLayout.EMPTY
            .applyOptions(options, _ -> false)
            .applyOptions(new ClusterOptions(2, 1, 0, 0, List.of(), List.of()), _ -> false);
    assertThat(layout.nodes())
        .hasSize(6)
        .allSatisfy(node -> assertThat(node.rpcPort()).isBetween(15_000, 20_000));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          -Xmx1gb -Xms1m | -Xmx1g | -Xms1m -Xmx1g
          -Xmx1g storage-1:-Xmx2g | storage-1:-Xmx3g | -Xmx1g storage-1:-Xmx3g
          -Da=1 -Db=1 -XX:A=1 | -Da=2 -XX:A=2 | -Db=1 -Da=2 -XX:A=2
          -XX:+UseG1GC | -XX:+UseZGC | -XX:+UseZGC
          -XX:+UnlockX -XX:A=1 | -XX:+UnlockX -XX:B=1 | -XX:+UnlockX -XX:A=1 -XX:B=1
          --add-opens=a | --add-opens=b | --add-opens=a --add-opens=b
          """)
  void laterJvmOptionOverridesSavedOption(String saved, String added, String expected) {
    Splitter splitter = Splitter.on(' ');
    assertThat(
            ClusterLayout.mergeJvmOptions(splitter.splitToList(saved), splitter.splitToList(added)))
        .isEqualTo(splitter.splitToList(expected));
  }
}
