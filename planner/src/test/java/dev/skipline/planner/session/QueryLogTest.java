package dev.skipline.planner.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.planner.database.QueryStatistics;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QueryLogTest {
  @TempDir Path directory;

  private static QueryRecord createRecord(String text) {
    return new QueryRecord(
        Instant.EPOCH,
        0,
        1,
        "ann",
        "",
        text,
        List.of("7"),
        QueryRecord.SUCCESS,
        1,
        1,
        new QueryStatistics());
  }

  @Test
  void keepsNewestRecordsWithinSizeLimit() throws IOException {
    int maxBytes = 32_000;
    for (int restart = 0; restart < 10; restart++) {
      try (QueryLog log = new QueryLog(directory, maxBytes)) {
        for (int index = 0; index < 100; index++) {
          log.appendRecord(createRecord("SELECT " + restart + ", " + index));
        }
      }
    }
    try (Stream<Path> files = Files.list(directory)) {
      assertThat(files.mapToLong(file -> file.toFile().length()).sum())
          .isBetween(maxBytes / 2L, (long) maxBytes);
    }
    assertThat(directory.resolve("queries.jsonl")).content().contains("SELECT 9, 99");
  }

  @Test
  void writesOneLinePerRecordOnSync() throws IOException {
    try (QueryLog log = new QueryLog(directory, 1 << 20)) {
      log.appendRecord(createRecord("SELECT '\n\"'"));
      log.syncLines();
      assertThat(Files.readAllLines(directory.resolve("queries.jsonl")))
          .singleElement()
          .asString()
          .contains(
              "\"user_name\":\"ann\"", "\"query\":\"SELECT '\\n\\\"'\",\"parameters\":[\"7\"]");
    }
  }
}
