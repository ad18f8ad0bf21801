package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Vector;
import dev.skipline.server.node.Role;
import dev.skipline.storage.segment.Segment;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

/** DELETE ... WITH PURGE, judged by the decoded content of every file of the cluster. */
class ErasureTest {
  private static final String NUMBER = "+35799000007";
  private static final String OTHER_NUMBER = "+35799000008";

  @Test
  void noFileHoldsTheValueOnceTheErasureIsComplete() throws Exception {
    try (TestCluster cluster = TestCluster.start(4, 2)) {
      cluster.executeSql(
          "CREATE TABLE calls (at date, number text, tower int) WITH (time_column = 'at', cluster_by = 'tower')");
      cluster.executeSql(
          "CREATE INDEX ON calls (number); CREATE MATERIALIZED VIEW per_number AS SELECT number, count(*) FROM calls GROUP BY 1");
      for (String loadId : List.of("kept", "removed")) {
        cluster.executeSql(
            "SET skipline.load_id = '%s'; INSERT INTO calls SELECT date '2027-01-01' + i %% 7, '+357990000' || lpad((i %% 20)::text, 2, '0'), i FROM generate_series(1, 14000) i"
                .formatted(loadId));
      }
      cluster.executeSql("ALTER TABLE calls DROP LOAD 'removed'");
      try (Connection connection = cluster.connect("broker-2");
          PreparedStatement lookup =
              connection.prepareStatement("SELECT count(*) FROM calls WHERE number = ?")) {
        lookup.setString(1, NUMBER);
        assertThat(TestCluster.readRows(lookup.executeQuery())).containsExactly("700");
      }
      List<Path> storageDirectories =
          cluster.listNodeIds(Role.STORAGE).stream().map(cluster::getDataDirectory).toList();
      assertThat(findFiles(storageDirectories, NUMBER)).isNotEmpty();
      // What is learned from queries holds the value too.
      try (Connection connection = cluster.connect()) {
        for (int tower = 0; tower < 3; tower++) {
          TestCluster.queryRows(
              connection,
              "SELECT count(*) FILTER (WHERE number = '%s') FROM calls WHERE tower > %d"
                  .formatted(NUMBER, tower));
        }
      }
      String templates =
          "SELECT count(*) > 0 FROM system.query_templates WHERE template LIKE '%%%s%%'"
              .formatted(NUMBER.substring(2));
      cluster.waitUntilResult(templates, "t");
      List<Path> checkpoints =
          cluster.listNodeIds(Role.CATALOG).stream()
              .map(id -> cluster.getDataDirectory(id).resolve("workload"))
              .toList();
      for (Path checkpoint : checkpoints) {
        waitUntilFileCount(checkpoint, count -> count > 0);
      }
      Path secondBroker = cluster.getDataDirectory("broker-2");
      waitUntilFileCount(secondBroker, count -> count > 0);

      cluster.killNodes("storage-4", "broker-2");
      cluster.waitUntilResult(
          "SELECT count(*) FROM system.nodes WHERE role = 'storage' AND state = 'up'", "3");
      // The erasure also covers the rows that an earlier statement has hidden.
      cluster.executeSql("DELETE FROM calls WHERE number = '" + NUMBER + "' AND tower < 7000");
      cluster.executeSql("DELETE FROM calls WHERE number = '" + NUMBER + "' WITH PURGE");
      // The purge resumes under the next leader.
      String[] members = cluster.listNodeIds(Role.CATALOG).toArray(String[]::new);
      cluster.killNodes(members);
      cluster.startNodes(members);
      cluster.waitUntilResult("SELECT count(*) FROM calls", "13300");
      assertThat(cluster.queryRows("SELECT count(*) FROM per_number")).containsExactly("19");
      assertThat(cluster.queryRows("SELECT count(*) FROM system.removals")).containsExactly("0");
      cluster.waitUntilResult(
          "SELECT state || ',' || cardinality(pending_nodes) FROM system.erasures",
          "deleting_files,1");

      assertThat(
              cluster.queryRows(
                  "SELECT pending_days + pending_rows + pending_bytes FROM system.erasures"))
          .containsExactly("0");
      cluster.startNodes("storage-4");
      cluster.waitUntilResult("SELECT state FROM system.erasures", "complete");
      assertThat(findFiles(storageDirectories, NUMBER)).isEmpty();
      assertThat(findFiles(storageDirectories, OTHER_NUMBER)).isNotEmpty();
      assertThat(cluster.queryRows("SELECT query FROM system.queries WHERE query LIKE 'DELETE%'"))
          .containsExactlyInAnyOrder(
              "DELETE FROM calls WHERE number = ? AND tower < ?",
              "DELETE FROM calls WHERE number = ? WITH PURGE");
      assertThat(cluster.queryRows(templates)).containsExactly("f");
      assertThat(cluster.queryRows("SELECT * FROM system.learned_rollups"))
          .noneMatch(row -> row.contains(NUMBER));
      for (Path checkpoint : checkpoints) {
        waitUntilFileCount(checkpoint, count -> count == 0);
      }
      cluster.startNodes("broker-2");
      waitUntilFileCount(secondBroker, count -> count == 0);
      assertThat(findFiles(List.of(secondBroker.getParent()), NUMBER)).isEmpty();
      assertThat(findFiles(List.of(secondBroker), "FROM calls WHERE number = $1")).isNotEmpty();
    }
  }

  private static void waitUntilFileCount(Path directory, IntPredicate condition) throws Exception {
    for (int attempt = 0;
        !condition.test(findFiles(List.of(directory), NUMBER).size());
        attempt++) {
      assertThat(attempt).as("polls of %s", directory).isLessThan(600);
      Thread.sleep(100);
    }
  }

  private static List<Path> findFiles(List<Path> directories, String value) throws IOException {
    List<Path> found = new ArrayList<>();
    for (Path directory : directories) {
      for (Path file : MoreFiles.fileTraverser().breadthFirst(directory)) {
        try {
          if (Files.isRegularFile(file) && decodeFile(file).contains(value)) {
            found.add(file);
          }
        } catch (NoSuchFileException | EOFException _) {
          // It is being deleted or compressed, and its successor is found by the next poll.
        }
      }
    }
    return found;
  }

  /**
   * Returns the bytes of a file, decompressed, and for a segment also the values of its text
   * column.
   */
  private static String decodeFile(Path file) throws IOException {
    try (InputStream input =
        file.toString().endsWith(".gz")
            ? new GZIPInputStream(Files.newInputStream(file))
            : Files.newInputStream(file)) {
      StringBuilder text =
          new StringBuilder(new String(input.readAllBytes(), StandardCharsets.ISO_8859_1));
      try (Segment segment = Segment.open(file)) {
        // The number is column 2 of the table and its index, and column 1 of the rollup.
        for (int columnId = 1; columnId <= 2; columnId++) {
          appendValues(segment, columnId, text);
        }
      } catch (SqlException _) {
        // It is no segment.
      }
      return text.toString();
    }
  }

  private static void appendValues(Segment segment, int columnId, StringBuilder text) {
    for (int chunk = 0; chunk < segment.getChunkCount(); chunk++) {
      try {
        Vector values =
            segment
                .openColumn(chunk, columnId, DataType.TEXT)
                .readVector(0, segment.getRowCount(chunk));
        IntStream.range(0, values.size())
            .forEach(row -> text.append(values.getValue(row)).append(' '));
      } catch (SqlException _) {
        return; // The column has another type.
      }
    }
  }
}
