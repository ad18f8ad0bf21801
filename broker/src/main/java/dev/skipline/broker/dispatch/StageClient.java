package dev.skipline.broker.dispatch;

import dev.skipline.broker.routing.RoutedNode;
import dev.skipline.planner.database.ElapsedTime;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.database.QueryStatistics.Counter;
import dev.skipline.planner.database.StageProfile;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.TaskRequest;
import dev.skipline.worker.read.ReadProtocol;
import dev.skipline.worker.read.ReadProtocol.Reply;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Sends the requests of one stage, and adds their times and usage to its statement's statistics.
 * Only the query's thread uses it.
 */
final class StageClient {
  /**
   * One request.
   *
   * @param reply cancelling it cancels the request
   * @param recordedReply completes after {@code reply}, once the request's times are recorded
   */
  record Call(
      CompletableFuture<Reply> reply, CompletableFuture<Reply> recordedReply, RequestMeter meter) {}

  private final RpcClient client;
  private final QueryContext context;
  private final AtomicLong longestAdmissionWaitNanos = new AtomicLong();
  private @Nullable StageProfile profile;

  StageClient(RpcClient client, QueryContext context) {
    this.client = client;
    this.context = context;
  }

  Call sendRequest(RoutedNode node, TaskRequest<Reply> request) {
    QueryStatistics statistics = context.getStatistics();
    if (profile == null) {
      String method = request.method().name();
      profile = statistics.beginStage(method.substring(method.indexOf('.') + 1));
    }
    StageProfile stage = profile;
    RequestMeter meter = new RequestMeter(statistics, stage);
    long startNanos = System.nanoTime();
    statistics.addContactedNode(node.getId());
    ElapsedTime.Request timer = statistics.getElapsedTime().beginRequest();
    CompletableFuture<Reply> reply =
        client.callTask(
            node.getAddress(),
            request,
            context.createTaskContext(),
            Dispatcher.REQUEST_TIMEOUT,
            usage -> {
              meter.recordUsage(usage);
              recordAdmissionWait(usage.admissionWaitNanos());
              timer.recordUsage(usage);
              context.recordUsage(usage);
            });
    CompletableFuture<Reply> recordedReply =
        reply.whenComplete((result, _) -> {
          ReadProtocol.Usage usage = result == null ? ReadProtocol.Usage.NONE : result.usage();
          // A node of protocol version 4 reports its CPU time only in the reply.
          meter.endRequest(usage.cpuNanos());
          timer.endRequest(result == null ? Long.MAX_VALUE : usage.elapsedNanos());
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
    return new Call(reply, recordedReply, meter);
  }

  /** A stage's requests wait concurrently, so only the longest wait counts. Thread-safe. */
  private void recordAdmissionWait(long nanos) {
    long countedNanos = longestAdmissionWaitNanos.getAndAccumulate(nanos, Math::max);
    if (nanos > countedNanos) {
      context.getStatistics().addCount(Counter.QUEUED_NANOS, nanos - countedNanos);
    }
  }
}
