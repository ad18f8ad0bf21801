package dev.skipline.storage.warmup;

import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.core.codec.RecordCodec;
import dev.skipline.storage.io.DurableFiles;
import dev.skipline.storage.io.WriteGate;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a sample of a node's recent requests on disk, and replays it after a restart. That compiles
 * the code which this node's traffic uses, reloads its hot data and opens its connections.
 *
 * <p>The file is a CRC32C and an encoded {@link Samples}. It is disposable: a damaged one, or one
 * that this release cannot decode, only costs the warm-up. Thread-safe.
 */
public final class WarmUp<T> implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);

  /** Runs one request, which must have no effect. */
  public interface Replayer<T> {
    /** {@code passIndex} is the number of earlier passes over the samples. */
    void replayRequest(T request, int passIndex);
  }

  /** Encoded requests, oldest first. */
  public record Samples(List<byte[]> requests) {}

  private final Class<T> type;
  private final Path file;
  private final Duration timeLimit;
  private final Object saveLock = new Object();
  private final WriteGate writeGate;
  private volatile long nextSampleNanos = System.nanoTime();
  private volatile boolean isReplaying;

  // Guarded by this.
  private final Deque<byte[]> samples = new ArrayDeque<>();
  private long totalBytes;
  private long saveNanos = System.nanoTime();
  private boolean isSaved = true;

  /** With a {@code timeLimit} of zero, it deletes {@code file} and keeps no samples. */
  public WarmUp(Class<T> type, Path file, Duration timeLimit) {
    this.type = type;
    this.file = file;
    writeGate = new WriteGate(file);
    this.timeLimit = timeLimit;
    try {
      if (timeLimit.isZero()) {
        Files.deleteIfExists(file);
      } else if (Files.exists(file)) {
        readSamples().forEach(this::appendSample);
      }
    } catch (IOException | RuntimeException failure) {
      LOGGER.warn("Ignoring {}: {}", file, failure.toString());
    }
  }

  private List<byte[]> readSamples() throws IOException {
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
    if (content.getInt() != Hashing.crc32c().hashBytes(content.slice()).asInt()) {
      throw new IOException("wrong checksum");
    }
    return RecordCodec.decode(Samples.class, content.slice()).requests();
  }

  /** Returns whether {@link #addSample} would like another request now. It is cheap. */
  public boolean isSampleDue() {
    return !timeLimit.isZero() && System.nanoTime() - nextSampleNanos >= 0;
  }

  public void addSample(T request) {
    nextSampleNanos = System.nanoTime() + WarmUpPolicy.SAMPLE_INTERVAL.toNanos();
    ByteBuffer encoded = RecordCodec.encode(type, request);
    if (encoded.remaining() > WarmUpPolicy.MAX_SAMPLE_BYTES) {
      return;
    }
    byte[] bytes = new byte[encoded.remaining()];
    encoded.get(bytes);
    synchronized (this) {
      appendSample(bytes);
      isSaved = false;
      if (System.nanoTime() - saveNanos > WarmUpPolicy.SAVE_INTERVAL.toNanos()) {
        saveNanos = System.nanoTime();
        Thread.startVirtualThread(() -> writeGate.runIfOpen(this::saveSamples));
      }
    }
  }

  private synchronized void appendSample(byte[] sample) {
    samples.add(sample);
    totalBytes += sample.length;
    while (samples.size() > WarmUpPolicy.MAX_SAMPLE_COUNT
        || totalBytes > WarmUpPolicy.MAX_TOTAL_BYTES) {
      totalBytes -= samples.remove().length;
    }
  }

  private void saveSamples() {
    synchronized (saveLock) {
      List<byte[]> requests;
      synchronized (this) {
        if (isSaved || !isWorthReplaying()) {
          return;
        }
        isSaved = true;
        requests = List.copyOf(samples);
      }
      ByteBuffer encoded = RecordCodec.encode(Samples.class, new Samples(requests));
      ByteBuffer content = ByteBuffer.allocate(Integer.BYTES + encoded.remaining());
      content.putInt(Hashing.crc32c().hashBytes(encoded.duplicate()).asInt()).put(encoded);
      try {
        DurableFiles.writeFile(file, content.array());
      } catch (IOException failure) {
        LOGGER.warn("Cannot write {}: {}", file, failure.toString());
      }
    }
  }

  private synchronized boolean isWorthReplaying() {
    return samples.size() >= WarmUpPolicy.MIN_SAMPLE_COUNT
        || totalBytes > WarmUpPolicy.MAX_TOTAL_BYTES / 2;
  }

  /** Deletes all samples, in memory and on disk. It throws during a replay, which has a copy. */
  public void deleteSamples() throws IOException {
    try (var _ = writeGate.acquirePermit()) {
      synchronized (saveLock) {
        synchronized (this) {
          if (isReplaying) {
            throw new IOException("the samples of " + file + " are being replayed");
          }
          samples.clear();
          totalBytes = 0;
        }
        DurableFiles.deleteFile(file);
      }
    }
  }

  public boolean isReplaying() {
    return isReplaying;
  }

  /**
   * Replays the samples, newest first, until all have run and the JIT compiler is nearly idle, or
   * until the time limit. Returns the number of requests that succeeded.
   */
  public int replaySamples(Replayer<T> replayer) {
    List<byte[]> requests;
    synchronized (this) {
      if (!isWorthReplaying()) {
        return 0;
      }
      requests = List.copyOf(samples).reversed();
      isReplaying = true;
    }
    long startNanos = System.nanoTime();
    AtomicInteger startedCount = new AtomicInteger();
    AtomicInteger successCount = new AtomicInteger();
    AtomicBoolean isStopped = new AtomicBoolean();
    // The compiler needs the other cores.
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 8);
    ExecutorService threads =
        Executors.newFixedThreadPool(
            threadCount, Thread.ofPlatform().daemon().name("warm-up-", 0).factory());
    for (int thread = 0; thread < threadCount; thread++) {
      threads.execute(() -> {
        while (!isStopped.get()) {
          int index = startedCount.getAndIncrement();
          if (tryReplay(replayer, requests.get(index % requests.size()), index / requests.size())) {
            successCount.incrementAndGet();
          } else if (index >= requests.size() && successCount.get() == 0) {
            isStopped.set(true);
          }
        }
      });
    }
    threads.shutdown();
    CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    while (!isStopped.get()) {
      long remainingNanos = timeLimit.toNanos() - (System.nanoTime() - startNanos);
      long compilationMillis = compiler.getTotalCompilationTime();
      Duration interval =
          Duration.ofNanos(Math.clamp(remainingNanos, 0, WarmUpPolicy.CHECK_INTERVAL.toNanos()));
      var _ = Uninterruptibles.awaitTerminationUninterruptibly(threads, interval);
      boolean isCompiled =
          compiler.getTotalCompilationTime() - compilationMillis
              < WarmUpPolicy.MAX_COMPILATION_SHARE * interval.toMillis();
      if (interval.toNanos() >= remainingNanos
          || (isCompiled && startedCount.get() >= requests.size())) {
        isStopped.set(true);
      }
    }
    isReplaying = false;
    LOGGER.info(
        "Warmed up in {} ms: {} of {} replays of {} recent requests succeeded",
        Duration.ofNanos(System.nanoTime() - startNanos).toMillis(),
        successCount.get(),
        startedCount.get(),
        requests.size());
    return successCount.get();
  }

  private boolean tryReplay(Replayer<T> replayer, byte[] request, int passIndex) {
    try {
      replayer.replayRequest(RecordCodec.decode(type, ByteBuffer.wrap(request)), passIndex);
      return true;
    } catch (RuntimeException failure) {
      // Its table or files may be gone.
      LOGGER.debug("A replayed request failed", failure);
      return false;
    }
  }

  @Override
  public void close() {
    writeGate.close();
    saveSamples();
  }
}
