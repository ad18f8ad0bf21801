package dev.skipline.broker.session;

import dev.skipline.broker.querylog.QueryRecord;
import dev.skipline.broker.settings.Setting;
import dev.skipline.broker.settings.Settings;
import dev.skipline.broker.statement.ParsedStatement;
import dev.skipline.broker.statement.StatementResult;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.schema.User;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.database.QueryStatistics.Counter;
import dev.skipline.sql.Query;
import dev.skipline.storage.warmup.WarmUp;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A broker's {@link WarmUp}, which replays short queries that read tables. Thread-safe. */
public final class QueryWarmUp implements AutoCloseable {
  /** May read, and nothing else. No login can have its ID. */
  static final User USER = new User("warm-up", -1, "", Set.of(User.Privilege.READ));

  private static final int MAX_TEXT_LENGTH = 16 << 10;
  private static final long MAX_ELAPSED_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_STORAGE_CPU_NANOS = Duration.ofMillis(500).toNanos();
  private static final long MAX_ROW_COUNT = 100_000;

  /** A query as its client sent it. */
  public record Sample(String text, List<Constant> parameters, String timeZone) {}

  private final WarmUp<Sample> samples;

  /** See {@link WarmUp#WarmUp}. */
  public QueryWarmUp(Path dataDirectory, Duration timeLimit) {
    samples = new WarmUp<>(Sample.class, dataDirectory.resolve("warm-up"), timeLimit);
  }

  void recordSuccess(QueryRecord record, List<Constant> parameters, Settings settings) {
    QueryStatistics statistics = record.statistics();
    if (samples.isSampleDue()
        && statistics.getCount(Counter.CHUNKS_TOTAL) > 0
        && statistics.getCount(Counter.STORAGE_CPU_NANOS) <= MAX_STORAGE_CPU_NANOS
        && record.elapsedNanos() <= MAX_ELAPSED_NANOS
        && record.rowCount() <= MAX_ROW_COUNT
        && countCharacters(record) <= MAX_TEXT_LENGTH) {
      samples.addSample(
          new Sample(record.text(), parameters, settings.getValue(Setting.TIME_ZONE)));
    }
  }

  private static long countCharacters(QueryRecord record) {
    long count = record.text().length();
    for (String parameter : record.parameters()) {
      count += parameter == null ? 1 : parameter.length();
    }
    return count;
  }

  /** Runs the sampled queries, which are neither logged nor listed. */
  public void replayQueries(SessionManager manager) {
    var _ = samples.replaySamples((sample, passIndex) -> replayQuery(manager, sample, passIndex));
  }

  /** The first pass fills the caches, and every other one then runs the code behind them. */
  private static void replayQuery(SessionManager manager, Sample sample, int passIndex) {
    Settings settings =
        Settings.ofStartupParameters(
            Map.of(),
            Map.of(
                Setting.TIME_ZONE.getSqlName(),
                sample.timeZone,
                Setting.STATEMENT_TIMEOUT.getSqlName(),
                "5s",
                Setting.CACHE.getSqlName(),
                passIndex % 2 == 0 ? "on" : "off"));
    try (SqlSession session = new SqlSession(manager, 0, USER, settings)) {
      ParsedStatement parsed = session.parseStatements(sample.text).getFirst();
      if (parsed.statement() instanceof Query
          && session.executeStatement(parsed, sample.parameters)
              instanceof StatementResult.Rows result) {
        try (BatchCursor rows = result.cursor()) {
          while (rows.readBatch() != null) {}
        }
      }
    }
  }

  void deleteSamples() throws IOException {
    samples.deleteSamples();
  }

  @Override
  public void close() {
    samples.close();
  }
}
