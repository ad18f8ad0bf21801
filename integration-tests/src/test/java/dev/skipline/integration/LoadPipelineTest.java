package dev.skipline.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.backup.store.ObjectStore;
import dev.skipline.cli.local.LocalCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** What an hourly job needs of the {@code load} command: its sources and its replacements. */
class LoadPipelineTest {
  private static TestS3Server s3;
  private static TestCluster cluster;

  @TempDir Path directory;

  @BeforeAll
  static void startServers() throws Exception {
    s3 = new TestS3Server();
    cluster = TestCluster.start(3, 2);
  }

  @AfterAll
  static void stopServers() throws IOException {
    cluster.close();
    s3.close();
  }

  @Test
  void loadsObjectsPrefixesAndPartitionsFromS3() throws Exception {
    cluster.executeSql("CREATE TABLE objects (id integer, hour integer)");
    ByteArrayOutputStream parquet = new ByteArrayOutputStream();
    try (Connection connection = cluster.connect()) {
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyOut(
              "COPY (SELECT id FROM generate_series(3, 500000) id) TO STDOUT (FORMAT parquet)",
              parquet);
    }
    String root = TestS3Server.BUCKET_URL + "/calls";
    try (ObjectStore store = s3.openStore(root)) {
      store.writeObject("hour=1/a b+c.csv", "id\n1\n2\n".getBytes(UTF_8));
      store.writeObject("hour=1/part-0", parquet.toByteArray());
      store.writeObject("hour=1/_SUCCESS", new byte[0]);
      store.writeObject("hour=10/a.csv", "id\n7\n".getBytes(UTF_8));
      store.writeObject("hour=11/a.csv", "id\n8\n".getBytes(UTF_8));
      store.writeObject("hour=2/a.csv", "id\nx\n".getBytes(UTF_8));
    }
    String query = "SELECT hour, count(*), max(id) FROM objects GROUP BY 1 ORDER BY 1";
    CommandResult result = runLoad("objects", root + "/hour=1");
    result.assertSuccess();
    assertThat(result.errors()).contains("hour=1/_SUCCESS: skipped");
    assertThat(cluster.queryRows(query)).containsExactly("1|500000|500000");

    cluster.executeSql("TRUNCATE objects");
    runLoad("objects", "--per-file", root + "/hour=10/a.csv").assertSuccess();
    runLoad("objects", "--per-file", root + "/hour=1*").assertSuccess();
    assertThat(cluster.queryRows(query)).containsExactly("1|500000|500000", "10|1|7", "11|1|8");

    assertThat(runLoad("objects", root + "/hour=2/").errors())
        .contains(root + "/hour=2/a.csv, row 2");
    assertThat(runLoad("objects", root + "/hour=3").errors()).contains("matches no object");
    ProcessBuilder denied = buildLoad("objects", root + "/");
    denied.environment().put("AWS_SECRET_ACCESS_KEY", "wrong-secret");
    assertThat(CommandResult.run(denied, "").errors())
        .contains("status 403")
        .doesNotContain("wrong-secret", s3.getAccessKeyId());
  }

  @Test
  void loadsStandardInput() throws Exception {
    cluster.executeSql("CREATE TABLE piped (id integer, name text)");
    for (int run = 0; run < 2; run++) {
      CommandResult.run(buildLoad("piped", "--load-id=a", "-"), "name;id\nx;1\n").assertSuccess();
    }
    assertThat(CommandResult.run(buildLoad("piped", "-"), "").errors()).contains("standard input");
    assertThat(cluster.queryRows("TABLE piped")).containsExactly("1|x");
  }

  @Test
  void overwritesAnHourWhetherOrNotItExists() throws Exception {
    createTable("hours");
    String first = writeRows("first.csv", "09:00,1", "09:30,2");
    String second = writeRows("second.csv", "09:10,4");
    String third = writeRows("third.csv", "09:20,8");
    String query = "SELECT sum(id) FROM hours";
    runLoad("hours", "--load-id=09", "--overwrite", first).assertSuccess();
    assertThat(cluster.queryRows(query)).containsExactly("3");
    for (int run = 0; run < 2; run++) {
      runLoad("hours", "--load-id=09", "--overwrite", second, third).assertSuccess();
      assertThat(cluster.queryRows(query)).containsExactly("12");
    }
    assertThat(
            cluster.queryRows(
                """
                SELECT first_event_time AT TIME ZONE 'UTC', last_event_time - first_event_time, user_name,
                  file_count, file_name
                FROM system.loads JOIN system.load_files USING (table_name, load_id)
                WHERE table_name = 'hours' ORDER BY file_name
                """))
        .containsExactly(
            "2026-03-01 09:10:00|00:10:00|admin|2|" + second,
            "2026-03-01 09:10:00|00:10:00|admin|2|" + third);
    cluster.executeSql("ALTER TABLE hours DROP LOAD '09'");
    runLoad("hours", "--load-id=09", "--overwrite", third).assertSuccess();
    assertThat(cluster.queryRows(query)).containsExactly("8");
  }

  @Test
  void replacesATimeRangeAtomicallyAndOnce() throws Exception {
    createTable("ranges");
    runLoad("ranges", writeRows("old.csv", "08:59:59,1", "09:00,2", "09:59,4", "10:00,8"))
        .assertSuccess();
    String first = writeRows("first.csv", "09:00,16");
    String second = writeRows("second.csv", "09:59:59,32");
    String query = "SELECT sum(id) FROM ranges";
    AtomicBoolean isStopped = new AtomicBoolean();
    FutureTask<Set<String>> reader =
        new FutureTask<>(() -> {
          Set<String> sums = new TreeSet<>();
          try (Connection connection = cluster.connect()) {
            while (!isStopped.get()) {
              sums.addAll(TestCluster.queryRows(connection, query));
            }
          }
          return sums;
        });
    Thread.startVirtualThread(reader);
    try {
      // Over two connections, then as a retry over two and over one.
      for (String parallel : List.of("--parallel=2", "--parallel=2", "--parallel=1")) {
        replaceHour("--load-id=a", parallel, first, second).assertSuccess();
        assertThat(cluster.queryRows(query)).containsExactly("57");
      }
      assertThat(replaceHour(first, writeRows("late.csv", "10:00,64")).errors())
          .contains("2026-03-01 10:00:00+00, which is outside");
      assertThat(replaceHour("--load-id=a", first).errors()).contains("different content");
    } finally {
      isStopped.set(true);
    }
    assertThat(reader.get()).isSubsetOf("15", "57");
    replaceHour("--load-id=a", "--overwrite", first).assertSuccess();
    assertThat(cluster.queryRows("SELECT id FROM ranges WHERE id IN (2, 16, 32)"))
        .containsExactly("16");
    assertThat(cluster.queryRows("SELECT sum(total) FROM ranges_hourly")).containsExactly("25");
  }

  @Test
  void leavesABrokerThatFallsSilentDuringTheLoad() throws Exception {
    createTable("silent");
    LocalCluster local = cluster.getLocalCluster();
    String otherAddress = URI.create(local.getUrl(local.getNode("broker-2"))).getAuthority();
    String url = cluster.getUrl().replace("@", otherAddress.replaceFirst(".*@", "@") + ",");
    String[] command = {
      "load",
      "--url",
      url,
      "--table=silent",
      "--replace-range",
      "2026-03-01",
      "2026-03-02",
      writeRows("a.csv", "09:00,1")
    };
    FutureTask<CommandResult> load = new FutureTask<>(() -> s3.runSkipline(command));
    try (Connection lockHolder = cluster.connect()) {
      // The table's lock keeps the load waiting on broker-2.
      TestCluster.executeSql(lockHolder, "BEGIN; DELETE FROM silent");
      Thread.startVirtualThread(load);
      cluster.waitUntilRowContains(
          "SELECT query FROM pg_stat_activity", "DELETE FROM silent WHERE");
      cluster.pauseNode("broker-2");
    }
    try {
      load.get().assertSuccess();
    } finally {
      cluster.resumeNode("broker-2");
    }
    assertThat(load.get().errors()).contains("Retrying");
    assertThat(cluster.queryRows("SELECT id FROM silent")).containsExactly("1");
  }

  /** Replaces the hour from 09:00 UTC, which is 11:00 in the load's zone. */
  private static CommandResult replaceHour(String... arguments) throws Exception {
    List<String> all =
        new ArrayList<>(
            List.of(
                "--time-zone=Europe/Athens",
                "--replace-range",
                "2026-03-01 11:00",
                "2026-03-01 12:00"));
    Collections.addAll(all, arguments);
    return runLoad("ranges", all.toArray(String[]::new));
  }

  private static void createTable(String name) throws Exception {
    cluster.executeSql(
        """
        CREATE TABLE %1$s ("Start" timestamptz, id integer) WITH (time_column = '"Start"');
        CREATE INDEX ON %1$s (id);
        CREATE MATERIALIZED VIEW %1$s_hourly AS
          SELECT date_trunc('hour', "Start"), sum(id) AS total FROM %1$s GROUP BY 1
        """
            .formatted(name));
  }

  /** Each row is a time of day in UTC and an ID. */
  private String writeRows(String name, String... rows) throws IOException {
    StringBuilder csv = new StringBuilder("start,id\n");
    for (String row : rows) {
      csv.append("2026-03-01 ").append(row.replace(",", "+00,")).append('\n');
    }
    return Files.writeString(directory.resolve(name), csv).toString();
  }

  private static CommandResult runLoad(String table, String... arguments) throws Exception {
    return CommandResult.run(buildLoad(table, arguments), "");
  }

  private static ProcessBuilder buildLoad(String table, String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(List.of("load", "--url", cluster.getUrl(), "--table", table));
    Collections.addAll(command, arguments);
    return s3.buildCommand(command.toArray(String[]::new));
  }
}
