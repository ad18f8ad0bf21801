package dev.skipline.broker.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.broker.routing.ReadCluster;
import dev.skipline.core.filter.Filter;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.storage.part.BucketLayout;
import dev.skipline.storage.part.Part;
import dev.skipline.worker.read.ReadProtocol;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BucketRoutingTest {
  @Test
  void allDaysOfBucketHaveOneHomeReplica(@TempDir Path directory) throws Exception {
    try (ReadCluster cluster =
            new ReadCluster(directory, 30, 10, ReadProtocol.HELD_RESULT_TIMEOUT);
        var scan =
            (DistributedScan)
                cluster.scanAllParts(ReadCluster.countByValue(), ReadCluster.createContext())) {
      Set<Integer> allHomes = new HashSet<>();
      for (int bucket = 0; bucket < 30; bucket++) {
        int hash = BucketLayout.computeStartHash(bucket, 30);
        var layout = new BucketLayout(30, List.of(BucketLayout.packRange(hash, hash + 1)));
        Set<Integer> homes = new HashSet<>();
        for (Part base : cluster.parts) {
          Part index =
              new Part(
                      1,
                      0,
                      0,
                      0,
                      10,
                      1,
                      base.loadNumbers(),
                      base.manifest(),
                      base.segments(),
                      layout)
                  .mapFiles(file -> file.withReplicas(List.of(0, 1, 2)));
          var file =
              scan.getFile(
                  new ScanTask(1, index, 0, new int[] {0}, Filter.ALL, 10, 0),
                  UnaryOperator.identity());
          homes.add(file.replicas().get(file.getHomeIndex()));
        }
        assertThat(homes).hasSize(1);
        allHomes.addAll(homes);
      }
      assertThat(allHomes).hasSize(3);
    }
  }
}
