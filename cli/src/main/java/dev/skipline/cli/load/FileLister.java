package dev.skipline.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import dev.skipline.backup.store.ObjectStore;
import dev.skipline.backup.store.S3Store;
import dev.skipline.backup.store.StoreSource;
import dev.skipline.cli.client.S3Options;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Expands the arguments of the {@code load} command into files. */
final class FileLister implements AutoCloseable {
  static final String STANDARD_INPUT = "-";

  /** The data files of these table formats include ones that were replaced or deleted. */
  private static final Set<String> TABLE_LOG_NAMES = Set.of("_delta_log", ".hoodie");

  /**
   * A file to load.
   *
   * @param absoluteName its absolute path or its URL
   */
  record ListedFile(LoadRequest.InputFile input, String absoluteName, long byteCount) {}

  private final S3Options s3;
  private final Map<String, S3Store> storesByBucket = new HashMap<>();
  private final List<String> skippedNames = new ArrayList<>();

  FileLister(S3Options s3) {
    this.s3 = s3;
  }

  /** Returns the files in {@code arguments} and, in name order, below its directories. */
  List<ListedFile> listFiles(List<String> arguments) throws IOException {
    List<ListedFile> files = new ArrayList<>();
    for (String argument : arguments) {
      if (argument.equals(STANDARD_INPUT)) {
        files.add(spoolStandardInput());
      } else if (StoreSource.isS3Url(argument)) {
        files.addAll(listObjects(argument));
      } else {
        Path path = Path.of(argument);
        for (Path file : Files.isDirectory(path) ? walkDirectory(path) : List.of(path)) {
          BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
          checkArgument(attributes.isRegularFile(), "%s is not a regular file", file);
          files.add(
              new ListedFile(
                  LoadRequest.InputFile.of(file),
                  file.toAbsolutePath().normalize().toString(),
                  attributes.size()));
        }
      }
    }
    Set<String> absoluteNames = new HashSet<>();
    for (ListedFile file : files) {
      checkArgument(
          absoluteNames.add(file.absoluteName), "%s is listed more than once", file.input.name());
    }
    return files;
  }

  /** Returns the hidden entries and markers, such as _SUCCESS, of the listed directories. */
  List<String> getSkippedNames() {
    return skippedNames;
  }

  /** A retry reads the input again, and Parquet is read from its end. */
  private static ListedFile spoolStandardInput() throws IOException {
    Path spool = Files.createTempFile("skipline-input-", "");
    spool.toFile().deleteOnExit();
    try (OutputStream output = Files.newOutputStream(spool)) {
      return new ListedFile(
          new LoadRequest.InputFile("standard input", () -> FileChannel.open(spool)),
          STANDARD_INPUT,
          System.in.transferTo(output));
    }
  }

  /** A URL names an object, or else a directory; a final * matches any rest of a key. */
  private List<ListedFile> listObjects(String url) throws IOException {
    int bucketEnd = (url + "/").indexOf('/', url.indexOf("//") + 2);
    String key = url.substring(Math.min(url.length(), bucketEnd + 1));
    S3Store store =
        storesByBucket.computeIfAbsent(
            url.substring(0, bucketEnd), bucket -> (S3Store) s3.parseLocation(bucket).openStore());
    String prefix = key.endsWith("*") ? key.substring(0, key.length() - 1) : key;
    if (!key.isEmpty() && !key.endsWith("*") && !key.endsWith("/")) {
      try {
        return List.of(describeObject(store, store.getEntry(key)));
      } catch (NoSuchFileException _) {
        prefix = key + "/";
      }
    }
    List<ListedFile> files = new ArrayList<>();
    int directoryLength = prefix.lastIndexOf('/') + 1;
    for (ObjectStore.Entry entry : store.listObjects(prefix)) {
      List<String> names = Splitter.on('/').splitToList(entry.key().substring(directoryLength));
      names.forEach(name -> checkNoTableLog(name, store.getUrl(entry.key())));
      if (names.stream().anyMatch(FileLister::isHidden)) {
        skippedNames.add(store.getUrl(entry.key()));
      } else {
        files.add(describeObject(store, entry));
      }
    }
    checkArgument(!files.isEmpty(), "%s matches no object", url);
    return files;
  }

  private static ListedFile describeObject(S3Store store, ObjectStore.Entry entry) {
    String url = store.getUrl(entry.key());
    return new ListedFile(
        new LoadRequest.InputFile(url, new S3InputFile(store, entry)), url, entry.byteCount());
  }

  private static boolean isHidden(String name) {
    return name.matches("\\..*|_[^=]*");
  }

  private static void checkNoTableLog(String name, String path) {
    checkArgument(
        !TABLE_LOG_NAMES.contains(name),
        "%s is the log of a table whose directory may hold deleted rows; list its current files instead",
        path);
  }

  @Override
  public void close() {
    storesByBucket.values().forEach(S3Store::close);
  }

  private List<Path> walkDirectory(Path root) throws IOException {
    List<Path> files = new ArrayList<>();
    Files.walkFileTree(
        root,
        Set.of(FileVisitOption.FOLLOW_LINKS),
        Integer.MAX_VALUE,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
            if (directory.equals(root)) {
              return FileVisitResult.CONTINUE;
            }
            checkNoTableLog(directory.getFileName().toString(), directory.toString());
            return skipIfHidden(directory)
                ? FileVisitResult.SKIP_SUBTREE
                : FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            if (!skipIfHidden(file)) {
              files.add(file);
            }
            return FileVisitResult.CONTINUE;
          }

          private boolean skipIfHidden(Path entry) {
            boolean isHidden = isHidden(entry.getFileName().toString());
            if (isHidden) {
              skippedNames.add(entry.toString());
            }
            return isHidden;
          }
        });
    checkArgument(!files.isEmpty(), "the directory %s has no files", root);
    return files.stream().sorted().toList();
  }
}
