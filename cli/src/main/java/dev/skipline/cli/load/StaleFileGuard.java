package dev.skipline.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Refuses files below a directory that may hold deleted, replaced or uncommitted rows. */
final class StaleFileGuard {
  /** The logs of Delta Lake, Hudi and Spark's streaming file sink. */
  private static final List<String> TABLE_LOG_NAMES =
      List.of("_delta_log", ".hoodie", "_spark_metadata");

  private static final Pattern STAGING_NAME =
      Pattern.compile(
          "_temporary|_impala_insert_staging|_(?:task_)?tmp\\..*|\\.(?:spark|hive)-staging.*");

  private final Set<Path> checkedDirectories = new HashSet<>();

  /** Checks every ancestor of {@code file}, and of its target if the path has a link. */
  void checkFile(Path file) throws IOException {
    for (Path path : List.of(file.toAbsolutePath().normalize(), file.toRealPath())) {
      Path directory = path.getParent();
      while (directory != null && checkedDirectories.add(directory)) {
        checkDirectory(directory);
        directory = directory.getParent();
      }
    }
  }

  private static void checkDirectory(Path directory) throws IOException {
    checkArgument(
        !STAGING_NAME.matcher(String.valueOf(directory.getFileName())).matches(),
        "%s holds uncommitted output of a job; omit it, or list its valid files and pass --current-files",
        directory);
    Path log = findTableLog(directory);
    checkArgument(
        log == null,
        "%s is the log of a table whose directory may hold deleted rows; export the table, or list its current files and pass --current-files",
        log);
  }

  private static @Nullable Path findTableLog(Path directory) throws IOException {
    for (String name : TABLE_LOG_NAMES) {
      if (Files.isDirectory(directory.resolve(name))) {
        return directory.resolve(name);
      }
    }
    Path icebergLog = directory.resolve("metadata");
    if (!Files.isDirectory(icebergLog) || !Files.isReadable(icebergLog)) {
      return null;
    }
    try (DirectoryStream<Path> versions =
        Files.newDirectoryStream(icebergLog, "{v,}[0-9]*.metadata.json{,.gz}")) {
      return versions.iterator().hasNext() ? icebergLog : null;
    }
  }
}
