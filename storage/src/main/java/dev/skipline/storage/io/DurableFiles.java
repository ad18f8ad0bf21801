package dev.skipline.storage.io;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** File operations that survive power loss. */
public final class DurableFiles {
  private DurableFiles() {}

  /**
   * Flushes a file's content or a directory's entries to the device. On Linux that includes writes
   * through other descriptors and, since 4.17, reports their unreported write-back errors.
   */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Creates {@code directory} and any missing ancestors, and syncs their entries. */
  public static void createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      createDirectories(getParent(directory));
      Files.createDirectories(directory);
      syncPath(getParent(directory));
    }
  }

  /**
   * Replaces {@code target} with {@code source}; after a crash it has the old or the new content.
   */
  public static void moveFile(Path source, Path target) throws IOException {
    syncPath(source);
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncPath(getParent(target));
  }

  /** Replaces the content of {@code target} atomically. The file is readable by its owner only. */
  public static void writeFile(Path target, byte[] content) throws IOException {
    Path temporary = Files.createTempFile(getParent(target), ".", ".tmp");
    try {
      moveFile(Files.write(temporary, content), target);
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  /** Deletes {@code file} if it exists, and syncs its directory. */
  public static void deleteFile(Path file) throws IOException {
    if (Files.deleteIfExists(file)) {
      syncPath(getParent(file));
    }
  }

  /** Deletes what a crash in {@link #writeFile} has left. No such write may be running. */
  public static void deleteTemporaryFiles(Path directory) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, ".*.tmp")) {
      for (Path file : files) {
        deleteFile(file);
      }
    }
  }

  private static Path getParent(Path path) {
    return requireNonNull(path.toAbsolutePath().getParent());
  }
}
