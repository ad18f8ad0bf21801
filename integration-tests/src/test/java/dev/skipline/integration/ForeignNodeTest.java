package dev.skipline.integration;

import static dev.skipline.integration.StorageFaults.generateCsv;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.cli.local.ClusterOptions;
import dev.skipline.cli.local.LocalCluster;
import dev.skipline.cli.local.LocalNode;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two clusters with one secret give the same IDs to their nodes and files. */
class ForeignNodeTest {
  private static final String SUM_SQL = "SELECT sum(v) FROM t WHERE v % 1000 >= 0";

  @Test
  void nodeOfAnotherClusterAtTheSameAddressDoesNotAnswer() throws Exception {
    try (TestCluster own = TestCluster.start(1, 1);
        TestCluster other = TestCluster.configure(1, 1, List.of(), List.of())) {
      Files.writeString(
          other.getLocalCluster().getDirectory().resolve("secret"),
          Files.readString(own.getLocalCluster().getDirectory().resolve("secret")));
      other.startAllNodes();
      own.executeSql("CREATE TABLE t (v bigint)");
      own.copyCsv("t", generateCsv(100, row -> row));
      other.executeSql("CREATE TABLE t (v bigint)");
      other.copyCsv("t", generateCsv(100, row -> row + 1));
      String segmentSql = "SELECT segment_id FROM system.segments";
      assertThat(other.queryRows(segmentSql)).isEqualTo(own.queryRows(segmentSql));
      StorageFaults ownFaults = new StorageFaults(own);
      assertThat(ownFaults.queryUncached(SUM_SQL)).isEqualTo("4950");

      own.killNodes("storage-1");
      other.killNodes("storage-1");
      LocalNode ownNode = own.getLocalCluster().getNode("storage-1");
      List<String> options = List.of("storage-1:--port=" + ownNode.rpcPort());
      LocalCluster.configure(
              other.getLocalCluster().getDirectory(),
              new ClusterOptions(0, 0, 0, ownNode.rpcPort(), List.of(), options))
          .start();

      assertThatThrownBy(() -> assertThat(ownFaults.queryUncached(SUM_SQL)).isEqualTo("4950"))
          .isInstanceOf(SQLException.class)
          .hasMessageContaining("catalog incarnation");
      assertThat(new StorageFaults(other).queryUncached(SUM_SQL)).isEqualTo("5050");
    }
  }
}
