package dev.skipline.backup.store;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import dev.skipline.storage.io.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;

/** Objects as files below an existing directory. A crash can leave a file {@code KEY.UUID.tmp}. */
public final class DirectoryStore implements ObjectStore {
  private final Path root;

  public DirectoryStore(Path root) {
    this.root = root.normalize();
  }

  @Override
  public void putObject(String key, long byteCount, Supplier<InputStream> openContent)
      throws IOException {
    checkRoot();
    Path path = resolveKey(key);
    DurableFiles.createDirectories(requireNonNull(path.getParent()));
    Path temporary = resolveKey(key + "." + UUID.randomUUID() + ".tmp");
    try (InputStream input = openContent.get()) {
      Files.copy(input, temporary);
      DurableFiles.moveFile(temporary, path);
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  @Override
  public InputStream openObject(String key) throws IOException {
    return Files.newInputStream(resolveKey(key));
  }

  @Override
  public List<Entry> listObjects(String directoryKey) throws IOException {
    return listObjects(directoryKey, () -> {});
  }

  @Override
  public List<Entry> listObjects(String directoryKey, Runnable reportProgress) throws IOException {
    checkRoot();
    List<Entry> entries = new ArrayList<>();
    Files.walkFileTree(
        resolveKey(directoryKey),
        Set.of(FileVisitOption.FOLLOW_LINKS),
        Integer.MAX_VALUE,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            reportProgress.run();
            String key = root.relativize(file).toString();
            entries.add(
                new Entry(key, attributes.size(), attributes.lastModifiedTime().toInstant()));
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure)
              throws IOException {
            if (failure instanceof NoSuchFileException) {
              return FileVisitResult.CONTINUE;
            }
            throw failure;
          }
        });
    return entries;
  }

  @Override
  public void deleteObject(String key) throws IOException {
    Path path = resolveKey(key);
    if (Files.deleteIfExists(path)) {
      DurableFiles.syncPath(requireNonNull(path.getParent()));
    }
  }

  /** A missing root may be a volume that is not mounted, so it is neither created nor empty. */
  private void checkRoot() throws IOException {
    if (!Files.isDirectory(root)) {
      throw new IOException("the directory " + root + " does not exist");
    }
  }

  private Path resolveKey(String key) {
    Path path = root.resolve(key).normalize();
    checkArgument(path.startsWith(root), "key %s is outside %s", key, root);
    return path;
  }
}
