package dev.skipline.worker.read;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.RpcServer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A storage node's share of the brokers' shared cache. The values are opaque to it. */
final class SharedCacheService {
  private static final int ENTRY_OVERHEAD_BYTES = 200;

  /** Values past this size of a reply count as misses. */
  private static final long MAX_REPLY_BYTES = 64 << 20;

  private SharedCacheService() {}

  static void registerHandlers(RpcServer server, long capacityBytes) {
    Cache<String, byte[]> cache =
        Caffeine.newBuilder()
            .maximumWeight(capacityBytes)
            .executor(Runnable::run)
            .<String, byte[]>weigher((_, value) -> ENTRY_OVERHEAD_BYTES + value.length)
            .build();
    server.registerTask(
        ReadProtocol.FETCH_CACHED,
        (request, _) -> CompletableFuture.completedFuture(findValues(cache, request.keys())));
    server.registerTask(
        ReadProtocol.STORE_CACHED,
        (request, _) -> {
          cache.putAll(request.values());
          return CompletableFuture.completedFuture(Empty.INSTANCE);
        });
  }

  private static ReadProtocol.CachedValues findValues(
      Cache<String, byte[]> cache, List<String> keys) {
    Map<String, byte[]> values = new HashMap<>();
    long byteCount = 0;
    for (String key : keys) {
      byte[] value = cache.getIfPresent(key);
      if (value != null && byteCount < MAX_REPLY_BYTES) {
        values.put(key, value);
        byteCount += value.length;
      }
    }
    return new ReadProtocol.CachedValues(values);
  }
}
