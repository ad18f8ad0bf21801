package dev.skipline.broker.querylog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import dev.skipline.storage.io.DurableFiles;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rotated files of a query log. Each is named {@code queries-TIME.jsonl.gz} after the time of
 * its rotation, so names sort by age. After an erasure it is {@code
 * queries-TIME.redacted.jsonl.gz}.
 *
 * @param maxBytes beyond this total size, the oldest files are deleted before {@code retention}
 *     ends
 */
public record QueryLogArchive(Path directory, Duration retention, long maxBytes) {
  private static final Logger LOGGER = LoggerFactory.getLogger(QueryLogArchive.class);
  private static final DateTimeFormatter NAME_FORMAT =
      DateTimeFormatter.ofPattern("'queries-'uuuu-MM-dd'T'HHmmss.SSSSSS'Z.jsonl'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);
  private static final String REDACTED_SUFFIX = ".redacted.jsonl.gz";
  private static final Pattern NAME_PATTERN =
      Pattern.compile("queries-[-\\dT.]{24}Z(\\.redacted)?\\.jsonl(\\.gz)?");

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

  /**
   * Replaces each file that is not yet redacted with one whose lines {@code redactLine} gives, or
   * drops for null. The original is deleted last, so a crash only repeats the work.
   */
  void redactFiles(Function<String, @Nullable String> redactLine) throws IOException {
    for (Path file : listFiles()) {
      String name = file.toString();
      Path compressed = Path.of(name + ".gz");
      if (name.endsWith(REDACTED_SUFFIX) || !Files.exists(file)) {
        continue;
      }
      Path temporary = directory.resolve("redacting");
      try (Writer output =
          new OutputStreamWriter(
              new GZIPOutputStream(Files.newOutputStream(temporary), 64 << 10), UTF_8)) {
        copyLines(file, redactLine, output);
      }
      DurableFiles.moveFile(
          temporary, Path.of(name.substring(0, name.lastIndexOf(".jsonl")) + REDACTED_SUFFIX));
      // An interrupted compression leaves a partial copy.
      DurableFiles.deleteFile(compressed);
      DurableFiles.deleteFile(file);
    }
  }

  private static void copyLines(
      Path file, Function<String, @Nullable String> redactLine, Writer output) throws IOException {
    try (InputStream input = Files.newInputStream(file);
        BufferedReader lines =
            new BufferedReader(
                new InputStreamReader(
                    file.toString().endsWith(".gz") ? new GZIPInputStream(input) : input, UTF_8))) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        String redacted = redactLine.apply(line);
        if (redacted != null) {
          output.write(redacted + "\n");
        }
      }
    } catch (EOFException | ZipException failure) {
      LOGGER.warn("The redaction drops the damaged end of {}: {}", file, failure.toString());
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
