package dev.skipline.worker.read;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.skipline.core.memory.ErasableCaches;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.RpcServer;
import dev.skipline.worker.read.ReadProtocol.CachedValues;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A storage node's share of the brokers' shared cache. The values are opaque to it. A broker claims
 * a value while it computes it, so that the others wait. Thread-safe.
 */
final class SharedCacheService {
  private static final int ENTRY_OVERHEAD_BYTES = 200;

  /** Values past this size of a reply count as misses. */
  private static final long MAX_REPLY_BYTES = 64 << 20;

  private record Claim(long id, CompletableFuture<Empty> end) {}

  private final Cache<String, byte[]> cache;
  private final Cache<String, Claim> claims =
      Caffeine.newBuilder()
          .expireAfterWrite(ReadProtocol.CLAIM_DURATION)
          .executor(Runnable::run)
          .build();

  private SharedCacheService(long capacityBytes) {
    cache =
        Caffeine.newBuilder()
            .maximumWeight(capacityBytes)
            .executor(Runnable::run)
            .<String, byte[]>weigher((_, value) -> ENTRY_OVERHEAD_BYTES + value.length)
            .build();
    ErasableCaches.registerCache(cache, Cache::invalidateAll);
  }

  static void registerHandlers(RpcServer server, long capacityBytes) {
    SharedCacheService service = new SharedCacheService(capacityBytes);
    server.registerTask(
        ReadProtocol.FETCH_CACHED,
        (request, _) ->
            request.claimId() == 0
                ? CompletableFuture.completedFuture(
                    new CachedValues(service.findValues(request.keys())))
                : service.claimValue(request));
    server.registerTask(
        ReadProtocol.STORE_CACHED,
        (request, _) -> {
          service.storeValues(request.values());
          return CompletableFuture.completedFuture(Empty.INSTANCE);
        });
  }

  private synchronized void storeValues(Map<String, byte[]> values) {
    cache.putAll(values);
    values.keySet().forEach(this::endClaim);
  }

  private void endClaim(String key) {
    Claim claim = claims.asMap().remove(key);
    if (claim != null) {
      claim.end.complete(Empty.INSTANCE);
    }
  }

  private synchronized CompletableFuture<CachedValues> claimValue(ReadProtocol.CacheKeys request) {
    String key = request.keys().getFirst();
    Claim claim = claims.getIfPresent(key);
    boolean isOwner = claim != null && claim.id == request.claimId();
    if (request.releasesClaim()) {
      if (isOwner) {
        endClaim(key);
      }
      return CompletableFuture.completedFuture(new CachedValues(Map.of()));
    }
    Map<String, byte[]> values = findValues(request.keys());
    if (claim != null && !isOwner && values.isEmpty()) {
      return claim
          .end
          .copy()
          .completeOnTimeout(
              Empty.INSTANCE, ReadProtocol.CLAIM_WAIT.toNanos(), TimeUnit.NANOSECONDS)
          .thenApply(_ -> new CachedValues(findValues(request.keys()), true));
    }
    if (values.isEmpty()) {
      claims.put(
          key, claim != null ? claim : new Claim(request.claimId(), new CompletableFuture<>()));
    }
    return CompletableFuture.completedFuture(new CachedValues(values));
  }

  private Map<String, byte[]> findValues(List<String> keys) {
    Map<String, byte[]> values = new HashMap<>();
    long byteCount = 0;
    for (String key : keys) {
      byte[] value = cache.getIfPresent(key);
      if (value != null && byteCount < MAX_REPLY_BYTES) {
        values.put(key, value);
        byteCount += value.length;
      }
    }
    return values;
  }
}
