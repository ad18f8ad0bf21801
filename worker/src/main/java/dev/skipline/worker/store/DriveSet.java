package dev.skipline.worker.store;

import static com.google.common.base.Preconditions.checkArgument;

import dev.skipline.catalog.files.DriveReport;
import dev.skipline.core.error.FatalErrors;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The drives of a storage node. It probes them, and chooses one for each new file. Thread-safe. */
public final class DriveSet implements AutoCloseable {
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration PROBE_TIMEOUT = Duration.ofMinutes(2);

  /** The first is the data directory, which has a quota of 0 unless it is listed as a drive. */
  private final List<Drive> drives = new ArrayList<>();

  private final boolean storesInDataDirectory;
  private final DriveRegistry registry;
  private final Map<Drive, Long> probeStartNanos = new ConcurrentHashMap<>();

  /** A thread per drive and one for timeouts, so that a hung drive hides no other failure. */
  private final ScheduledExecutorService executor;

  private volatile boolean startedWithEmptiedDrive;

  DriveSet(Path dataDirectory, DriveOptions options, Drive.Listener listener) throws IOException {
    Path first = dataDirectory.toAbsolutePath().normalize();
    Set<Path> directories = new LinkedHashSet<>();
    for (Path directory : options.directories()) {
      checkArgument(
          directories.add(directory.toAbsolutePath().normalize()),
          "--drive %s is given twice",
          directory);
    }
    registry = new DriveRegistry(dataDirectory);
    storesInDataDirectory = directories.isEmpty() || directories.remove(first);
    drives.add(new Drive(first, null, storesInDataDirectory ? options.quotaBytes() : 0, listener));
    directories.forEach(
        directory -> drives.add(new Drive(directory, registry, options.quotaBytes(), listener)));
    executor =
        Executors.newScheduledThreadPool(
            drives.size() + 1, Thread.ofPlatform().name("drive-probe-", 0).daemon().factory());
  }

  /** Throws only if the data directory is unusable. */
  void openDrives() throws IOException {
    drives.getFirst().openDrive();
    drives.stream().skip(1).forEach(Drive::probeDrive);
    startedWithEmptiedDrive = registry.hasReplacedDrive();
  }

  public void startProbes() {
    for (Drive drive : drives) {
      scheduleTask(() -> {
        probeStartNanos.put(drive, System.nanoTime());
        try {
          drive.probeDrive();
        } finally {
          probeStartNanos.remove(drive);
        }
      });
    }
    scheduleTask(() ->
        probeStartNanos.forEach((drive, startNanos) -> {
          if (System.nanoTime() - startNanos > PROBE_TIMEOUT.toNanos()) {
            drive.reportHang(PROBE_TIMEOUT);
          }
        }));
  }

  private void scheduleTask(Runnable task) {
    var _ =
        executor.scheduleWithFixedDelay(
            FatalErrors.guardPeriodicTask(task),
            PROBE_INTERVAL.toMillis(),
            PROBE_INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  /** Returns a number that grows whenever the state of a drive changes. */
  public int getChangeCount() {
    return drives.stream().mapToInt(Drive::getChangeCount).sum();
  }

  /** Returns whether a drive that the node had used before was empty when the process started. */
  public boolean startedWithEmptiedDrive() {
    return startedWithEmptiedDrive;
  }

  public int countFailedDrives() {
    return (int)
        drives.stream().filter(drive -> drive.getState() != DriveReport.State.ONLINE).count();
  }

  /** Omits a healthy data directory that is not used for files. */
  public List<DriveReport> listReports() {
    Drive first = drives.getFirst();
    boolean isFirstListed =
        storesInDataDirectory
            || first.storedBytes.get() > 0
            || first.getState() != DriveReport.State.ONLINE;
    return drives.stream().skip(isFirstListed ? 0 : 1).map(Drive::createReport).toList();
  }

  /** Returns 0 while the data directory is unusable, since the node then cannot hold markers. */
  long getUsableBytes() {
    return drives.getFirst().getState() == DriveReport.State.ONLINE
        ? drives.stream().mapToLong(Drive::getUsableBytes).sum()
        : 0;
  }

  /**
   * Returns a random drive with room for {@code byteCount}, or null. Each drive's chance is its
   * usable space, so all fill up at the same time and each gets a share of every load.
   */
  @Nullable Drive chooseDrive(long byteCount) {
    Drive chosen = null;
    long totalBytes = 0;
    for (Drive drive : drives) {
      long usableBytes = drive.getUsableBytes();
      if (usableBytes > 0 && usableBytes >= byteCount) {
        totalBytes += usableBytes;
        chosen = ThreadLocalRandom.current().nextLong(totalBytes) < usableBytes ? drive : chosen;
      }
    }
    return chosen;
  }

  Drive getFirstDrive() {
    return drives.getFirst();
  }

  /** Returns the drive whose temporary directory contains {@code path}. */
  Drive getOwner(Path path) {
    return drives.stream()
        .filter(drive -> path.startsWith(drive.temporaryDirectory))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(path + " is in no temporary directory of the store"));
  }

  @Override
  public void close() {
    executor.shutdown();
  }
}
