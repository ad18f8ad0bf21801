package dev.skipline.integration;

import static dev.skipline.integration.CatalogFaults.MEMBERS;
import static dev.skipline.integration.StorageFaults.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.catalog.state.CatalogSnapshot;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The loss of the only holder of commit markers is the loss of one storage node. */
@Execution(ExecutionMode.CONCURRENT)
class MarkerHolderTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesWithoutTheNodeThatStoppedLast(boolean restartsCatalog) throws Exception {
    try (CatalogFaults faults = CatalogFaults.startCluster(4)) {
      TestCluster cluster = faults.cluster();
      String[] returningNodes = {"storage-1", "storage-2", "storage-3"};
      int lastNodeId = Integer.parseInt(new StorageFaults(cluster).readStorageNodeId("storage-4"));
      faults.loadNumber(1);
      cluster.killNodes(returningNodes);
      waitUntil(
          "one holder remains", () -> fetchHolderSets(faults).equals(List.of(List.of(lastNodeId))));
      cluster.executeSql("CREATE TABLE marked_once (n integer)");
      cluster.killNodes("storage-4");
      if (restartsCatalog) {
        cluster.killNodes(MEMBERS);
        faults.launchNodes(MEMBERS);
      }

      cluster.startNodes(returningNodes);
      faults.loadNumber(2);
      faults.assertSum(3);
      assertThat(cluster.queryRows("SELECT count(*) FROM marked_once")).containsExactly("0");
    }
  }

  private static List<List<Integer>> fetchHolderSets(CatalogFaults faults) throws Exception {
    Path backup = faults.cluster().getLocalCluster().getDirectory().resolve("backup");
    Files.deleteIfExists(backup);
    faults.runAdmin("backup", backup.toString()).assertSuccess();
    return CatalogCodec.decodeRecord(CatalogSnapshot.class, Files.readAllBytes(backup))
        .toState()
        .recovery()
        .holderSets();
  }
}
