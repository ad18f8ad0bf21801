package dev.skipline.broker.querylog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.google.common.io.MoreFiles;
import dev.skipline.core.schema.User;
import dev.skipline.planner.database.QueryStatistics;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QueryLogTest {
  @TempDir Path directory;

  private static QueryRecord createRecord(String text) {
    return new QueryRecord(
        Instant.EPOCH,
        0,
        1,
        new User("ann", 1, "", Set.of()),
        null,
        "default",
        "",
        text,
        List.of("7"),
        QueryRecord.SUCCESS,
        1,
        1,
        new QueryStatistics());
  }

  private QueryLog openLog(long maxBytes) {
    return new QueryLog(new QueryLogArchive(directory, Duration.ofDays(90), maxBytes));
  }

  private String readCompressedFiles() throws IOException {
    StringBuilder content = new StringBuilder();
    for (Path file : MoreFiles.listFiles(directory)) {
      if (file.toString().endsWith(".gz")) {
        try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
          content.append(new String(input.readAllBytes(), UTF_8));
        }
      }
    }
    return content.toString();
  }

  @Test
  void keepsNewestRecordsWithinSizeLimit() throws IOException {
    long maxBytes = 16_000;
    for (int restart = 0; restart < 5; restart++) {
      try (QueryLog log = openLog(maxBytes)) {
        for (int index = 0; index < 100; index++) {
          log.appendRecord(createRecord("SELECT " + restart + ", " + index));
        }
        log.archiveFiles(Instant.now().plus(Duration.ofDays(2)));
      }
    }
    assertThat(
            MoreFiles.listFiles(directory).stream().mapToLong(file -> file.toFile().length()).sum())
        .isBetween(maxBytes / 2, maxBytes);
    assertThat(readCompressedFiles())
        .contains("SELECT 4, 0", "SELECT 4, 99")
        .doesNotContain("SELECT 0, 0");
  }

  @Test
  void keepsRecordsUntilRetentionEnds() throws IOException {
    Instant start = Instant.now();
    try (QueryLog log = openLog(1 << 20)) {
      log.appendRecord(createRecord("SELECT 'older'"));
      log.archiveFiles(start.plus(Duration.ofDays(2)));
      log.appendRecord(createRecord("SELECT 'newer'"));
      log.archiveFiles(start.plus(Duration.ofDays(91)));
      assertThat(readCompressedFiles()).contains("older", "newer");
      log.archiveFiles(start.plus(Duration.ofDays(93)));
      assertThat(readCompressedFiles()).contains("newer").doesNotContain("older");
    }
  }

  @Test
  void writesOneLinePerRecordOnSync() throws IOException {
    try (QueryLog log = openLog(1 << 20)) {
      log.appendRecord(createRecord("SELECT '\n\"'"));
      log.syncLines();
      assertThat(Files.readAllLines(directory.resolve("queries.jsonl")))
          .singleElement()
          .asString()
          .contains(
              "\"user_name\":\"ann\"", "\"query\":\"SELECT '\\n\\\"'\",\"parameters\":[\"7\"]");
    }
  }

  /** A write to a hung disk holds the log's monitor, as this test does. */
  @Test
  void hungWriteBlocksNoAppendAndBoundsTheBacklog() throws IOException {
    QueryRecord record = createRecord("x".repeat(1 << 20));
    try (QueryLog log = openLogWithBacklogLimit(16 << 20)) {
      synchronized (log) {
        assertTimeoutPreemptively(Duration.ofMinutes(1), () -> appendCopies(log, record, 40));
      }
      log.syncLines();
      log.appendRecord(createRecord("SELECT 'recovered'"));
    }
    List<String> lines = Files.readAllLines(directory.resolve("queries.jsonl"));
    assertThat(lines).hasSize(17);
    assertThat(lines.getLast()).contains("recovered");
  }

  @Test
  void burstAboveTheBacklogLimitLosesNoRecord() throws IOException {
    try (QueryLog log = openLogWithBacklogLimit(16 << 20)) {
      appendCopies(log, createRecord("x".repeat(1 << 20)), 40);
    }
    assertThat(Files.size(directory.resolve("queries.jsonl")) >> 20).isEqualTo(40);
  }

  @Test
  void appendAfterCloseNeitherBlocksNorWrites() {
    QueryLog log = openLogWithBacklogLimit(16 << 20);
    log.close();
    QueryRecord record = createRecord("x".repeat(1 << 20));
    assertTimeoutPreemptively(Duration.ofMinutes(1), () -> appendCopies(log, record, 20));
    assertThat(directory).isEmptyDirectory();
  }

  private QueryLog openLogWithBacklogLimit(long maxBacklogBytes) {
    return new QueryLog(
        new QueryLogArchive(directory, Duration.ofDays(90), 1L << 32), maxBacklogBytes);
  }

  private static void appendCopies(QueryLog log, QueryRecord record, int copyCount) {
    for (int index = 0; index < copyCount; index++) {
      log.appendRecord(record);
    }
  }

  @Test
  void nextProcessLogsStatementsThatRanAtCrash() throws IOException {
    openLog(1 << 20).storeRunning(List.of(createRecord("SELECT 'interrupted'")));
    for (int restart = 0; restart < 2; restart++) {
      try (QueryLog log = openLog(1 << 20)) {
        log.syncLines();
        log.storeRunning(List.of());
      }
    }
    assertThat(Files.readString(directory.resolve("queries.jsonl")))
        .containsOnlyOnce("interrupted");
  }

  @Test
  void redactionKeepsNothingOfAStatementThatMayHaveAnUnquotedValue() {
    assertThat(QueryRecord.redactText("4711,Ann Smith,Larnaca", "42601")).isEqualTo("?");
    assertThat(QueryRecord.redactText("SELECT * FROM t WHERE login = ann.smith", "42P01"))
        .isEqualTo("?");
    assertThat(QueryRecord.redactText("SELECT * FROM t WHERE login = 'ann'", "42501"))
        .isEqualTo("SELECT * FROM t WHERE login = ?");
  }

  @Test
  void redactionCoversRotatedPendingAndIncompleteLines() throws IOException {
    try (QueryLog log = openLog(1 << 20)) {
      log.appendRecord(createRecord("SELECT rotated, 'secret' -- secret"));
      log.archiveFiles(Instant.now().plus(Duration.ofDays(2)));
      log.storeRunning(List.of(createRecord("SELECT crashed, $$secret$$")));
    }
    Files.writeString(directory.resolve("queries.jsonl"), "{\"query\":\"SELECT 'secret");
    Files.writeString(directory.resolve(".1.tmp"), "secret");
    Files.writeString(directory.resolve("queries-2020-01-01T000000.000000Z.jsonl.gz"), "secret");
    try (QueryLog log = openLog(1 << 20)) {
      log.appendRecord(createRecord("SELECT 'secret"));
      log.appendRecord(createRecord("SELECT pending, 4711"));
      log.deleteRunning();
      log.redactLines();
      log.redactLines();
    }
    assertThat(MoreFiles.listFiles(directory))
        .allMatch(file -> file.toString().endsWith(".redacted.jsonl.gz"));
    assertThat(readCompressedFiles())
        .hasLineCount(4)
        .contains("SELECT rotated, ?", "SELECT crashed, ?", "SELECT pending, ?")
        .doesNotContain("secret", "4711", "\"7\"");
  }
}
