package dev.skipline.integration.client;

import dev.skipline.integration.CommandResult;
import dev.skipline.integration.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One cluster per test JVM for the client tests, which inject no faults. Its table {@code numbers}
 * has the columns {@code id} (0 to 199,999), {@code bucket} (id % 10) and {@code label} ("row " +
 * id).
 */
final class SharedCluster {
  static final int ROW_COUNT = 200_000;

  /** Joins 80 trillion rows, so it runs until it is cancelled. */
  static final String SLOW_QUERY =
      "SELECT max(a.id + b.id + c.id) FROM numbers a JOIN numbers b ON a.bucket = b.bucket JOIN numbers c ON a.bucket = c.bucket";

  /** Fails with a division by zero after every row of {@code numbers} has been sent. */
  static final String LATE_FAILURE_QUERY =
      "SELECT id, label FROM numbers UNION ALL SELECT 1 / (id - 7), label FROM numbers WHERE id = 7";

  private static TestCluster cluster;

  private SharedCluster() {}

  static synchronized TestCluster getCluster()
      throws IOException, InterruptedException, SQLException {
    if (cluster == null) {
      cluster = TestCluster.startWithSingleMember(3, 1);
      createNumbersTable(cluster);
    }
    return cluster;
  }

  static void createNumbersTable(TestCluster target) throws IOException, SQLException {
    target.executeSql(
        "CREATE TABLE numbers (id integer, bucket integer, label text) WITH (cluster_by = 'id')");
    target.copyCsv(
        "numbers",
        IntStream.range(0, ROW_COUNT)
            .mapToObj(id -> id + "," + id % 10 + ",row " + id + "\n")
            .collect(Collectors.joining()));
  }

  /** Writes a certificate and its key, and returns the server options that name them. */
  static List<String> createTlsOptions(Path certificateFile) throws Exception {
    Path keyFile = certificateFile.resolveSibling("key.pem");
    CommandResult.run(
            "openssl",
            "req",
            "-x509",
            "-newkey=rsa:2048",
            "-nodes",
            "-subj=/CN=skipline",
            "-addext=subjectAltName=IP:127.0.0.1",
            "-keyout=" + keyFile,
            "-out=" + certificateFile)
        .assertSuccess();
    return List.of("--tls-certificate-file=" + certificateFile, "--tls-key-file=" + keyFile);
  }
}
