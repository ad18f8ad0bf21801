package dev.skipline.integration;

import java.nio.file.Files;
import java.nio.file.Path;

/** The training run of {@code .ci/build-class-archive}. */
final class ClassListRecorder {
  private ClassListRecorder() {}

  /** Takes a directory for files. Nodes and commands get {@link StartupOptions#CLASS_ARCHIVE}. */
  static void main(String[] arguments) throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 1, StartupOptions.C1_ONLY)) {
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

      Path inputFile = Files.writeString(Path.of(arguments[0], "events.csv"), "2025-01-03,3,c\n");
      String url = "--url=" + cluster.getUrl();
      CommandResult.runSkipline("load", url, "--table=events", inputFile.toString())
          .assertSuccess();
      CommandResult.runSkipline("sql", url, "-c", "SELECT * FROM events").assertSuccess();
    }
  }
}
