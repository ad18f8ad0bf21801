package dev.skipline.broker.scan;

import dev.skipline.broker.read.SharedCache;
import dev.skipline.broker.routing.RoutedNode;
import dev.skipline.broker.routing.Router;
import dev.skipline.core.task.SemanticsVersion;
import dev.skipline.core.task.TaskContext;
import dev.skipline.core.task.WorkloadGroup;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.TaskRequest;
import dev.skipline.worker.read.ReadProtocol;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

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
    context.getStatistics().addContactedNode(node.getId());
    return context.awaitResult(
        router
            .getClient()
            .callTask(
                node.getAddress(),
                TaskRequest.encode(ReadProtocol.FETCH_CACHED, new ReadProtocol.CacheKeys(keys)),
                context.createTaskContext(),
                timeout)
            .handle((reply, _) -> reply == null ? Map.<String, byte[]>of() : reply.values()));
  }

  @Override
  public void storeValues(int partition, Map<String, byte[]> values) {
    RoutedNode node = router.findCacheNode(partition);
    if (node != null) {
      var _ =
          router
              .getClient()
              .callTask(
                  node.getAddress(),
                  TaskRequest.encode(
                      ReadProtocol.STORE_CACHED, new ReadProtocol.CachedValues(values)),
                  new TaskContext(
                      ThreadLocalRandom.current().nextLong(),
                      WorkloadGroup.DEFAULT,
                      STORE_TIMEOUT.toMillis(),
                      SemanticsVersion.CURRENT),
                  STORE_TIMEOUT);
    }
  }
}
