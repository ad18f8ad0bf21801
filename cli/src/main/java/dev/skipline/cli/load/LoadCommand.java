package dev.skipline.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import dev.skipline.cli.client.ConnectionOptions;
import dev.skipline.cli.client.ConnectionUrl;
import dev.skipline.cli.client.Failures;
import dev.skipline.cli.load.FileLister.ListedFile;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code load} command. */
@Command(
    name = "load",
    sortOptions = false,
    description =
        "Loads Parquet or CSV files into a table, as one atomic load. Content that is already loaded is skipped.")
public final class LoadCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection;

  @Option(
      names = "--table",
      required = true,
      paramLabel = "TABLE",
      description = "The table to load into.")
  private String table;

  @Option(
      names = "--load-id",
      paramLabel = "ID",
      description =
          "Names the load. The same ID and content add no rows, and a new ID adds them even if another load has the files. With --per-file, the prefix of each file's ID.")
  private @Nullable String loadId;

  @Option(
      names = "--replace",
      paramLabel = "ID",
      description = "Removes the rows of this load in the same commit. May be repeated.")
  private List<String> replacedLoadIds = new ArrayList<>();

  @Option(
      names = "--replace-range",
      arity = "2",
      paramLabel = "TIME",
      description =
          "Removes all rows from the first time up to, but not including, the second, in the same commit. All new rows must be in that range.")
  private List<String> replacedTimes = new ArrayList<>();

  @Option(
      names = "--per-file",
      description =
          "One load per file, in parallel. A file's ID is its absolute path, so a second run adds only the missing files. A moved file is recognized by its content.")
  private boolean isPerFile;

  @Option(
      names = "--parallel",
      paramLabel = "N",
      defaultValue = "8",
      description =
          "Files to send at once, each over its own connection. The connections are spread over the hosts of the URL. Default: ${DEFAULT-VALUE}.")
  private int parallelism;

  @Option(
      names = "--shards",
      paramLabel = "N",
      defaultValue = "1",
      description =
          "The number of load commands, on any machines, whose files form this load. All need the same --load-id.")
  private int shardCount;

  @Option(
      names = "--shard",
      paramLabel = "I",
      defaultValue = "0",
      description = "The index of this command among --shards, from 0.")
  private int shardIndex;

  @Option(
      names = "--local-sort",
      description =
          "Sorts the files on the storage nodes of the broker's machine, which saves a transfer. Use it when every storage machine runs a broker and a shard.")
  private boolean sortsLocally;

  @Option(
      names = "--allow-identical-files",
      description =
          "Loads the rows of a file even if another file, in this load or an earlier one, has the same content.")
  private boolean allowsIdenticalFiles;

  @Option(
      names = "--current-files",
      description =
          "Confirms that the named files of a Delta Lake, Iceberg or Hudi table hold only current rows.")
  private boolean areFilesCurrent;

  @Mixin private ReadingOptions reading;

  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description = "Parquet or CSV files, or directories of them. CSV may be compressed.")
  private List<String> arguments;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    checkArgument(parallelism > 0, "--parallel must be at least 1, not %s", parallelism);
    checkArgument(loadId == null || !loadId.isEmpty(), "--load-id must not be empty");
    checkArgument(!replacedLoadIds.contains(""), "--replace must not be empty");
    checkArgument(
        !isPerFile || replacedLoadIds.isEmpty(), "--replace cannot be combined with --per-file");
    checkArgument(
        replacedTimes.isEmpty()
            || (replacedTimes.size() == 2 && !isPerFile && replacedLoadIds.isEmpty()),
        "--replace-range cannot be repeated, or combined with --per-file or --replace");
    checkArgument(
        shardIndex >= 0 && shardIndex < shardCount,
        "--shard must be at least 0 and less than --shards");
    checkArgument(
        shardCount == 1 || (loadId != null && !isPerFile),
        "--shards needs --load-id and cannot be combined with --per-file");

    ConnectionUrl url = connection.getUrl();
    FileLister lister = new FileLister();
    List<ListedFile> files = lister.listFiles(arguments, areFilesCurrent);
    List<IOException> failures = lister.getFailures();
    failures.forEach(failure -> System.err.println("error: " + Failures.describeFailure(failure)));
    if (!isPerFile && !failures.isEmpty()) {
      return 1;
    }
    int exitStatus = loadFiles(url, files, lister.getSkippedNames());
    return failures.isEmpty() ? exitStatus : 1;
  }

  private int loadFiles(ConnectionUrl url, List<ListedFile> files, List<String> skippedNames)
      throws IOException, SQLException, InterruptedException {
    LoadNotices notices =
        new LoadNotices(
            Stream.concat(files.stream().map(file -> file.input().name()), skippedNames.stream())
                .toList());
    skippedNames.forEach(
        name -> notices.addNotice(name + ": skipped, since the name starts with . or _"));
    long totalBytes = files.stream().mapToLong(ListedFile::byteCount).sum();
    Map<String, String> commonOptions = reading.collectCommonOptions();
    if (sortsLocally) {
      commonOptions.put("local_sort", "true");
    }
    if (!allowsIdenticalFiles) {
      commonOptions.put("unique_file", "true");
      if (isPerFile) {
        commonOptions.put("unique_id_prefix", loadId == null ? "" : getIdPrefix() + "/");
      } else if (loadId == null) {
        commonOptions.put("unique_content", "true");
      }
    }
    commonOptions.put("report_repetition", "true");
    if (!replacedTimes.isEmpty()) {
      commonOptions.put("replace_start", replacedTimes.getFirst());
      commonOptions.put("replace_end", replacedTimes.getLast());
      try (Connection broker = new LoadClient(List.of(url)).connectToBroker(0)) {
        commonOptions.put(
            "snapshot_version", String.valueOf(OverwriteClient.readSnapshotVersion(broker)));
      }
    }
    try (LoadProgress progress = new LoadProgress(totalBytes)) {
      LoadClient client =
          new LoadClient(List.of(url), commonOptions, reading.collectCsvOptions(), progress);
      return isPerFile
          ? loadEachFile(files, client, progress, notices)
          : loadAllFiles(files, client, progress, notices);
    }
  }

  /** Returns what precedes a file's absolute path in its load ID. */
  private String getIdPrefix() {
    return loadId == null ? "" : loadId + ":";
  }

  private static boolean isAlreadyLoaded(Exception failure) {
    return failure instanceof SQLException sql
        && SqlState.DUPLICATE_FILE.getCode().equals(sql.getSQLState());
  }

  private static String describeSkip(Exception duplicateError) {
    return "skipped, since "
        + String.valueOf(Failures.describeFailure(duplicateError))
            .replaceFirst(" \\(SQLSTATE \\w+\\)$", "");
  }

  private static void printNotices(LoadNotices notices, LoadProgress progress) {
    notices.formatLines().forEach(line -> progress.printLine(System.err, "note: " + line));
  }

  private int loadAllFiles(
      List<ListedFile> files, LoadClient client, LoadProgress progress, LoadNotices notices)
      throws IOException, SQLException, InterruptedException {
    String id = loadId != null ? loadId : UUID.randomUUID().toString();
    if (shardCount > 1) {
      progress.printLine(
          System.err,
          "Shard %d of %d: the commit waits for the other shards of load ID %s"
              .formatted(shardIndex, shardCount, id));
    }
    try {
      LoadClient.Result result =
          client.loadFiles(
              new LoadRequest(
                  table,
                  id,
                  replacedLoadIds,
                  files.stream().map(ListedFile::input).toList(),
                  parallelism,
                  shardIndex,
                  shardCount));
      result.notices().forEach(notices::addNotice);
      printNotices(notices, progress);
      progress.printLine(
          System.out,
          String.format(
              Locale.ROOT,
              "Loaded %d rows into %s in %.1f s (load ID %s, version %d)",
              result.rowCount(),
              table,
              progress.getElapsedSeconds(),
              id,
              result.loadVersion()));
      if (!replacedTimes.isEmpty()) {
        progress.printLine(System.out, OverwriteClient.describeRowCounts(client, table, id));
      }
      return 0;
    } catch (SQLException failure) {
      if (isAlreadyLoaded(failure)) {
        progress.printLine(
            System.out, "Loaded 0 rows into " + table + ": " + describeSkip(failure));
        return 0;
      }
      if (LoadClient.isRetryable(failure)) {
        progress.printLine(System.err, "To retry without duplicating rows, pass --load-id " + id);
      }
      throw failure;
    }
  }

  /**
   * A file with bad content is reported and the others continue; any other failure ends the run.
   */
  private int loadEachFile(
      List<ListedFile> files, LoadClient client, LoadProgress progress, LoadNotices notices) {
    AtomicLong rowCount = new AtomicLong();
    AtomicInteger loadedCount = new AtomicInteger();
    AtomicInteger skippedCount = new AtomicInteger();
    AtomicBoolean isStopped = new AtomicBoolean();
    try (ExecutorService threads = Executors.newFixedThreadPool(parallelism)) {
      for (ListedFile file : files) {
        threads.execute(() -> {
          if (isStopped.get()) {
            return;
          }
          try {
            String id = getIdPrefix() + file.absoluteName();
            LoadClient.Result result =
                client.loadFiles(
                    new LoadRequest(table, id, List.of(), List.of(file.input()), 1, 0, 1));
            result.notices().forEach(notices::addNotice);
            rowCount.addAndGet(result.rowCount());
            loadedCount.incrementAndGet();
          } catch (IOException | SQLException | InterruptedException | SqlException failure) {
            String name = file.input().name();
            String message = String.valueOf(Failures.describeFailure(failure));
            boolean concernsFile = message.contains(name.substring(name.lastIndexOf('/') + 1));
            if (isAlreadyLoaded(failure)) {
              skippedCount.incrementAndGet();
              notices.addNotice(name + ": " + describeSkip(failure));
            } else if (concernsFile || !isStopped.getAndSet(true)) {
              progress.printLine(System.err, "error: " + message);
            }
          }
        });
      }
    }
    printNotices(notices, progress);
    progress.printLine(
        System.out,
        String.format(
            Locale.ROOT,
            "Loaded %d rows from %d of %d files into %s in %.1f s%s",
            rowCount.get(),
            loadedCount.get(),
            files.size(),
            table,
            progress.getElapsedSeconds(),
            skippedCount.get() == 0 ? "" : "; skipped " + skippedCount + " as already loaded"));
    return loadedCount.get() + skippedCount.get() == files.size() ? 0 : 1;
  }
}
