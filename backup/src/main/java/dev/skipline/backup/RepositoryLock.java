package dev.skipline.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.backup.store.ObjectStore;
import java.io.IOException;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps commands from overlapping, which would waste their work. Each writes and renews {@code
 * locks/NAME}, and only then looks for the others. Ages are measured on the store's clock. A pause
 * can outlast a lock, so files are protected by {@link DeletionList} instead.
 */
final class RepositoryLock implements AutoCloseable {
  static final String EXPIRATION_PREFIX = "expire-";
  static final String PROBE_PREFIX = "locks/probe-";
  private static final String LOCKS = "locks/";

  private final ObjectStore store;
  private final String name;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final Thread renewer;
  private volatile long renewedNanos = System.nanoTime();
  private volatile long renewedMillis = System.currentTimeMillis();
  private volatile boolean hasLapsed;
  private volatile @Nullable IOException renewalFailure;

  RepositoryLock(ObjectStore store, String name) throws IOException {
    this.store = store;
    this.name = name;
    writeLock();
    renewer = Thread.ofVirtual().name("backup-lock").start(this::renewLock);
  }

  /** Returns the names of the locks that are valid at {@code now}. */
  static Set<String> listHolders(ObjectStore store, Instant now) throws IOException {
    return store.listObjects(LOCKS).stream()
        .filter(entry -> entry.modificationTime().plus(BackupPolicy.LOCK_TIMEOUT).isAfter(now))
        .map(entry -> entry.key().substring(LOCKS.length()))
        .collect(Collectors.toSet());
  }

  String getKey() {
    return LOCKS + name;
  }

  /** Returns whether an expiration holds a valid lock other than this one. */
  boolean isExpirationRunning() throws IOException {
    return listHolders(store, readTime()).stream()
        .anyMatch(holder -> holder.startsWith(EXPIRATION_PREFIX) && !holder.equals(name));
  }

  /** Deletes the locks that are no longer valid, and those in {@code names}. */
  void deleteLocks(Set<String> names) throws IOException {
    Instant oldestTime = readTime().minus(BackupPolicy.LOCK_TIMEOUT);
    for (ObjectStore.Entry entry : store.listObjects(LOCKS)) {
      if (entry.modificationTime().isBefore(oldestTime)
          || names.contains(entry.key().substring(LOCKS.length()))) {
        store.deleteObject(entry.key());
      }
    }
  }

  /** Returns the failure of the latest renewal that has ended, if it failed. */
  @Nullable IOException findRenewalFailure() {
    return renewalFailure;
  }

  /** Throws if others may have ignored this lock at any time. */
  void checkValid() throws IOException {
    if (hasLapsed || isOverdue()) {
      throw new IOException("the lock " + LOCKS + name + " was not renewed in time; run it again");
    }
  }

  /** The monotonic clock stops while the host is suspended, and the wall clock can be set back. */
  private boolean isOverdue() {
    return System.nanoTime() - renewedNanos > BackupPolicy.LOCK_TIMEOUT.toNanos() / 2
        || System.currentTimeMillis() - renewedMillis > BackupPolicy.LOCK_TIMEOUT.toMillis() / 2;
  }

  /** Returns the time of the last renewal on the store's clock. */
  Instant readTime() throws IOException {
    return store.listObjects(LOCKS).stream()
        .filter(entry -> entry.key().equals(LOCKS + name))
        .findAny()
        .orElseThrow(() -> new IOException("the lock " + LOCKS + name + " was deleted"))
        .modificationTime();
  }

  private void writeLock() throws IOException {
    long startNanos = System.nanoTime();
    long startMillis = System.currentTimeMillis();
    store.writeObject(LOCKS + name, name.getBytes(UTF_8));
    hasLapsed = hasLapsed || isOverdue();
    renewedNanos = startNanos;
    renewedMillis = startMillis;
  }

  private void renewLock() {
    try {
      while (!closed.await(BackupPolicy.LOCK_RENEWAL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)) {
        try {
          writeLock();
          renewalFailure = null;
        } catch (IOException failure) {
          // The next renewal may succeed, and checkValid fails if none does.
          renewalFailure = failure;
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() throws IOException {
    closed.countDown();
    Uninterruptibles.joinUninterruptibly(renewer);
    store.deleteObject(LOCKS + name);
  }
}
