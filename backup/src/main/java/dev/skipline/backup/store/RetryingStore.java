package dev.skipline.backup.store;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Repeats the calls of a store after transient failures, and fails those that make no progress for
 * a timeout. A write to a socket or a file system cannot be interrupted, so each call has its own
 * thread, which is abandoned if it hangs. Like any failed call, it may still take effect.
 */
public final class RetryingStore implements ObjectStore {
  /** The least timeout, and that of all calls after one has timed out, such as for cleaning up. */
  private static final Duration MIN_TIMEOUT = Duration.ofSeconds(5);

  /** An attempt without progress for this long is replaced, since its connection may be dead. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(60);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(4);

  /** An upload shows no progress while a socket's buffer drains, at this rate or faster. */
  private static final long SEND_BUFFER_BYTES = 4 << 20;

  private static final long MIN_BYTES_PER_SECOND = 256 << 10;

  private interface Call<T> {
    T run(Runnable reportProgress) throws IOException;
  }

  private final ObjectStore delegate;
  private final Duration timeout;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("store-call-", 0).daemon().factory());

  /** Until then, a failed connection more likely means a wrong address. */
  private volatile boolean hasConnected;

  private volatile boolean hasTimedOut;

  public RetryingStore(ObjectStore delegate, Duration timeout) {
    this.delegate = delegate;
    this.timeout = Comparators.max(timeout, MIN_TIMEOUT);
  }

  @Override
  public void putObject(String key, long byteCount, Supplier<InputStream> openContent)
      throws IOException {
    var _ =
        callWithRetries(
            key,
            reportProgress -> {
              delegate.putObject(
                  key, byteCount, () -> observeReads(openContent.get(), reportProgress));
              return true;
            },
            Duration.ofSeconds(Math.min(byteCount, SEND_BUFFER_BYTES) / MIN_BYTES_PER_SECOND));
  }

  @Override
  public InputStream openObject(String key) throws IOException {
    InputStream input = callWithRetries(key, _ -> delegate.openObject(key));
    return new InputStream() {
      @Override
      public int read() throws IOException {
        return callOnce(key, _ -> input.read());
      }

      @Override
      public int read(byte[] target, int offset, int length) throws IOException {
        int count =
            callOnce(
                key,
                reportProgress ->
                    observeReads(input, reportProgress).readNBytes(target, offset, length));
        return count == 0 && length > 0 ? -1 : count;
      }

      @Override
      public void close() throws IOException {
        var _ =
            callOnce(
                key,
                _ -> {
                  input.close();
                  return true;
                });
      }
    };
  }

  @Override
  public byte[] readObject(String key) throws IOException {
    return callWithRetries(
        key,
        reportProgress -> {
          try (InputStream input = observeReads(delegate.openObject(key), reportProgress)) {
            return input.readAllBytes();
          }
        });
  }

  @Override
  public List<Entry> listObjects(String directoryKey) throws IOException {
    return callWithRetries(
        directoryKey, reportProgress -> delegate.listObjects(directoryKey, reportProgress));
  }

  @Override
  public void deleteObject(String key) throws IOException {
    var _ =
        callWithRetries(
            key,
            _ -> {
              delegate.deleteObject(key);
              return true;
            });
  }

  @Override
  public boolean keepsVersions() {
    return delegate.keepsVersions();
  }

  @Override
  public List<Version> listDeletedVersions(String directoryKey, Runnable unusedReport)
      throws IOException {
    return callWithRetries(
        directoryKey, reportProgress -> delegate.listDeletedVersions(directoryKey, reportProgress));
  }

  @Override
  public void deleteVersion(Version version) throws IOException {
    var _ =
        callWithRetries(
            version.key(),
            _ -> {
              delegate.deleteVersion(version);
              return true;
            });
  }

  private <T> T callWithRetries(String key, Call<T> call) throws IOException {
    return callWithRetries(key, call, Duration.ZERO);
  }

  /**
   * The progress of a failed attempt is lost, so the timeout counts from the first stall.
   *
   * @param drainTime how long the call may go on unobserved after each report of progress
   */
  private <T> T callWithRetries(String key, Call<T> call, Duration drainTime) throws IOException {
    AtomicLong progressNanos = new AtomicLong();
    long stallNanos = 0;
    Duration delay = POLL_INTERVAL;
    for (boolean isFirst = true; ; isFirst = false) {
      try {
        return runAttempt(
            key, call, Comparators.min(timeout, ATTEMPT_TIMEOUT), drainTime, progressNanos);
      } catch (TransientStoreException failure) {
        stallNanos = isFirst ? progressNanos.get() : stallNanos;
        hasConnected = hasConnected || failure.isFromServer();
        if (!hasConnected || isOverdue(stallNanos, timeout)) {
          hasTimedOut = true;
          throw failure;
        }
      }
      Uninterruptibles.sleepUninterruptibly(delay);
      delay = Comparators.min(delay.multipliedBy(2), MAX_RETRY_DELAY);
    }
  }

  private <T> T callOnce(String key, Call<T> call) throws IOException {
    return runAttempt(key, call, timeout, Duration.ZERO, new AtomicLong());
  }

  private <T> T runAttempt(
      String key, Call<T> call, Duration maxStall, Duration drainTime, AtomicLong progressNanos)
      throws IOException {
    progressNanos.set(System.nanoTime());
    Future<T> result = threads.submit(() -> call.run(() -> progressNanos.set(System.nanoTime())));
    while (!isOverdue(progressNanos.get() + drainTime.toNanos(), maxStall) || result.isDone()) {
      try {
        Uninterruptibles.getUninterruptibly(result, POLL_INTERVAL);
        hasConnected = true;
        hasTimedOut = false;
        return result.resultNow();
      } catch (ExecutionException failure) {
        Throwable cause = result.exceptionNow();
        hasConnected = hasConnected || !(cause instanceof TransientStoreException);
        Throwables.throwIfInstanceOf(cause, IOException.class);
        Throwables.throwIfUnchecked(cause);
        throw new IllegalStateException(failure);
      } catch (TimeoutException _) {
        // Check the progress again.
      }
    }
    throw new TransientStoreException(
        "the location hangs: a call for \"%s\" has made no progress for %d s"
            .formatted(key, Duration.ofNanos(System.nanoTime() - progressNanos.get()).toSeconds()),
        false,
        null);
  }

  private boolean isOverdue(long startNanos, Duration limit) {
    return System.nanoTime() - startNanos > (hasTimedOut ? MIN_TIMEOUT : limit).toNanos();
  }

  private static InputStream observeReads(InputStream input, Runnable reportProgress) {
    return new FilterInputStream(input) {
      @Override
      public int read(byte[] target, int offset, int length) throws IOException {
        int count = super.read(target, offset, length);
        reportProgress.run();
        return count;
      }
    };
  }

  @Override
  public void close() {
    threads.shutdown();
    delegate.close();
  }
}
