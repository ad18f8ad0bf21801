package dev.skipline.worker.store;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.skipline.catalog.files.DriveReport;
import dev.skipline.catalog.files.DriveReport.State;
import dev.skipline.storage.io.DurableFiles;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One directory of a node's files, and its health. One thread at a time probes it; the other
 * methods are thread-safe.
 */
final class Drive {
  private static final Logger LOGGER = LoggerFactory.getLogger(Drive.class);

  /** Free space that new files must leave, for logs and metadata. */
  private static final long RESERVED_BYTES = 16 << 20;

  /** Every probe reads metadata, and one in this many also writes. */
  private static final int PROBES_PER_WRITE = 10;

  private static final int MAX_WRITE_FAILURE_COUNT = 2;

  /** The consecutive good probes after which a drive is used again, so that it cannot flap. */
  private static final int RECOVERY_PROBE_COUNT = 3;

  /** Receives the changes of the set of readable drives. */
  interface Listener {
    void addFiles(Drive drive) throws IOException;

    void removeFiles(Drive drive);
  }

  private record Health(State state, String problem) {
    static final Health ONLINE = new Health(State.ONLINE, "");
  }

  final Path directory;
  final Path fileDirectory;
  final Path temporaryDirectory;
  final AtomicLong storedBytes = new AtomicLong();

  /** Null for the data directory, which has the node's identity instead. */
  private final @Nullable DriveRegistry registry;

  private final long quotaBytes;
  private final Listener listener;
  private final AtomicInteger changeCount = new AtomicInteger();
  private volatile Health health = new Health(State.FAILED, "");

  /** The device and inode of {@link #fileDirectory} when its files were listed. */
  private @Nullable Object fileKey;

  private int probeCount;
  private int writeFailureCount;
  private int goodProbeCount = RECOVERY_PROBE_COUNT;

  Drive(Path directory, @Nullable DriveRegistry registry, long quotaBytes, Listener listener) {
    this.directory = directory;
    this.registry = registry;
    this.quotaBytes = quotaBytes;
    this.listener = listener;
    fileDirectory = directory.resolve("files");
    temporaryDirectory = directory.resolve("temporary");
  }

  State getState() {
    return health.state;
  }

  boolean acceptsWrites() {
    return health.state == State.ONLINE;
  }

  int getChangeCount() {
    return changeCount.get();
  }

  long getUsableBytes() {
    return health.state != State.ONLINE
        ? 0
        : Math.max(
            0,
            Math.min(
                quotaBytes - storedBytes.get(),
                fileDirectory.toFile().getUsableSpace() - RESERVED_BYTES));
  }

  DriveReport createReport() {
    Health current = health;
    // The file system of a failed drive may block every call.
    boolean isReadable = current.state != State.FAILED;
    return new DriveReport(
        directory.toString(),
        current.state,
        current.problem,
        storedBytes.get(),
        getUsableBytes(),
        isReadable ? fileDirectory.toFile().getUsableSpace() : 0,
        isReadable ? fileDirectory.toFile().getTotalSpace() : 0);
  }

  /** Updates the state, and opens the drive if it has become readable. */
  void probeDrive() {
    try {
      if (health.state == State.FAILED) {
        reopenDrive();
      } else if (!Objects.equals(fileKey, readFileKey())
          || (registry != null && !registry.isOwnDrive(directory))) {
        throw new IOException("its directory was replaced");
      } else {
        probeWrites();
      }
    } catch (IOException failure) {
      goodProbeCount = 0;
      boolean wasInService = health.state != State.FAILED;
      setHealth(new Health(State.FAILED, describeFailure(failure)));
      if (wasInService) {
        removeFiles();
      }
    }
  }

  private void removeFiles() {
    listener.removeFiles(this);
    // The node may have reported the new state while it still listed the files.
    changeCount.incrementAndGet();
  }

  private static String describeFailure(IOException failure) {
    return failure.getClass() == IOException.class
        ? String.valueOf(failure.getMessage())
        : failure.toString();
  }

  private void reopenDrive() throws IOException {
    if (!Files.isDirectory(registry == null ? fileDirectory : directory)) {
      throw new IOException(
          "its directory is missing; mount its volume, or create the directory on a new one");
    }
    if (registry != null) {
      registry.claimDrive(directory);
    }
    if (++goodProbeCount >= RECOVERY_PROBE_COUNT) {
      openDrive();
    }
  }

  /** Lists the files, after which the drive is in service. */
  void openDrive() throws IOException {
    DurableFiles.createDirectories(fileDirectory);
    Health opened = Health.ONLINE;
    try {
      DurableFiles.createDirectories(temporaryDirectory);
      MoreFiles.deleteDirectoryContents(temporaryDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
      checkWritable();
    } catch (IOException failure) {
      opened = new Health(State.READ_ONLY, describeFailure(failure));
    }
    // A listed file counts as a replica, even if the process died right after its rename.
    DurableFiles.syncPath(fileDirectory);
    fileKey = readFileKey();
    try {
      listener.addFiles(this);
    } catch (IOException failure) {
      removeFiles();
      throw failure;
    }
    setHealth(opened);
  }

  private @Nullable Object readFileKey() throws IOException {
    return Files.readAttributes(fileDirectory, BasicFileAttributes.class).fileKey();
  }

  private void checkWritable() throws IOException {
    for (Path path : List.of(fileDirectory, temporaryDirectory)) {
      if (!Files.isDirectory(path) || !Files.isWritable(path)) {
        throw new IOException(path + " is not a writable directory");
      }
    }
  }

  private void probeWrites() {
    try {
      checkWritable();
      if (++probeCount % PROBES_PER_WRITE == 0
          || writeFailureCount > 0
          || health.state != State.ONLINE) {
        writeProbeFile();
      }
      writeFailureCount = 0;
      if (health.state != State.ONLINE && ++goodProbeCount >= RECOVERY_PROBE_COUNT) {
        setHealth(Health.ONLINE);
      }
    } catch (IOException failure) {
      goodProbeCount = 0;
      if (++writeFailureCount >= MAX_WRITE_FAILURE_COUNT) {
        setHealth(new Health(State.READ_ONLY, describeFailure(failure)));
      }
    }
  }

  /** Does not throw if the cause is a full file system or a lack of file descriptors. */
  private void writeProbeFile() throws IOException {
    try (FileOutputStream output =
        new FileOutputStream(directory.resolve("write-probe").toFile())) {
      output.write(1);
      output.getFD().sync();
    } catch (IOException failure) {
      if (directory.toFile().getUsableSpace() >= RESERVED_BYTES && hasFreeDescriptor()) {
        throw failure;
      }
    }
  }

  private static boolean hasFreeDescriptor() {
    try (var _ = new FileInputStream("/dev/null")) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Stops the writes to a drive whose probe does not return. Any thread may call it. */
  synchronized void reportHang(Duration duration) {
    if (health.state == State.ONLINE) {
      setHealth(
          new Health(
              State.READ_ONLY, "a probe has not finished in " + duration.toSeconds() + " s"));
    }
  }

  private synchronized void setHealth(Health updated) {
    Health previous = health;
    health = updated;
    if (updated.state != previous.state) {
      changeCount.incrementAndGet();
    }
    if (updated.state != State.ONLINE && !updated.equals(previous)) {
      LOGGER.error(
          "Drive {} {}: {}",
          directory,
          updated.state == State.FAILED ? "is out of service" : "takes no new files",
          updated.problem);
    } else if (updated.state == State.ONLINE && !previous.problem.isEmpty()) {
      LOGGER.warn("Drive {} is in service again", directory);
    }
  }
}
