package dev.skipline.benchmark.history;

import static com.google.common.base.Preconditions.checkArgument;

import dev.skipline.benchmark.data.RandomBits;
import dev.skipline.benchmark.driver.ConnectionPool;
import dev.skipline.benchmark.driver.Workers;
import dev.skipline.benchmark.history.HistoryEntry.Read;
import dev.skipline.benchmark.history.HistoryEntry.Target;
import dev.skipline.cli.client.ConnectionUrl;
import java.io.IOException;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Properties;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** Runs reading and writing clients against a cluster and records every request and reply. */
public final class HistoryRecorder {
  private static final int READER_COUNT = 12;
  private static final int WRITER_COUNT = 2;
  private static final int MOVER_COUNT = 2;
  private static final int CHANGE_READER_COUNT = 2;
  private static final int MAX_WRITE_PAUSE_MILLIS = 1200;
  private static final int SCHEMA_CHANGE_PAUSE_MILLIS = 8000;
  private static final int BULK_REPLACEMENT_PAUSE_MILLIS = 20_000;
  private static final int LEARNING_ON_MILLIS = 40_000;
  private static final int LEARNING_OFF_MILLIS = 20_000;
  private static final int QUERIES_PER_REPORT = 40;
  private static final int QUERIES_PER_LARGE_GROUPING = 300;
  private static final int QUERIES_PER_DISTINCT_COUNT = 150;
  private static final int MAX_EXCHANGE_PAUSE_MILLIS = 1500;

  /** As long as the {@code load} command retries. */
  private static final Duration FINAL_LOAD_TIMEOUT = Duration.ofSeconds(30);

  private final ClientContext context;
  private final int queriesPerSecond;
  private final boolean isExtended;

  public HistoryRecorder(
      List<ConnectionUrl> urls, EventTable table, HistoryFile history, RecordingOptions options) {
    queriesPerSecond = options.getRate();
    isExtended = options.isExtended();
    checkArgument(queriesPerSecond > 0, "the query rate must be positive: %s", queriesPerSecond);
    context =
        new ClientContext(
            urls, table, history, new AtomicInteger(), new AtomicInteger(), new CountDownLatch(1));
  }

  /**
   * Creates the table with its bulk loads, and records traffic until {@code foreground} returns.
   * Then one more load must succeed, and every broker must answer a full scan, which shows that
   * every acknowledged load is still there.
   */
  public void recordDuring(Workers.Task foreground, Workers.Task... extraClients)
      throws IOException, SQLException, InterruptedException {
    RestoringClient restorer = new RestoringClient(context, createRandom(-2));
    TransactionClient transactions = new TransactionClient(context);
    ChangingClient changes = new ChangingClient(context);
    try (var connection = context.openConnection(0)) {
      if (isExtended) {
        changes.createTables(connection);
      }
      restorer.createTable(connection);
      transactions.createTables(connection);
      for (String statement : context.table().renderDdl()) {
        ConnectionPool.executeSql(connection, statement);
      }
    }
    WritingClient bulkLoader = new WritingClient(context, createRandom(-1));
    for (int load = -1; load >= -EventTable.BULK_DAY_AGES.size(); load--) {
      bulkLoader.runLoad(load, null);
    }
    List<Workers.Task> tasks = new ArrayList<>(List.of(foreground, this::runSchemaChanges));
    tasks.addAll(Collections.nCopies(WRITER_COUNT, this::runWrites));
    tasks.addAll(Collections.nCopies(READER_COUNT, this::runSmallQueries));
    tasks.addAll(
        List.of(
            this::runLargeGroupings,
            _ -> replaceBulkLoads(bulkLoader),
            _ -> new ActivityMonitor(context).recordActivity(),
            _ -> restorer.runWrites()));
    tasks.addAll(List.of(extraClients));
    tasks.add(this::runExchanges);
    tasks.add(index -> transactions.runInserts(createRandom(index)));
    tasks.addAll(
        Collections.nCopies(MOVER_COUNT, index -> transactions.runMoves(createRandom(index))));
    if (isExtended) {
      tasks.add(index -> changes.runChanges(createRandom(index)));
      tasks.addAll(
          Collections.nCopies(CHANGE_READER_COUNT, index -> changes.runReads(createRandom(index))));
      tasks.add(this::runDistinctCounts);
    }
    Workers.runTasks(
        tasks.size(),
        tasks.size(),
        index -> {
          try {
            tasks.get(index).run(index);
          } finally {
            context.stopSignal().countDown();
          }
        });
    WritingClient finalClient =
        new WritingClient(context.withTimeout(FINAL_LOAD_TIMEOUT), createRandom(-4));
    if (!finalClient.runLoad(context.nextLoadNumber().getAndIncrement(), null)) {
      context.history().appendViolation("recovery: the final load was not acknowledged");
    }
    if (!finalClient.sendRequest("check moved rows", false, transactions::checkTables)) {
      context.history().appendViolation("P1: the final check of the moved rows failed");
    }
    for (Target target : listTargets()) {
      try (ReadingClient client = new ReadingClient(context, target)) {
        for (int broker = 0; broker < context.urls().size(); broker++) {
          if (!client.runQuery(
              broker, ReadingClient.FULL_SCAN, EventQuery.ofRetainedRows(context.table()))) {
            context.history().appendViolation("P1: the final full scan failed on broker " + broker);
          }
        }
      }
    }
  }

  private List<Target> listTargets() {
    return isExtended ? List.of(Target.values()) : List.of(Target.EVENTS);
  }

  /**
   * Makes the cluster learn from this small table, and drop what it has learned once a minute, so
   * that faults also meet the caches and scans that rollups replace. It changes cluster settings.
   */
  public void cycleLearning() throws IOException, InterruptedException {
    WritingClient client = new WritingClient(context, createRandom(-3));

    boolean isLearning = false;
    do {
      isLearning = !isLearning;
      for (String setting :
          List.of("learning_threshold = '10ms'", "learning = " + (isLearning ? "on" : "off"))) {
        String statement = "ALTER SYSTEM SET skipline." + setting;
        client.sendRequest(
            statement, false, connection -> ConnectionPool.executeSql(connection, statement));
      }
    } while (context.continueAfter(isLearning ? LEARNING_ON_MILLIS : LEARNING_OFF_MILLIS));
  }

  public long getMicros() {
    return context.history().getMicros();
  }

  /**
   * Records the answers of the cluster at {@code url}, from its base rows, indexes and rollups, as
   * reads of {@code version} between the two times.
   */
  public void recordRestoredTables(
      ConnectionUrl url, long version, long startMicros, long endMicros)
      throws IOException, SQLException {
    EventTable table = context.table();
    try (var connection = url.connect(new Properties());
        Statement statement = connection.createStatement()) {
      for (Target target : listTargets()) {
        for (EventQuery query :
            List.of(
                EventQuery.ofRetainedRows(table),
                EventQuery.ofCategoryTotals(table),
                EventQuery.ofKey(table, EventQuery.Selection.ACCOUNT, 1),
                EventQuery.ofKey(table, EventQuery.Selection.SITE_RANGE, 900))) {
          List<String> rows = new ArrayList<>();
          ReadingClient.readRows(
              statement.executeQuery(query.renderSql(target.getTableName(table))),
              new HashSet<>(),
              rows);
          context
              .history()
              .appendEntry(
                  new Read(
                      startMicros,
                      endMicros,
                      Read.RESTORED_BROKER,
                      "",
                      target,
                      query,
                      version,
                      HistoryEntry.Digest.of(query, rows)));
        }
      }
    }
  }

  /** Sends recurring queries that only learned rollups can serve. */
  public void runReports(int clientIndex) throws IOException, SQLException, InterruptedException {
    runReads(
        clientIndex,
        QUERIES_PER_REPORT,
        random -> EventQuery.sampleReport(context.table(), random));
  }

  private void runSmallQueries(int clientIndex)
      throws IOException, SQLException, InterruptedException {
    runReads(
        clientIndex,
        READER_COUNT,
        random -> EventQuery.sampleQuery(context.table(), context.nextLoadNumber().get(), random));
  }

  private void runLargeGroupings(int clientIndex)
      throws IOException, SQLException, InterruptedException {
    runReads(
        clientIndex,
        QUERIES_PER_LARGE_GROUPING,
        random -> EventQuery.sampleLargeGrouping(context.table(), random));
  }

  private void runDistinctCounts(int clientIndex)
      throws IOException, SQLException, InterruptedException {
    runReads(
        clientIndex,
        QUERIES_PER_DISTINCT_COUNT,
        random -> EventQuery.sampleDistinctLabels(context.table(), random));
  }

  /** The table is too small for these queries to leave the broker unless they are forced to. */
  private void runExchanges(int clientIndex)
      throws IOException, SQLException, InterruptedException {
    SplittableRandom random = createRandom(clientIndex);
    try (ReadingClient client = new ReadingClient(context, Target.EVENTS)) {
      while (context.continueAfter(random.nextInt(MAX_EXCHANGE_PAUSE_MILLIS))) {
        client.runQuery(
            random.nextInt(context.urls().size()),
            "skipline.distribution = always",
            EventQuery.sampleExchange(context.table(), random));
      }
    }
  }

  /** Sends queries at the recording's rate divided by {@code rateDivisor}, at most. */
  private void runReads(
      int clientIndex, int rateDivisor, Function<SplittableRandom, EventQuery> sampler)
      throws IOException, SQLException, InterruptedException {
    SplittableRandom random = createRandom(clientIndex);
    try (ReadingClient client = new ReadingClient(context, Target.EVENTS)) {
      while (context.continueAfter(random.nextInt(1 + 2000 * rateDivisor / queriesPerSecond))) {
        client.runQuery(sampler.apply(random), random);
      }
    }
  }

  private void replaceBulkLoads(WritingClient client) throws IOException, InterruptedException {
    for (int load = -1; context.continueAfter(BULK_REPLACEMENT_PAUSE_MILLIS); load--) {
      client.runLoad(load - EventTable.BULK_DAY_AGES.size(), load);
    }
  }

  private void runWrites(int clientIndex) throws IOException, InterruptedException {
    SplittableRandom random = createRandom(clientIndex);
    WritingClient client = new WritingClient(context, random);
    while (context.continueAfter(random.nextInt(MAX_WRITE_PAUSE_MILLIS))) {
      client.runRandomWrite();
    }
  }

  private void runSchemaChanges(int clientIndex) throws IOException, InterruptedException {
    WritingClient client = new WritingClient(context, createRandom(clientIndex));
    List<String> statements = context.table().renderSchemaChanges();
    for (int index = 0; context.continueAfter(SCHEMA_CHANGE_PAUSE_MILLIS); index++) {
      String statement = statements.get(index % statements.size());
      client.sendRequest(
          statement, false, connection -> ConnectionPool.executeSql(connection, statement));
    }
  }

  private SplittableRandom createRandom(int clientIndex) {
    return new SplittableRandom(RandomBits.mix(~context.table().seed(), clientIndex));
  }
}
