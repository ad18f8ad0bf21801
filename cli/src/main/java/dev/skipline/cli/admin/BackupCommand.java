package dev.skipline.cli.admin;

import static com.google.common.base.Preconditions.checkArgument;

import dev.skipline.backup.BackupContents;
import dev.skipline.backup.BackupJob;
import dev.skipline.backup.BackupRepository;
import dev.skipline.backup.BackupRepository.Listing;
import dev.skipline.backup.BackupSummary;
import dev.skipline.backup.ClusterAccess;
import dev.skipline.backup.ExpirationJob;
import dev.skipline.backup.RestoreJob;
import dev.skipline.backup.VerificationJob;
import dev.skipline.backup.store.ObjectStore;
import dev.skipline.backup.store.RetryingStore;
import dev.skipline.backup.store.StoreSource;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.state.BackupState.RelationName;
import dev.skipline.cli.client.S3Options;
import dev.skipline.rpc.RpcClient;
import dev.skipline.server.node.CatalogAccess;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code backup} command. */
@Command(
    name = "backup",
    description = "Backs up the catalog and all rows to a directory or S3, and restores them.")
public final class BackupCommand {
  private static final String NAME_DESCRIPTION = "Default: the newest complete backup.";

  /** The location of the backups. */
  static final class Location {
    @Parameters(
        index = "0",
        paramLabel = "LOCATION",
        description = "A directory, or s3://bucket/prefix.")
    String text;

    @Mixin S3Options s3;

    StoreSource parseSource() {
      return s3.parseLocation(text);
    }
  }

  /** How storage nodes take part. */
  static final class Transfer {
    @Option(
        names = "--relay",
        description =
            "Moves all bytes through this command. Storage nodes then need no access to the location, and receive no credentials.")
    boolean relaysAllFiles;

    @Option(
        names = "--retry-seconds",
        paramLabel = "N",
        description = "Fails after this long without progress. Default: ${DEFAULT-VALUE}.")
    int retrySeconds = 300;

    private ObjectStore openStore(StoreSource source) {
      return new RetryingStore(source.openStore(), Duration.ofSeconds(retrySeconds));
    }

    private <T> T runJob(
        AdminTarget.Choice target, StoreSource source, BackupProgress progress, Job<T> job)
        throws IOException, InterruptedException {
      CatalogAccess access = target.getCatalogAccess();
      try (RpcClient rpc = new RpcClient(access.readClusterSecret());
          CatalogClient catalog = new CatalogClient(rpc, access.listMembers())) {
        return job.run(
            new ClusterAccess(
                rpc, catalog, source, relaysAllFiles, Duration.ofSeconds(retrySeconds), progress));
      }
    }
  }

  private interface Job<T> {
    T run(ClusterAccess cluster) throws IOException, InterruptedException;
  }

  @Command(name = "create", description = "Backs up one version, copying only new files.")
  void createBackup(
      @Mixin Location location,
      @Mixin AdminTarget target,
      @Mixin Transfer transfer,
      @Option(
              names = "--node-rate",
              paramLabel = "MIB",
              defaultValue = "Infinity",
              description = "The MiB/s that each storage node may send. Default: no limit.")
          double nodeRate)
      throws IOException, InterruptedException {
    long bytesPerSecond = (long) (nodeRate * (1 << 20));
    checkArgument(bytesPerSecond > 0, "--node-rate must be positive, not %s", nodeRate);
    StoreSource source = location.parseSource();
    source.createDirectory();
    try (ObjectStore store = transfer.openStore(source);
        BackupProgress progress = new BackupProgress("copied")) {
      BackupJob.Result result =
          transfer.runJob(
              target.choice,
              source,
              progress,
              cluster ->
                  BackupJob.createBackup(cluster, new BackupRepository(store), bytesPerSecond));
      BackupSummary summary = result.summary();
      progress.printResult(
          String.format(
              Locale.ROOT,
              "Backup %s has load version %d. Copied %d of %d files (%s of %s)",
              summary.name(),
              summary.loadVersion(),
              result.copiedFileCount(),
              summary.fileCount(),
              formatBytes(result.copiedBytes()),
              formatBytes(summary.byteCount())));
    }
  }

  @Command(name = "list", description = "Lists the backups, oldest first.")
  void listBackups(@Mixin Location location) throws IOException {
    try (ObjectStore store = new Transfer().openStore(location.parseSource())) {
      List<Listing> backups = new BackupRepository(store).listCheckedBackups();
      printRow("NAME", "STATE", "VERSION", "TABLES", "ROWS", "FILES", "BYTES", "ERASED_ROWS");
      for (Listing backup : backups) {
        BackupSummary summary = backup.summary();
        if (summary == null) {
          printRow(backup.name(), "damaged", "-", "-", "-", "-", "-", "-");
        } else {
          printRow(
              backup.name(),
              backup.state().name().toLowerCase(Locale.ROOT),
              summary.loadVersion(),
              summary.tableCount(),
              summary.rowCount(),
              summary.fileCount(),
              summary.byteCount(),
              backup.holdsErasedRows(backups) ? "yes" : "-");
        }
      }
    }
  }

  @Command(
      name = "verify",
      description = "Reads all files of a backup: here, or on the nodes of any given cluster.")
  int verifyBackup(
      @Mixin Location location,
      @Parameters(index = "1", arity = "0..1", paramLabel = "NAME", description = NAME_DESCRIPTION)
          @Nullable String name,
      @ArgGroup AdminTarget.@Nullable Choice target,
      @Mixin Transfer transfer,
      @Option(
              names = "--delete-damaged",
              description = "Deletes damaged files, so that the next backup copies them again.")
          boolean deletesDamaged)
      throws IOException, InterruptedException {
    StoreSource source = location.parseSource();
    try (ObjectStore store = transfer.openStore(source);
        BackupProgress progress = new BackupProgress("read")) {
      BackupRepository repository = new BackupRepository(store);
      BackupContents contents = repository.readContents(repository.selectBackup(name).name());
      List<String> damagedKeys =
          target == null
              ? VerificationJob.verifyBackup(repository, contents, null, deletesDamaged, progress)
              : transfer.runJob(
                  target,
                  source,
                  progress,
                  cluster ->
                      VerificationJob.verifyBackup(
                          repository, contents, cluster, deletesDamaged, progress));
      for (String key : damagedKeys) {
        progress.printLine(System.err, "error: " + key + " is missing or damaged");
      }
      progress.printResult(
          String.format(
              Locale.ROOT,
              "Backup %s is %s: found %d of %d files intact",
              contents.summary().name(),
              damagedKeys.isEmpty() ? "intact" : "damaged",
              contents.files().size() - damagedKeys.size(),
              contents.files().size()));
      return damagedKeys.isEmpty() ? 0 : 1;
    }
  }

  @Command(
      name = "expire",
      description = "Deletes backups, interrupted ones, and the files that no other backup names.")
  void expireBackups(
      @Mixin Location location,
      @Parameters(index = "1..*", paramLabel = "NAME", description = "Backups to delete.")
          @Nullable List<String> names,
      @Option(names = "--keep", paramLabel = "N", description = "Keeps the N newest backups.")
          @Nullable Integer keptCount,
      @Option(names = "--keep-days", paramLabel = "N", description = "Keeps those of N days.")
          @Nullable Integer keptDays)
      throws IOException {
    checkArgument(keptCount == null || keptCount > 0, "--keep must be at least 1");
    checkArgument(keptDays == null || keptDays > 0, "--keep-days must be at least 1");
    var selection =
        new ExpirationJob.Selection(
            Objects.requireNonNullElse(names, List.of()),
            keptCount,
            keptDays == null ? null : Instant.now().minus(Duration.ofDays(keptDays)));
    try (ObjectStore store = new Transfer().openStore(location.parseSource());
        BackupProgress progress = new BackupProgress("deleted")) {
      ExpirationJob.Result result =
          ExpirationJob.expireBackups(new BackupRepository(store), selection);

      progress.printResult(
          String.format(
              Locale.ROOT,
              "Deleted the backups %s and %d files (%s)",
              result.names(),
              result.fileCount(),
              formatBytes(result.byteCount())));
    }
  }

  @Command(
      name = "restore",
      description = "Restores everything into a new cluster, or one table into any cluster.")
  void restoreBackup(
      @Mixin Location location,
      @Parameters(index = "1", arity = "0..1", paramLabel = "NAME", description = NAME_DESCRIPTION)
          @Nullable String name,
      @Mixin AdminTarget target,
      @Mixin Transfer transfer,
      @Option(names = "--table", paramLabel = "TABLE", description = "Restores only this table.")
          @Nullable String table,
      @Option(names = "--as", paramLabel = "TABLE", description = "Its name in the cluster.")
          @Nullable String newName)
      throws IOException, InterruptedException {
    checkArgument(newName == null || table != null, "--as needs --table");
    RestoreJob.TableSelection selection =
        table == null
            ? null
            : new RestoreJob.TableSelection(
                RelationName.parse(table), newName == null ? null : RelationName.parse(newName));
    StoreSource source = location.parseSource();
    try (ObjectStore store = transfer.openStore(source);
        BackupProgress progress = new BackupProgress("restored")) {
      BackupRepository repository = new BackupRepository(store);
      Listing backup = repository.selectBackup(name);
      BackupContents contents = repository.readContents(backup.name());
      if (backup.holdsErasedRows(repository.listBackups())) {
        System.err.println(
            "Backup "
                + backup.name()
                + " may hold erased rows; repeat the erasures that followed it.");
      }
      RestoreJob.Result result =
          transfer.runJob(
              target.choice,
              source,
              progress,
              cluster -> new RestoreJob(cluster, repository, contents, selection).restoreBackup());
      progress.printResult(
          String.format(
              Locale.ROOT,
              "Restored %d rows (%s) of %s from backup %s as load version %d",
              result.rowCount(),
              formatBytes(result.byteCount()),
              table == null
                  ? result.tableNames().size() + " tables"
                  : result.tableNames().getFirst(),
              backup.name(),
              result.loadVersion()));
    }
  }

  @Command(
      name = "cancel-restores",
      description = "Ends a cluster's running and interrupted restores, and deletes their files.")
  void cancelRestores(@Mixin AdminTarget target) throws IOException {
    CatalogAccess access = target.choice.getCatalogAccess();
    try (RpcClient rpc = new RpcClient(access.readClusterSecret());
        CatalogClient catalog = new CatalogClient(rpc, access.listMembers())) {
      System.out.println("Canceled " + RestoreJob.cancelRestores(catalog) + " restores.");
    }
  }

  private static String formatBytes(long byteCount) {
    return String.format(Locale.ROOT, "%.1f MB", byteCount / 1e6);
  }

  private static void printRow(Object... cells) {
    System.out.printf("%-28s %-12s %10s %6s %14s %9s %16s %11s%n", cells);
  }
}
