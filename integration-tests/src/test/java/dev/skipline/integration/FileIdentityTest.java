package dev.skipline.integration;

import static dev.skipline.integration.StorageFaults.generateCsv;
import static dev.skipline.integration.StorageFaults.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An intact file under another file's name is never read, and an intact file is never given up. */
class FileIdentityTest {
  private static TestCluster cluster;
  private static StorageFaults faults;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(3, 1);
    faults = new StorageFaults(cluster);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** Segments of one block, like the smaller ones here, all have the same CRC32C. */
  @ParameterizedTest
  @ValueSource(ints = {10, 50_000})
  void otherSegmentFailsScansAndRewrites(int rowCount) throws Exception {
    String table = "segment_" + rowCount;
    createTablePair(table, rowCount);
    String sql = "SELECT sum(v) FROM " + table + " WHERE v % 7 >= 0";
    String expected = faults.queryUncached(sql);
    Map<Path, byte[]> originals = new HashMap<>();
    for (String nodeId : faults.listNodes()) {
      originals.putAll(overwriteFile(nodeId, table, "segment_id"));
    }

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> faults.queryUncached(sql)).isInstanceOf(SQLException.class);
    }
    assertThatThrownBy(() -> cluster.executeSql("CREATE INDEX ON " + table + " (v)"))
        .hasMessageContaining("recorded identity");

    var original = originals.entrySet().iterator().next();
    Files.write(original.getKey(), original.getValue());
    awaitRepair(originals);
    assertThat(faults.queryUncached(sql)).isEqualTo(expected);
  }

  @Test
  void otherManifestFailsQueries() throws Exception {
    createTablePair("manifest", 10);
    Map<Path, byte[]> originals = new HashMap<>();
    for (String nodeId : faults.listNodes()) {
      originals.putAll(overwriteFile(nodeId, "manifest", "part_id"));
    }

    assertThatThrownBy(() -> faults.queryUncached("SELECT min(v) FROM manifest"))
        .hasMessageContaining("recorded identity");

    var original = originals.entrySet().iterator().next();
    Files.write(original.getKey(), original.getValue());
    awaitRepair(originals);
    assertThat(faults.queryUncached("SELECT min(v) FROM manifest")).isEqualTo("1000000");
  }

  /** A directory without the identity records is what an earlier release leaves. */
  @Test
  void filesWithoutRecordsAreComparedWithTheirReplicas() throws Exception {
    createTablePair("small", 10);
    createTablePair("large", 50_000);
    String sql =
        "SELECT sum(v), min(v) FROM (TABLE small UNION ALL TABLE large) t WHERE v % 7 >= 0";
    String expected = faults.queryUncached(sql);
    cluster.killNodes(faults.listNodes());
    for (String nodeId : faults.listNodes()) {
      Files.deleteIfExists(cluster.getDataDirectory(nodeId).resolve("file-identities"));
    }
    Map<Path, byte[]> originals = new HashMap<>(overwriteFile("storage-1", "small", "segment_id"));
    originals.putAll(overwriteFile("storage-1", "small", "part_id"));
    originals.putAll(overwriteFile("storage-1", "large", "segment_id"));

    cluster.startNodes(faults.listNodes());

    assertThat(faults.queryUncached(sql)).isEqualTo(expected);
    awaitRepair(originals);
  }

  @Test
  void lackOfFileDescriptorsMarksNoFileAsDamaged() throws Exception {
    createTablePair("descriptors", 10);
    // Opens the broker's connections to all nodes.
    for (int attempt = 0; attempt < 30; attempt++) {
      faults.queryUncached("SELECT sum(v % 2) FROM descriptors");
    }
    int logLength = faults.readLog("storage-2").length();
    try (var _ = faults.exhaustDescriptors("storage-2")) {
      waitUntil(
          "the scrub has tried a file",
          () ->
              faults
                  .readLog("storage-2")
                  .substring(logLength)
                  .matches("(?s).*(Cannot verify file|is corrupt).*"));
      // The node loads the classes of these functions while it can open no file.
      for (int attempt = 0; attempt < 30; attempt++) {
        assertThat(
                faults.queryUncached(
                    "SELECT count(DISTINCT md5(v::text)) FROM descriptors WHERE v::text ~ '^1.*'"))
            .isEqualTo("10");
      }
      Thread.sleep(Duration.ofSeconds(2));
    }

    assertThat(faults.readLog("storage-2").substring(logLength)).doesNotContain("is corrupt");
    faults.waitUntilHealed();
  }

  /** Creates {@code table} and {@code table_other}, whose files differ only in their values. */
  private static void createTablePair(String table, int rowCount) throws Exception {
    long base = 1_000_000;
    for (String name : List.of(table, table + "_other")) {
      long first = base++;
      cluster.executeSql("CREATE TABLE " + name + " (v bigint)");
      cluster.copyCsv(name, generateCsv(rowCount, row -> first + row * 7919L % 100_003));
    }
  }

  /** Copies a file of the other table over that of {@code table}, and returns the old content. */
  private static Map<Path, byte[]> overwriteFile(String nodeId, String table, String idColumn)
      throws Exception {
    String sql = "SELECT " + idColumn + " FROM system.segments WHERE table_name = '" + table;
    Path target = faults.findCopy(nodeId, faults.queryUncached(sql + "'"));
    Path source = faults.findCopy(nodeId, faults.queryUncached(sql + "_other'"));
    byte[] original = Files.readAllBytes(target);
    assertThat(source).hasSize(original.length);
    CommandResult.run("cp", "-p", source.toString(), target.toString()).assertSuccess();
    return Map.of(target, original);
  }

  private static void awaitRepair(Map<Path, byte[]> originals) throws Exception {
    for (var original : originals.entrySet()) {
      waitUntil(
          original.getKey() + " is repaired",
          () -> Arrays.equals(Files.readAllBytes(original.getKey()), original.getValue()));
    }
  }
}
