package dev.skipline.broker.dispatch;

import dev.skipline.broker.routing.RoutedNode;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.database.StageProfile;
import dev.skipline.rpc.TaskRequest;
import dev.skipline.worker.read.ReadProtocol;
import dev.skipline.worker.read.ReadProtocol.Reply;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Adds the requests of one stage to its statement's statistics. Only the query's thread uses it.
 */
final class StageRecorder {
  private final QueryStatistics statistics;
  private @Nullable StageProfile profile;

  StageRecorder(QueryStatistics statistics) {
    this.statistics = statistics;
  }

  /**
   * Records the times of {@code request} once {@code reply} completes or is canceled, and returns a
   * future that completes after that.
   */
  CompletableFuture<Reply> recordRequest(
      RoutedNode node, TaskRequest<Reply> request, CompletableFuture<Reply> reply) {
    if (profile == null) {
      String method = request.method().name();
      profile = statistics.beginStage(method.substring(method.indexOf('.') + 1));
    }
    StageProfile stage = profile;
    long startNanos = System.nanoTime();
    statistics.addContactedNode(node.getId());
    return reply.whenComplete((result, _) -> {
      ReadProtocol.Usage usage = result == null ? ReadProtocol.Usage.NONE : result.usage();
      stage.addRequest(
          new StageProfile.Request(
              node.getName(),
              result != null,
              System.nanoTime() - startNanos,
              usage.elapsedNanos(),
              usage.cpuWaitNanos(),
              usage.diskWaitNanos(),
              usage.cpuNanos()));
    });
  }
}
