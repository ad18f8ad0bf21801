package dev.skipline.catalog.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Longs;
import dev.skipline.storage.io.DurableFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A member's {@code raft} directory, whose only subdirectory is named after its {@link LogId}.
 * Change it only while the Ratis server is closed.
 */
record RaftDirectory(Path path) {
  private static final long MIN_USABLE_BYTES = 4 << 20;
  private static final Pattern LOG_NAME =
      Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
  private static final Pattern METADATA =
      Pattern.compile("(?ms)(?=.*^term=(\\d+)\\n)(?=.*^votedFor=)");

  boolean isFull() {
    return path.toFile().getUsableSpace() < MIN_USABLE_BYTES;
  }

  /** Returns null if the directory holds no log. */
  @Nullable LogId findLogId() throws IOException {
    DurableFiles.createDirectories(path);
    List<String> names =
        MoreFiles.listFiles(path).stream()
            .map(entry -> entry.getFileName().toString())
            .filter(LOG_NAME.asMatchPredicate())
            .toList();
    if (names.size() > 1) {
      throw new IOException(path + " holds more than one Raft log: " + names);
    }
    return names.isEmpty() ? null : LogId.of(UUID.fromString(names.getFirst()));
  }

  /**
   * Reads the log and makes it durable, or throws the disk's error. Call it before Ratis opens the
   * log, which truncates a segment at a read error.
   */
  void syncLog(LogId logId) throws IOException {
    Path metadata = getMetadataPath(logId);
    Path segmentDirectory = requireNonNull(metadata.getParent());
    DurableFiles.createDirectories(segmentDirectory);
    for (Path file : MoreFiles.listFiles(segmentDirectory)) {
      String name = file.getFileName().toString();
      if (file.equals(metadata) || name.startsWith("log_inprogress_")) {
        // After a failed fsync, Linux keeps unwritten pages as clean, so no later fsync writes
        // them.
        DurableFiles.writeFile(file, Files.readAllBytes(file));
      } else if (name.startsWith("log_")) {
        Files.copy(file, OutputStream.nullOutputStream());
      } else if (name.endsWith(".tmp")) {
        Files.delete(file);
      }
    }
  }

  void verifyConfiguration(LogId logId) throws IOException {
    new ConfigurationFile(requireNonNull(getMetadataPath(logId).getParent())).verifyContent();
  }

  void renameLog(LogId oldId, LogId newId) throws IOException {
    Files.move(getLogPath(oldId), getLogPath(newId), StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncPath(path);
  }

  /** Moves the content to the sibling {@code name}, or to {@code name-2} and so on if it exists. */
  Path moveAside(String name) throws IOException {
    Path target = path.resolveSibling(name);
    for (int suffix = 2; Files.exists(target, LinkOption.NOFOLLOW_LINKS); suffix++) {
      target = path.resolveSibling(name + "-" + suffix);
    }
    Files.move(path, target);
    DurableFiles.createDirectories(path);
    return target;
  }

  void deleteLog(LogId logId) throws IOException {
    MoreFiles.deleteRecursively(getLogPath(logId), RecursiveDeleteOption.ALLOW_INSECURE);
    DurableFiles.syncPath(path);
  }

  /** Ratis replaces the file of its term and vote with a partial one if the disk is full. */
  boolean hasDamagedMetadata(LogId logId) throws IOException {
    return Files.exists(getMetadataPath(logId)) && readTerm(logId) < 0;
  }

  /** Creates the log if it does not exist. */
  void raiseToFirstTerm(LogId logId) throws IOException {
    Path file = getMetadataPath(logId);
    if (!Files.exists(file) || readTerm(logId) < logId.getFirstTerm()) {
      DurableFiles.createDirectories(requireNonNull(file.getParent()));
      writeMetadata(logId, logId.getFirstTerm());
    }
  }

  /** Returns -1 if the file is damaged. */
  private long readTerm(LogId logId) throws IOException {
    Matcher fields =
        METADATA.matcher(new String(Files.readAllBytes(getMetadataPath(logId)), UTF_8));
    return fields.lookingAt() ? requireNonNullElse(Longs.tryParse(fields.group(1)), -1L) : -1;
  }

  /** Forgets later terms and the vote. That is a rollback, which the recovery floor makes safe. */
  void writeMetadata(LogId logId, long term) throws IOException {
    DurableFiles.writeFile(
        getMetadataPath(logId), ("term=" + term + "\nvotedFor=\n").getBytes(UTF_8));
  }

  private Path getMetadataPath(LogId logId) {
    return getLogPath(logId).resolve("current").resolve("raft-meta");
  }

  private Path getLogPath(LogId logId) {
    return path.resolve(logId.toString());
  }
}
