package dev.skipline.benchmark.history;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/** Appends entries to a JSON Lines file, and provides their clock. Thread-safe. */
public final class HistoryFile implements AutoCloseable {
  private final long startNanos = System.nanoTime();
  private final Writer writer;

  public HistoryFile(Path file, EventTable table) throws IOException {
    writer = Files.newBufferedWriter(file);
    appendEntry(new HistoryEntry.Header(table, System.currentTimeMillis()));
  }

  public static List<HistoryEntry> readEntries(Path file) throws IOException {
    try (Stream<String> lines = Files.lines(file)) {
      return lines.map(line -> JsonMapper.shared().readValue(line, HistoryEntry.class)).toList();
    }
  }

  public long getMicros() {
    return (System.nanoTime() - startNanos) / 1000;
  }

  public synchronized void appendEntry(HistoryEntry entry) throws IOException {
    writer.append(JsonMapper.shared().writeValueAsString(entry)).append('\n').flush();
  }

  public void appendViolation(String description) throws IOException {
    appendEntry(new HistoryEntry.Violation(getMicros(), description));
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }
}
