package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;

class DataDirectoryPermissionTest {
  @Test
  void everyRoleClosesItsDirectoryToOtherUsers() throws Exception {
    List<String> nodeIds = List.of("catalog-1", "storage-1", "broker-1");
    try (TestCluster cluster = TestCluster.configure(3, 1, List.of(), List.of())) {
      for (String nodeId : nodeIds) {
        Files.setPosixFilePermissions(
            Files.createDirectories(cluster.getDataDirectory(nodeId)),
            PosixFilePermissions.fromString("rwxr-xr-x"));
      }

      cluster.startAllNodes();

      for (String nodeId : nodeIds) {
        assertThat(Files.getPosixFilePermissions(cluster.getDataDirectory(nodeId)))
            .as(nodeId)
            .isEqualTo(PosixFilePermissions.fromString("rwx------"));
      }
    }
  }
}
