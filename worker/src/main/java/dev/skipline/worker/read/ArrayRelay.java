package dev.skipline.worker.read;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.VectorList;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.rpc.RpcServer;
import dev.skipline.worker.read.ReadProtocol.ArrayReference;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Copies large arrays of longs from the {@link ArrayCache} of another storage node, so that a
 * broker need not send them to each. The source may itself still wait for the array. After any
 * failure the array stays missing, and the broker sends it. Thread-safe.
 */
final class ArrayRelay {
  static final RpcMethod<PageRequest, Page> PULL_ARRAY =
      new RpcMethod<>("read.array", PageRequest.class, Page.class).asBulk();

  private static final int PAGE_LONGS = 1 << 17;
  private static final long POLL_MILLIS = 20;

  /** The longest wait for a page, or for a source that neither has nor awaits the array. */
  private static final Duration SOURCE_TIMEOUT = Duration.ofSeconds(2);

  /** Ends a wait of two nodes for each other, which the requests of two scans can cause. */
  private static final Duration TOTAL_TIMEOUT = Duration.ofSeconds(10);

  record PageRequest(String digest, int offset) {}

  /**
   * @param values null if the node lacks the array
   * @param length the length of the whole array
   * @param isAwaited whether the node is copying the array itself
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Page(long @Nullable [] values, int length, boolean isAwaited) {}

  private record Task(Cancellation cancellation, MemoryBudget memory) {}

  private final RpcClient client;
  private final ArrayCache cache;
  private final Multiset<String> awaitedDigests = ConcurrentHashMultiset.create();

  /** One request pulls an array, and the others wait until the cache has it. */
  private final Set<String> pulledDigests = ConcurrentHashMap.newKeySet();

  ArrayRelay(RpcServer server, RpcClient client, ArrayCache cache) {
    this.client = client;
    this.cache = cache;
    server.registerBlocking(PULL_ARRAY, this::readPage);
  }

  private Page readPage(PageRequest request) {
    VectorList array = cache.findArray(request.digest);
    if (array == null || !(array.getVector() instanceof LongVector longs)) {
      return new Page(null, 0, awaitedDigests.contains(request.digest));
    }
    int end = Math.min(longs.size(), request.offset + PAGE_LONGS);
    return new Page(Arrays.copyOfRange(longs.values(), request.offset, end), longs.size(), false);
  }

  /** Whether one of {@code references} has a source, or is being copied for another request. */
  boolean needsWait(List<ArrayReference> references) {
    return references.stream()
        .anyMatch(
            reference -> reference.source() != null || awaitedDigests.contains(reference.digest()));
  }

  /** Like {@link ArrayCache#acquireArrays}, after the copies that {@link #needsWait}. It blocks. */
  ArrayCache.Lease acquireArrays(
      List<ArrayReference> references, Cancellation cancellation, MemoryBudget memory) {
    Task task = new Task(cancellation, memory);
    List<String> digests =
        references.stream()
            .filter(reference -> reference.source() != null)
            .map(ArrayReference::digest)
            .toList();
    long startNanos = System.nanoTime();
    awaitedDigests.addAll(digests);
    try {
      Map<String, VectorList> copies = new HashMap<>();
      for (ArrayReference reference : references) {
        while (reference.source() == null
            && reference.content() == null
            && awaitedDigests.contains(reference.digest())
            && cache.findArray(reference.digest()) == null
            && System.nanoTime() - startNanos < TOTAL_TIMEOUT.toNanos()) {
          awaitNextPoll(task);
        }
        VectorList copy =
            reference.source() == null ? null : awaitArray(reference, reference.source(), task);
        if (copy != null) {
          copies.put(reference.digest(), copy);
        }
      }
      return cache.acquireArrays(references, copies, task.memory);
    } finally {
      digests.forEach(awaitedDigests::remove);
    }
  }

  /** Returns a copy that is charged to {@code task}; null if it is cached or cannot be copied. */
  private @Nullable VectorList awaitArray(ArrayReference reference, NodeAddress source, Task task) {
    String digest = reference.digest();
    long startNanos = System.nanoTime();
    long progressNanos = startNanos;
    while (cache.findArray(digest) == null
        && System.nanoTime() - progressNanos < SOURCE_TIMEOUT.toNanos()
        && System.nanoTime() - startNanos < TOTAL_TIMEOUT.toNanos()) {
      Page first =
          pulledDigests.contains(digest)
              ? new Page(null, 0, true)
              : pullPage(source, digest, 0, task);
      if (first == null) {
        return null;
      }
      if (first.values != null && pulledDigests.add(digest)) {
        try {
          return pullArray(reference, source, first, task);
        } finally {
          pulledDigests.remove(digest);
        }
      }
      progressNanos = first.isAwaited ? System.nanoTime() : progressNanos;
      awaitNextPoll(task);
    }
    return null;
  }

  private static void awaitNextPoll(Task task) {
    task.cancellation.awaitResult(
        new CompletableFuture<>().completeOnTimeout(true, POLL_MILLIS, TimeUnit.MILLISECONDS));
  }

  private @Nullable VectorList pullArray(
      ArrayReference reference, NodeAddress source, Page first, Task task) {
    task.memory.reserveBytes(reference.decodedBytes());
    long[] values = new long[first.length];
    for (int offset = 0; offset < values.length; offset += PAGE_LONGS) {
      Page page = offset == 0 ? first : pullPage(source, reference.digest(), offset, task);
      if (page == null || page.values == null) {
        task.memory.releaseBytes(reference.decodedBytes());
        return null;
      }
      System.arraycopy(
          page.values, 0, values, offset, Math.min(PAGE_LONGS, values.length - offset));
    }
    return new VectorList(LongVector.of(values));
  }

  /** Returns null if the call fails. */
  private @Nullable Page pullPage(NodeAddress source, String digest, int offset, Task task) {
    CompletableFuture<Page> call =
        client.call(source, PULL_ARRAY, new PageRequest(digest, offset), SOURCE_TIMEOUT);
    try {
      return task.cancellation.awaitResult(call);
    } catch (SqlException _) {
      task.cancellation.throwIfCanceled();
      return null;
    } finally {
      call.cancel(false);
    }
  }
}
