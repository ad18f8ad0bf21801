package dev.skipline.worker.store;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.skipline.core.error.FatalErrors;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.storage.io.DiskStallProbe;
import dev.skipline.storage.io.DurableFiles;
import dev.skipline.storage.io.WriteGate;
import java.io.File;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The volume of a node's data directory, and its health. Thread-safe. */
public final class Drive implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Drive.class);

  /** Free space that new files must leave, for logs and metadata. */
  private static final long RESERVED_BYTES = 16 << 20;

  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration PROBE_TIMEOUT = Duration.ofMinutes(2);

  /** Every probe reads metadata, and one in this many also writes. */
  private static final int PROBES_PER_WRITE = 10;

  private static final int MAX_WRITE_FAILURE_COUNT = 2;

  /** The consecutive good probes after which a drive is used again, so that it cannot flap. */
  private static final int RECOVERY_PROBE_COUNT = 3;

  /** Is told when the drive's files become readable or unreadable. */
  interface Listener {
    void addFiles() throws IOException;

    void removeFiles();

    /** Called after each probe that finds the drive writable. */
    void completeDeletions();

    /** Reads a block of some stored file from the disk, if there is a file. */
    void readAnyFile() throws IOException;
  }

  /** Throws unless the volume belongs to this node. */
  public interface VolumeCheck {
    void checkVolume() throws IOException;
  }

  private enum State {
    ONLINE,
    /** Its files are served until they have been copied elsewhere. */
    READ_ONLY,
    /** Its files are copied from other replicas, but may return with it. */
    FAILED
  }

  private record Health(State state, String problem) {
    static final Health ONLINE = new Health(State.ONLINE, "");
  }

  private final Path directory;
  final Path fileDirectory;
  final Path temporaryDirectory;
  private final Listener listener;
  private final WriteGate writeGate;
  private final DiskStallProbe writeProbe;
  private final DiskStallProbe readProbe;
  private final AtomicInteger changeCount = new AtomicInteger();
  private volatile VolumeCheck volumeCheck = () -> {};
  private volatile Health health = new Health(State.FAILED, "");

  /** False while the file system refuses new files, as when it has no free inode. */
  private volatile boolean canCreateFiles = true;

  /** One thread probes, and the other reports a probe that hangs. */
  private final ScheduledExecutorService executor =
      Executors.newScheduledThreadPool(
          2, Thread.ofPlatform().name("drive-probe-", 0).daemon().factory());

  private volatile @Nullable Long probeStartNanos;

  /** The device and inode of {@link #fileDirectory} when its files were listed. */
  private volatile @Nullable Object fileKey;

  private volatile long deviceId;

  private int probeCount;
  private int writeFailureCount;
  private int goodProbeCount;

  Drive(Path directory, Listener listener) {
    this.directory = directory;
    this.listener = listener;
    writeGate = new WriteGate(directory);
    writeProbe = DiskStallProbe.createForWrites(directory.resolve("write-probe"), writeGate);
    readProbe = new DiskStallProbe("reading a stored file", listener::readAnyFile);
    fileDirectory = directory.resolve("files");
    temporaryDirectory = directory.resolve("temporary");
  }

  /** A failed drive returns to service only if it passes {@code check}. */
  public void setVolumeCheck(VolumeCheck check) {
    volumeCheck = check;
  }

  /** Every write to the data directory needs a permit of this gate, which closes with the drive. */
  public WriteGate getWriteGate() {
    return writeGate;
  }

  /** Returns whether writes or reads hang; see {@link DiskStallProbe#checkStall}. */
  boolean checkStall() {
    boolean writesHang = writeProbe.checkStall();
    return readProbe.checkStall() || writesHang;
  }

  void recordDurableWrite() {
    writeProbe.recordProgress();
  }

  /** Throws if the drive is out of service or hangs. A read-only one still serves its files. */
  public void checkReady() {
    Health current = health;
    if (current.state == State.FAILED) {
      throw SqlException.of(
          SqlState.CLUSTER_UNAVAILABLE,
          "drive %s is out of service: %s",
          directory,
          current.problem);
    }
    // This starts both probes, so that their timeouts overlap.
    var _ = checkStall();
    writeProbe.awaitProbe();
    readProbe.awaitProbe();
  }

  public void startProbes() {
    for (Runnable task : List.<Runnable>of(this::probeDrive, this::reportHang)) {
      var _ =
          executor.scheduleWithFixedDelay(
              FatalErrors.guardPeriodicTask(task),
              PROBE_INTERVAL.toMillis(),
              PROBE_INTERVAL.toMillis(),
              TimeUnit.MILLISECONDS);
    }
  }

  boolean hasFailed() {
    return health.state == State.FAILED;
  }

  public boolean acceptsWrites() {
    return health.state == State.ONLINE;
  }

  /** Returns a number that grows whenever the state changes. */
  public int getChangeCount() {
    return changeCount.get();
  }

  /**
   * Returns whether the drive has been online since {@link #getChangeCount} was {@code
   * earlierChangeCount}, and has no failure that the next probe would notice.
   */
  boolean isInServiceSince(int earlierChangeCount) {
    try {
      return Objects.equals(fileKey, readFileKey())
          && acceptsWrites()
          && getChangeCount() == earlierChangeCount;
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns the device number of the file system, which is unique on this host. */
  public long getDeviceId() {
    return deviceId;
  }

  long getUsableBytes() {
    return acceptsWrites() && canCreateFiles
        ? Math.max(0, fileDirectory.toFile().getUsableSpace() - RESERVED_BYTES)
        : 0;
  }

  /** Updates the state, and opens the drive if it has become readable. */
  void probeDrive() {
    writeGate.runIfOpen(this::runProbe);
  }

  private void runProbe() {
    probeStartNanos = System.nanoTime();
    try {
      if (health.state == State.FAILED) {
        reopenDrive();
      } else if (!Objects.equals(fileKey, readFileKey())) {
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
    } finally {
      probeStartNanos = null;
    }
    if (acceptsWrites()) {
      listener.completeDeletions();
    }
  }

  private void removeFiles() {
    listener.removeFiles();
    // The node may have reported the new state while it still listed the files.
    changeCount.incrementAndGet();
  }

  private static String describeFailure(IOException failure) {
    return failure.getClass() == IOException.class
        ? String.valueOf(failure.getMessage())
        : failure.toString();
  }

  private void reopenDrive() throws IOException {
    volumeCheck.checkVolume();
    if (!Files.isDirectory(fileDirectory)) {
      throw new IOException("its directory \"files\" is missing; restore or create it");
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
      writeProbeFile();
    } catch (IOException failure) {
      opened = new Health(State.READ_ONLY, describeFailure(failure));
    }
    // A listed file counts as a replica, even if the process died right after its rename.
    DurableFiles.syncPath(fileDirectory);
    fileKey = readFileKey();
    deviceId = (Long) Files.getAttribute(fileDirectory, "unix:dev");
    try {
      listener.addFiles();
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
      DurableFiles.createDirectories(temporaryDirectory);
      checkWritable();
      if (++probeCount % PROBES_PER_WRITE == 0
          || !canCreateFiles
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
    probeCreation();
    File file = directory.resolve("write-probe").toFile();
    try (FileOutputStream output = new FileOutputStream(file)) {
      output.write(1);
      output.getFD().sync();
    } catch (IOException failure) {
      if (directory.toFile().getUsableSpace() >= RESERVED_BYTES
          && (canCreateFiles || file.exists())
          && hasFreeDescriptor()) {
        throw failure;
      }
    }
  }

  /** A directory needs an inode like a file, but no file descriptor. */
  private void probeCreation() throws IOException {
    Path path = temporaryDirectory.resolve("creation-probe");
    canCreateFiles = path.toFile().mkdir();
    Files.deleteIfExists(path);
  }

  private static boolean hasFreeDescriptor() {
    try (var _ = new FileInputStream("/dev/null")) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Stops the writes to a drive whose probe does not return. */
  private synchronized void reportHang() {
    Long startNanos = probeStartNanos;
    if (acceptsWrites()
        && startNanos != null
        && System.nanoTime() - startNanos > PROBE_TIMEOUT.toNanos()) {
      setHealth(
          new Health(
              State.READ_ONLY, "a probe has not finished in " + PROBE_TIMEOUT.toSeconds() + " s"));
    }
  }

  @Override
  public void close() {
    executor.shutdown();
    writeGate.close();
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
