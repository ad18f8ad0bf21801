package dev.skipline.broker.querylog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.storage.io.DurableFiles;
import dev.skipline.storage.io.WriteGate;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The record on disk of who ran what: a JSON object per line in {@code queries.jsonl}, which is
 * rotated into a {@link QueryLogArchive} daily or when it is full. Statements keep running while
 * the log cannot be written.
 */
public final class QueryLog implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(QueryLog.class);
  private static final long MAX_FILE_BYTES = 256 << 20;
  private static final Duration ROTATION_INTERVAL = Duration.ofDays(1);
  private static final long MAX_PENDING_BYTES = 8 << 20;
  private static final Duration WRITE_STALL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration BACKLOG_POLL_INTERVAL = Duration.ofMillis(10);
  private static final int BUFFER_BYTES = 64 << 10;

  /** PostgreSQL's {@code crash_shutdown}, for a statement that ran when its process ended. */
  private static final String CRASH_SQLSTATE = "57P02";

  private final QueryLogArchive archive;
  private final Path path;
  private final Path runningPath;
  private final long maxFileBytes;

  /** Ends the writes of other threads before {@link #close} makes the last one. */
  private final WriteGate writeGate;

  /** Lines that wait for the next sync, so that a stalled file system delays no statement. */
  private final Queue<byte[]> pendingLines = new ConcurrentLinkedQueue<>();

  private final AtomicLong pendingBytes = new AtomicLong();

  /** The value of {@link #pendingBytes} above which lines are dropped while a write hangs. */
  private final long maxBacklogBytes;

  private final AtomicLong droppedLineCount = new AtomicLong();

  /** Guards {@link #backlogWriter}. Unlike the log's monitor, it is never held during I/O. */
  private final Object backlogLock = new Object();

  /** Held while rotated files are changed. It is taken before the log's monitor. */
  private final Object archiveLock = new Object();

  private @Nullable Thread backlogWriter;

  /** When a line was last written, or {@link #backlogWriter} started. */
  private volatile long progressNanos;

  private @Nullable OutputStream output;
  private Instant rotationTime;
  private long fileBytes;
  private boolean hasUnsyncedLines;
  private volatile boolean hasRunningFile;
  private @Nullable IOException unreportedFailure;

  public QueryLog(QueryLogArchive archive) {
    this(archive, Runtime.getRuntime().maxMemory() / 16);
  }

  QueryLog(QueryLogArchive archive, long maxBacklogBytes) {
    this.archive = archive;
    this.maxBacklogBytes = maxBacklogBytes;
    writeGate = new WriteGate(archive.directory());
    path = archive.directory().resolve("queries.jsonl");
    rotationTime = Files.exists(path) ? Instant.EPOCH : Instant.now();
    maxFileBytes = Math.min(MAX_FILE_BYTES, archive.maxBytes() / 16);
    runningPath = archive.directory().resolve("running");
    try {
      Files.readAllLines(runningPath).forEach(line -> queueLine(line.getBytes(UTF_8)));
      hasRunningFile = true;
    } catch (NoSuchFileException _) {
      // The previous process ended without a running statement.
    } catch (IOException failure) {
      unreportedFailure = failure;
    }
  }

  public void appendRecord(QueryRecord record) {
    if (awaitQueueSpace() || pendingBytes.get() <= maxBacklogBytes) {
      queueLine(formatLine(record).getBytes(UTF_8));
    } else if (droppedLineCount.getAndIncrement() == 0) {
      LOGGER.warn("cannot write the query log {}: a write hangs, so new lines are dropped", path);
    }
  }

  /**
   * Applies backpressure while over {@link #MAX_PENDING_BYTES} are pending. Returns false if no
   * line has been written for {@link #WRITE_STALL_TIMEOUT}, or the log is closed.
   */
  private boolean awaitQueueSpace() {
    while (pendingBytes.get() > MAX_PENDING_BYTES) {
      if (writeGate.isClosed()) {
        return false;
      }
      Thread writer = ensureBacklogWriter();
      if (System.nanoTime() - progressNanos > WRITE_STALL_TIMEOUT.toNanos()) {
        return false;
      }
      Uninterruptibles.joinUninterruptibly(writer, BACKLOG_POLL_INTERVAL);
    }
    return true;
  }

  private Thread ensureBacklogWriter() {
    synchronized (backlogLock) {
      if (backlogWriter == null || !backlogWriter.isAlive()) {
        progressNanos = System.nanoTime();
        backlogWriter =
            Thread.ofPlatform()
                .name("query-log-writer")
                .daemon()
                .start(() -> writeGate.runIfOpen(this::writePendingLines));
      }
      return backlogWriter;
    }
  }

  private static String formatLine(QueryRecord record) {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put("start_time", record.startTime().toString());
    fields.put("query_id", record.statistics().getQueryId());
    fields.put("user_name", record.user().name());
    fields.put("client_addr", record.clientHost());
    fields.put("workload_group", record.workloadGroup());
    fields.put("application_name", record.applicationName());
    fields.put("pid", record.processId());
    fields.put("query", record.text());
    fields.put("parameters", record.parameters());
    fields.put("sqlstate", requireNonNullElse(record.sqlState(), CRASH_SQLSTATE));
    fields.put("duration_ms", record.getElapsedMillis());
    fields.put("load_version", record.loadVersion());
    fields.put("row_count", record.rowCount());
    fields.put("rows_read", record.statistics().getCount(QueryStatistics.Counter.ROWS_READ));
    if (record.isSlow()) {
      fields.put("times", record.statistics().listTimes());
    }
    return JsonMapper.shared().writeValueAsString(fields);
  }

  private void queueLine(byte[] line) {
    pendingLines.add(line);
    pendingBytes.addAndGet(line.length);
  }

  private synchronized void writePendingLines() {
    for (byte[] line = pendingLines.poll(); line != null; line = pendingLines.poll()) {
      pendingBytes.addAndGet(-line.length);
      appendLine(line);
      progressNanos = System.nanoTime();
    }
  }

  private void appendLine(byte[] line) {
    try {
      if (output != null && fileBytes + line.length >= maxFileBytes) {
        rotateFile(Instant.now());
      }
      if (output == null) {
        output = openFile();
      }
      output.write(line);
      output.write('\n');
      fileBytes += line.length + 1;
      hasUnsyncedLines = true;
    } catch (IOException failure) {
      unreportedFailure = failure;
    }
  }

  private void createDirectory() throws IOException {
    Files.createDirectories(
        archive.directory(),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  private OutputStream openFile() throws IOException {
    createDirectory();
    // Unlike a channel, this stream survives the interruption of a thread that writes to it.
    OutputStream file =
        new BufferedOutputStream(new FileOutputStream(path.toFile(), true), BUFFER_BYTES);
    fileBytes = Files.size(path);
    if (fileBytes > 0) {
      // A crash may have left the last line incomplete.
      file.write('\n');
    }
    return file;
  }

  private void closeFile() throws IOException {
    OutputStream closing = output;
    output = null;
    if (closing != null) {
      closing.close();
      forceFile();
    }
  }

  private void rotateFile(Instant now) throws IOException {
    closeFile();
    if (path.toFile().length() > 0) {
      archive.addFile(path, now);
    }
    rotationTime = now;
  }

  /** Rotates a file of an earlier day or process, and then compresses and expires rotated files. */
  public void archiveFiles(Instant now) {
    try (var _ = writeGate.acquirePermit()) {
      synchronized (this) {
        writePendingLines();
        if (now.isAfter(rotationTime.plus(ROTATION_INTERVAL))) {
          rotateFile(now);
        }
      }
      synchronized (archiveLock) {
        archive.compactFiles(now);
      }
    } catch (IOException failure) {
      LOGGER.warn("cannot archive the query log {}: {}", path, failure.toString());
    }
  }

  /** Removes the literals, comments and parameters from every line that was appended so far. */
  public void redactLines() throws IOException {
    try (var _ = writeGate.acquirePermit()) {
      synchronized (archiveLock) {
        synchronized (this) {
          writePendingLines();
          rotateFile(Instant.now());
        }
        archive.redactFiles(QueryLog::redactLine);
      }
    }
  }

  /** Returns null for a line that a crash left incomplete. */
  private static @Nullable String redactLine(String line) {
    try {
      if (!(JsonMapper.shared().readTree(line) instanceof ObjectNode fields)) {
        return null;
      }
      fields.put(
          "query",
          QueryRecord.redactText(
              fields.path("query").asString(""), fields.path("sqlstate").asString("")));
      fields.putArray("parameters");
      return fields.toString();
    } catch (JacksonException _) {
      return null;
    }
  }

  /** Deletes the stored running statements. {@link #storeRunning} must not run meanwhile. */
  public void deleteRunning() throws IOException {
    try (var _ = writeGate.acquirePermit()) {
      createDirectory();
      DurableFiles.deleteTemporaryFiles(archive.directory());
      DurableFiles.deleteFile(runningPath);
    }
  }

  /** Makes the appended lines durable, without blocking appends while the disk works. */
  public void syncLines() {
    try (var _ = writeGate.acquirePermit()) {
      if (flushLines()) {
        forceFile();
      }
    } catch (IOException failure) {
      LOGGER.warn("cannot write the query log {}: {}", path, failure.toString());
    }
    long droppedCount = droppedLineCount.getAndSet(0);
    if (droppedCount > 0) {
      LOGGER.warn("the query log {} lacks {} statements because a write hung", path, droppedCount);
    }
  }

  /**
   * Stores the statements that the next process logs if this one crashes. List them before {@link
   * #syncLines} and store them after it, so that a statement that ends meanwhile is not lost.
   */
  public void storeRunning(List<QueryRecord> records) {
    try (var _ = writeGate.acquirePermit()) {
      if (!records.isEmpty()) {
        createDirectory();
        hasRunningFile = true;
        DurableFiles.writeFile(
            runningPath,
            String.join("\n", Lists.transform(records, QueryLog::formatLine)).getBytes(UTF_8));
      } else if (hasRunningFile) {
        Files.deleteIfExists(runningPath);
        hasRunningFile = false;
      }
    } catch (IOException failure) {
      LOGGER.warn("cannot write the running statements to {}: {}", runningPath, failure.toString());
    }
  }

  /** Returns whether there were lines to flush. */
  private synchronized boolean flushLines() throws IOException {
    writePendingLines();
    IOException failure = unreportedFailure;
    unreportedFailure = null;
    if (failure != null) {
      throw failure;
    }
    if (output == null || !hasUnsyncedLines) {
      return false;
    }
    output.flush();
    hasUnsyncedLines = false;
    return true;
  }

  private void forceFile() throws IOException {
    try (FileOutputStream file = new FileOutputStream(path.toFile(), true)) {
      file.getFD().sync();
    }
  }

  @Override
  public void close() {
    writeGate.close();
    synchronized (this) {
      writePendingLines();
      try {
        closeFile();
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }
}
