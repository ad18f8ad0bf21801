package dev.skipline.broker.querylog;

import com.google.common.io.MoreFiles;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.zip.GZIPOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rotated files of a query log. Each is named {@code queries-TIME.jsonl.gz} after the time of
 * its rotation, so names sort by age.
 *
 * @param maxBytes beyond this total size, the oldest files are deleted before {@code retention}
 *     ends
 */
public record QueryLogArchive(Path directory, Duration retention, long maxBytes) {
  private static final Logger LOGGER = LoggerFactory.getLogger(QueryLogArchive.class);
  private static final DateTimeFormatter NAME_FORMAT =
      DateTimeFormatter.ofPattern("'queries-'uuuu-MM-dd'T'HHmmss.SSSSSS'Z.jsonl'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);
  private static final Pattern NAME_PATTERN =
      Pattern.compile("queries-[-\\dT.]{24}Z\\.jsonl(\\.gz)?");

  void addFile(Path file, Instant now) throws IOException {
    Files.move(file, getPath(now));
  }

  /** Deletes expired files, compresses new ones and enforces the size limit. */
  void compactFiles(Instant now) throws IOException {
    Path oldestKeptPath = getPath(now.minus(retention));
    for (Path file : listFiles()) {
      if (file.compareTo(oldestKeptPath) < 0) {
        Files.delete(file);
      } else if (file.toString().endsWith(".jsonl")) {
        compressFile(file);
      }
    }
    long totalBytes = 0;
    for (Path file : listFiles().reversed()) {
      totalBytes += Files.size(file);
      if (totalBytes > maxBytes) {
        LOGGER.warn(
            "Deleting {} before its retention ends: the query log exceeds {} bytes",
            file,
            maxBytes);
        Files.delete(file);
      }
    }
  }

  /** The original is deleted last, so a compression that a crash interrupts is repeated. */
  private static void compressFile(Path file) throws IOException {
    try (FileOutputStream output = new FileOutputStream(file + ".gz");
        GZIPOutputStream compressor = new GZIPOutputStream(output, 64 << 10)) {
      Files.copy(file, compressor);
      compressor.finish();
      output.getFD().sync();
    }
    Files.delete(file);
  }

  private Path getPath(Instant rotationTime) {
    return directory.resolve(NAME_FORMAT.format(rotationTime));
  }

  /** Returns the rotated files, oldest first. */
  private List<Path> listFiles() throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    return MoreFiles.listFiles(directory).stream()
        .filter(file -> NAME_PATTERN.matcher(file.getFileName().toString()).matches())
        .sorted()
        .toList();
  }
}
