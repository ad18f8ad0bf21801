package dev.skipline.server.load;

import static com.google.common.base.Preconditions.checkArgument;

import dev.skipline.core.error.SqlException;
import dev.skipline.server.client.ConnectionOptions;
import dev.skipline.server.client.ConnectionUrl;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code load} command. */
@Command(
    name = "load",
    sortOptions = false,
    description = "Loads Parquet or CSV files into a table, as one atomic load.")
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
          "Makes the command safe to run again: the same ID and content add no rows. With --per-file, the prefix of each file's ID.")
  private @Nullable String loadId;

  @Option(
      names = "--replace",
      paramLabel = "ID",
      description = "Removes the rows of this load in the same commit.")
  private @Nullable String replacedLoadId;

  @Option(
      names = "--per-file",
      description =
          "One load per file, in parallel. A file's ID is its absolute path, so a second run adds only the missing files.")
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
      names = "--ignore-extra-columns",
      description = "Skips file columns that the table lacks.")
  private boolean ignoresExtraColumns;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      defaultValue = "UTC",
      description = "The zone of timestamps without an offset. Default: ${DEFAULT-VALUE}.")
  private String timeZone;

  @Option(
      names = "--header",
      arity = "1",
      paramLabel = "true|false",
      description =
          "CSV: matches columns by position, with or without a header row. Default: by the names in the header, if there is one.")
  private @Nullable Boolean hasHeader;

  @Option(
      names = "--delimiter",
      paramLabel = "CHARACTER",
      description = "CSV: the field separator. Default: comma, semicolon, tab or |.")
  private @Nullable String delimiter;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description =
          "CSV: the character encoding. Default: UTF-8, or UTF-16 with a byte order mark.")
  private @Nullable String encoding;

  @Option(
      names = "--null",
      paramLabel = "TEXT",
      description = "CSV: the text of NULL. Default: an unquoted empty field.")
  private @Nullable String nullText;

  @Option(
      names = "--date-order",
      paramLabel = "dmy|mdy",
      description = "CSV: how to read dates such as 01/02/2027.")
  private @Nullable String dateOrder;

  @Option(
      names = "--decimal-separator",
      paramLabel = ".|,",
      description = "CSV: how to read numbers such as 1,234.")
  private @Nullable String decimalSeparator;

  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description = "Parquet, CSV or gzip-compressed CSV files.")
  private List<Path> files;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    checkArgument(parallelism > 0, "--parallel must be at least 1, not %s", parallelism);
    checkArgument(loadId == null || !loadId.isEmpty(), "--load-id must not be empty");
    checkArgument(
        !isPerFile || replacedLoadId == null, "--replace cannot be combined with --per-file");
    checkArgument(
        shardIndex >= 0 && shardIndex < shardCount,
        "--shard must be at least 0 and less than --shards");
    checkArgument(
        shardCount == 1 || (loadId != null && !isPerFile),
        "--shards needs --load-id and cannot be combined with --per-file");
    ConnectionUrl url = connection.getUrl();
    try (LoadProgress progress = new LoadProgress(measureFiles())) {
      Map<String, String> commonOptions =
          new HashMap<>(
              Map.of(
                  "timezone",
                  timeZone,
                  "ignore_extra_columns",
                  String.valueOf(ignoresExtraColumns)));
      if (sortsLocally) {
        commonOptions.put("local_sort", "true");
      }
      LoadClient client =
          new LoadClient(List.of(url), commonOptions, collectCsvOptions(), progress);
      return isPerFile ? loadEachFile(client, progress) : loadAllFiles(client, progress);
    }
  }

  private long measureFiles() throws IOException {
    Set<Path> distinctFiles = new HashSet<>();
    long totalBytes = 0;
    for (Path file : files) {
      totalBytes += Files.size(file);
      checkArgument(Files.isRegularFile(file), "%s is not a regular file", file);
      checkArgument(
          distinctFiles.add(file.toAbsolutePath().normalize()),
          "%s is listed more than once",
          file);
    }
    return totalBytes;
  }

  private Map<String, String> collectCsvOptions() {
    Map<String, String> options = new HashMap<>();
    putOption(options, "header", hasHeader);
    putOption(options, "delimiter", "\\t".equals(delimiter) ? "\t" : delimiter);
    putOption(options, "encoding", encoding);
    putOption(options, "null", nullText);
    putOption(options, "date_order", dateOrder);
    putOption(options, "decimal_separator", decimalSeparator);
    return options;
  }

  private static void putOption(Map<String, String> options, String name, @Nullable Object value) {
    if (value != null) {
      options.put(name, value.toString());
    }
  }

  private int loadAllFiles(LoadClient client, LoadProgress progress)
      throws IOException, SQLException, InterruptedException {
    String id = loadId != null ? loadId : UUID.randomUUID().toString();
    try {
      LoadClient.Result result =
          client.loadFiles(
              new LoadRequest(
                  table,
                  id,
                  replacedLoadId,
                  files.stream().map(LoadRequest.InputFile::of).toList(),
                  parallelism,
                  shardIndex,
                  shardCount));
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
      return 0;
    } catch (SQLException failure) {
      if (LoadClient.isRetryable(failure)) {
        progress.printLine(System.err, "To retry without duplicating rows, pass --load-id " + id);
      }
      throw failure;
    }
  }

  /**
   * A file with bad content is reported and the others continue; any other failure ends the run.
   */
  private int loadEachFile(LoadClient client, LoadProgress progress) {
    AtomicLong rowCount = new AtomicLong();
    AtomicInteger loadedCount = new AtomicInteger();
    AtomicBoolean isStopped = new AtomicBoolean();
    try (ExecutorService threads = Executors.newFixedThreadPool(parallelism)) {
      for (Path file : files) {
        threads.execute(() -> {
          if (isStopped.get()) {
            return;
          }
          try {
            String id = (loadId == null ? "" : loadId + ":") + file.toAbsolutePath().normalize();
            rowCount.addAndGet(client.loadFiles(LoadRequest.of(table, id, file)).rowCount());
            loadedCount.incrementAndGet();
          } catch (IOException | SQLException | InterruptedException | SqlException failure) {
            String message =
                String.valueOf(failure.getMessage()).replaceFirst("^(ERROR|FATAL): ", "");
            boolean concernsFile = message.contains(String.valueOf(file.getFileName()));
            if (concernsFile || !isStopped.getAndSet(true)) {
              progress.printLine(System.err, "error: " + message);
            }
          }
        });
      }
    }
    progress.printLine(
        System.out,
        String.format(
            Locale.ROOT,
            "Loaded %d rows from %d of %d files into %s in %.1f s",
            rowCount.get(),
            loadedCount.get(),
            files.size(),
            table,
            progress.getElapsedSeconds()));
    return loadedCount.get() == files.size() ? 0 : 1;
  }
}
