package dev.skipline.cluster.routing;

import dev.skipline.cluster.read.ReadProtocol;
import dev.skipline.planner.access.SharedCache;
import dev.skipline.planner.database.QueryContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Keeps each partition of the shared cache in the memory of one storage node. */
record RemoteSharedCache(Router router) implements SharedCache {
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(10);

  @Override
  public Map<String, byte[]> fetchValues(
      int partition, List<String> keys, Duration timeout, QueryContext context) {
    RoutedNode node = router.findCacheNode(partition);
    if (node == null) {
      return Map.of();
    }
    context.getStatistics().addContactedNode(node.id);
    return context.awaitResult(
        router
            .getClient()
            .call(
                node.address, ReadProtocol.FETCH_CACHED, new ReadProtocol.CacheKeys(keys), timeout)
            .handle((reply, _) -> reply == null ? Map.<String, byte[]>of() : reply.values()));
  }

  @Override
  public void storeValues(int partition, Map<String, byte[]> values) {
    RoutedNode node = router.findCacheNode(partition);
    if (node != null) {
      var _ =
          router
              .getClient()
              .call(
                  node.address,
                  ReadProtocol.STORE_CACHED,
                  new ReadProtocol.CachedValues(values),
                  STORE_TIMEOUT);
    }
  }
}
