package dev.skipline.backup;

import com.google.common.collect.Multimap;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.storage.part.FileId;
import java.io.IOException;
import java.time.Duration;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the transfers of a job on all nodes at once. A file waits at each node that could move it,
 * and the first to reach it does, so a slow or dead node delays nothing but its current files. The
 * job plans a further round for those that failed.
 */
final class TransferRounds {
  private final Duration retryTimeout;
  private final BackupListener listener;
  private final Supplier<@Nullable IOException> findLocationFailure;
  private final AtomicReference<@Nullable RuntimeException> fatalFailure = new AtomicReference<>();
  private volatile long progressNanos = System.nanoTime();
  private volatile String lastFailure = "no storage node is up";
  private boolean hasReportedFailure;

  /** The value of {@link #progressNanos} before the current round. */
  private long earlierProgressNanos;

  TransferRounds(ClusterAccess cluster) {
    this(cluster.retryTimeout(), cluster.listener(), () -> null);
  }

  /**
   * @param findLocationFailure returns why this process currently cannot use the location, or null.
   *     A node reports no progress within a file, so only this tells a hung round from a slow one.
   */
  TransferRounds(
      Duration retryTimeout,
      BackupListener listener,
      Supplier<@Nullable IOException> findLocationFailure) {
    this.retryTimeout = retryTimeout;
    this.listener = listener;
    this.findLocationFailure = findLocationFailure;
  }

  /** Tries each file at most once. {@code transfer} fails with a {@link SqlException}. */
  void runRound(
      Multimap<StorageNodeInfo, FileId> filesByNode, BiConsumer<StorageNodeInfo, FileId> transfer) {
    Set<FileId> takenFiles = ConcurrentHashMap.newKeySet();
    earlierProgressNanos = progressNanos;
    ExecutorService threads =
        Executors.newThreadPerTaskExecutor(
            Thread.ofVirtual().name("backup-transfer-", 0).factory());
    filesByNode
        .asMap()
        .forEach((node, files) -> {
          Queue<FileId> queue = new ConcurrentLinkedQueue<>(files);
          for (int index = 0; index < BackupPolicy.FILES_PER_NODE; index++) {
            threads.execute(() -> drainQueue(node, queue, takenFiles, transfer));
          }
        });
    threads.shutdown();
    while (!Uninterruptibles.awaitTerminationUninterruptibly(
        threads, BackupPolicy.RETRY_INTERVAL)) {
      IOException locationFailure = findLocationFailure.get();
      if (locationFailure != null && isOverdue()) {
        // The running transfers are abandoned, since they may hang.
        abortJob(SqlException.fromIoFailure("cannot write to the location", locationFailure));
        break;
      }
    }
    RuntimeException failure = fatalFailure.get();
    if (failure != null) {
      throw failure;
    }
  }

  /** Ends the round and the job. */
  void abortJob(RuntimeException failure) {
    fatalFailure.compareAndSet(null, failure);
  }

  void recordFailure(String description) {
    lastFailure = description;
  }

  private boolean isOverdue() {
    return System.nanoTime() - progressNanos > retryTimeout.toNanos();
  }

  /**
   * Waits before another round, or throws if nothing has succeeded within the retry timeout. A
   * round with a success is always followed by another, since one hung node can use up that
   * timeout.
   */
  void awaitRetry(int pendingFileCount) {
    String message =
        "%d files are not transferred; the last failure was: %s"
            .formatted(pendingFileCount, lastFailure);
    if (isOverdue() && progressNanos == earlierProgressNanos) {
      throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, message);
    }
    if (!hasReportedFailure) {
      hasReportedFailure = true;
      listener.printNotice("retrying, since " + message);
    }
    Uninterruptibles.sleepUninterruptibly(BackupPolicy.RETRY_INTERVAL);
  }

  private void drainQueue(
      StorageNodeInfo node,
      Queue<FileId> queue,
      Set<FileId> takenFiles,
      BiConsumer<StorageNodeInfo, FileId> transfer) {
    int failureCount = 0;
    while (failureCount < BackupPolicy.MAX_CONSECUTIVE_FAILURES && fatalFailure.get() == null) {
      FileId id = queue.poll();
      if (id == null) {
        return;
      }
      if (takenFiles.add(id)) {
        try {
          transfer.accept(node, id);
          progressNanos = System.nanoTime();
          failureCount = 0;
        } catch (SqlException failure) {
          recordFailure("storage node " + node.id() + ": " + failure.getMessage());
          failureCount = isOverdue() ? BackupPolicy.MAX_CONSECUTIVE_FAILURES : failureCount + 1;
        } catch (RuntimeException failure) {
          abortJob(failure);
        }
      }
    }
  }
}
