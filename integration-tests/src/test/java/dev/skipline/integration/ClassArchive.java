package dev.skipline.integration;

import java.util.List;
import java.util.Optional;

/** The class data archive that a full run of bin/test builds to make a JVM's start cheaper. */
final class ClassArchive {
  /**
   * Empty if there is no archive. A JVM whose modules differ from a node's still uses the archive,
   * but would log errors to its standard output.
   */
  static final List<String> JVM_OPTIONS =
      Optional.ofNullable(System.getProperty("skipline.classArchive"))
          .map(archive -> List.of("-XX:SharedArchiveFile=" + archive, "-Xlog:cds=off"))
          .orElse(List.of());

  private ClassArchive() {}

  /**
   * The training run of {@code .ci/build-class-archive}. Takes the directory to which each node
   * writes the list of the classes that it loads.
   */
  static void main(String[] arguments) throws Exception {
    try (TestCluster cluster =
        TestCluster.start(1, 1, "-XX:DumpLoadedClassList=" + arguments[0] + "/%p.classlist")) {
      cluster.executeSql(
          """
          CREATE TABLE events (at timestamp, id bigint, label text)
            WITH (time_column = 'at', cluster_by = 'id');
          CREATE INDEX event_labels ON events (label);
          CREATE MATERIALIZED VIEW totals AS SELECT label, sum(id) FROM events GROUP BY 1
          """);
      cluster.copyCsv("events", "2025-01-01,1,a\n2025-01-02,2,b\n");
      cluster.queryRows(
          "SELECT a.label, count(*), max(b.at) FROM events a JOIN events b ON a.id = b.id"
              + " WHERE a.id > 0 GROUP BY 1 ORDER BY 2");
      cluster.queryRows("SELECT count(*) FROM system.parts");
    }
  }
}
