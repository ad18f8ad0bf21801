package dev.skipline.broker.scan;

import dev.skipline.broker.read.SharedCache;
import dev.skipline.broker.routing.RoutedNode;
import dev.skipline.broker.routing.Router;
import dev.skipline.core.task.SemanticsVersion;
import dev.skipline.core.task.TaskContext;
import dev.skipline.core.task.WorkloadGroup;
import dev.skipline.planner.database.ElapsedTime;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.rpc.TaskRequest;
import dev.skipline.worker.read.ReadProtocol;
import dev.skipline.worker.read.ReadProtocol.CacheKeys;
import dev.skipline.worker.read.ReadProtocol.CachedValues;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each partition of the shared cache in the memory of one storage node.
 *
 * @param claimTimeout after which a node that has not answered a claim counts as a miss
 */
record RemoteSharedCache(Router router, Duration claimTimeout) implements SharedCache {
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(10);

  /** The owner of a claim may be alive and yet hung, as on its spill disk. */
  private static final Duration MAX_CLAIM_WAIT = Duration.ofMinutes(1);

  private static final Executor RENEWAL_TIMER =
      CompletableFuture.delayedExecutor(
          ReadProtocol.CLAIM_DURATION.toNanos() / 4, TimeUnit.NANOSECONDS, Runnable::run);

  RemoteSharedCache(Router router) {
    this(router, ReadProtocol.CLAIM_WAIT.plusMillis(200));
  }

  @Override
  public Map<String, byte[]> fetchValues(
      int partition, List<String> keys, Duration timeout, QueryContext context) {
    return sendLookup(partition, new CacheKeys(keys), timeout, context).values();
  }

  private CachedValues sendLookup(
      int partition, CacheKeys keys, Duration timeout, QueryContext context) {
    return context.awaitResult(
        startLookup(partition, keys, timeout, context), ElapsedTime.Wait.SHARED_RESULT);
  }

  private CompletableFuture<CachedValues> startLookup(
      int partition, CacheKeys keys, Duration timeout, QueryContext context) {
    CachedValues miss = new CachedValues(Map.of());
    RoutedNode node = router.findCacheNode(partition);
    if (node == null) {
      return CompletableFuture.completedFuture(miss);
    }
    context.getStatistics().addContactedNode(node.getId());
    return router
        .getClient()
        .callTask(
            node.getAddress(),
            TaskRequest.encode(ReadProtocol.FETCH_CACHED, keys),
            context.createTaskContext(),
            timeout)
        .exceptionally(_ -> miss);
  }

  @Override
  public void storeValues(int partition, Map<String, byte[]> values) {
    var _ = sendUnawaited(partition, ReadProtocol.STORE_CACHED, new CachedValues(values));
  }

  private <Q> CompletableFuture<?> sendUnawaited(int partition, RpcMethod<Q, ?> method, Q request) {
    RoutedNode node = router.findCacheNode(partition);
    return node == null
        ? CompletableFuture.completedFuture(false)
        : router
            .getClient()
            .callTask(
                node.getAddress(),
                TaskRequest.encode(method, request),
                new TaskContext(
                    ThreadLocalRandom.current().nextLong(),
                    WorkloadGroup.DEFAULT,
                    STORE_TIMEOUT.toMillis(),
                    SemanticsVersion.CURRENT),
                STORE_TIMEOUT);
  }

  @Override
  public Claim claimValue(String key, QueryContext context) {
    CacheKeys request = createClaimRequest(key);
    long endNanos = System.nanoTime() + MAX_CLAIM_WAIT.toNanos();
    CachedValues reply;
    do {
      reply = sendLookup(key.hashCode(), request, claimTimeout, context);
    } while (reply.isClaimed() && reply.values().isEmpty() && System.nanoTime() - endNanos < 0);
    RemoteClaim claim = new RemoteClaim(request, reply.values().get(key));
    claim.scheduleRenewal();
    return claim;
  }

  @Override
  public Claim startClaim(String key, QueryContext context, Consumer<Boolean> hitListener) {
    CacheKeys request = createClaimRequest(key);
    var _ =
        startLookup(key.hashCode(), request, claimTimeout, context)
            .thenApply(reply -> reply.isClaimed() || !reply.values().isEmpty())
            .thenAccept(hitListener);
    RemoteClaim claim = new RemoteClaim(request, null);
    claim.scheduleRenewal();
    return claim;
  }

  private static CacheKeys createClaimRequest(String key) {
    return new CacheKeys(List.of(key), ThreadLocalRandom.current().nextLong() | 1, false);
  }

  private final class RemoteClaim implements Claim {
    private final CacheKeys request;
    private final String key;
    private final byte @Nullable [] value;
    private volatile boolean hasEnded;

    RemoteClaim(CacheKeys request, byte @Nullable [] value) {
      this.request = request;
      this.value = value;
      key = request.keys().getFirst();
      hasEnded = value != null;
    }

    void scheduleRenewal() {
      if (!hasEnded) {
        RENEWAL_TIMER.execute(this::renewClaim);
      }
    }

    /**
     * The monitor keeps a renewal from following the end of the claim. Each waits for the answer to
     * the previous one, or a slow node would get an unbounded queue of them.
     */
    private synchronized void renewClaim() {
      if (!hasEnded) {
        var _ =
            sendUnawaited(key.hashCode(), ReadProtocol.FETCH_CACHED, request)
                .whenComplete((_, _) -> scheduleRenewal());
      }
    }

    @Override
    public byte @Nullable [] findValue() {
      return value;
    }

    @Override
    public void storeValue(byte[] computed) {
      if (endClaim()) {
        storeValues(key.hashCode(), Map.of(key, computed));
      }
    }

    @Override
    public void close() {
      if (endClaim()) {
        var _ =
            sendUnawaited(
                key.hashCode(),
                ReadProtocol.FETCH_CACHED,
                new CacheKeys(request.keys(), request.claimId(), true));
      }
    }

    private synchronized boolean endClaim() {
      boolean wasOpen = !hasEnded;
      hasEnded = true;
      return wasOpen;
    }
  }
}
