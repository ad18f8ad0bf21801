package dev.skipline.worker.read;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.SemanticsVersion;
import dev.skipline.core.task.TaskContext;
import dev.skipline.core.task.WorkloadGroup;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.TaskRequest;
import dev.skipline.storage.warmup.WarmUp;
import dev.skipline.worker.read.ReadProtocol.ScanRequest;
import dev.skipline.worker.store.FileStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** A storage node's {@link WarmUp}, and how warm the node is. Thread-safe. */
public final class ScanWarmUp implements AutoCloseable {
  /** The scans after which a node's code is mostly compiled. */
  private static final int WARM_SCAN_COUNT = 3000;

  private static final long MAX_SAMPLED_REQUEST_BYTES = 256 << 10;
  private static final long MAX_SAMPLED_CPU_NANOS = Duration.ofMillis(200).toNanos();
  private static final Duration REPLAY_TIMEOUT = Duration.ofSeconds(5);

  private final WarmUp<ScanRequest> samples;
  private final AtomicInteger scanCount = new AtomicInteger();

  /** See {@link WarmUp#WarmUp}. */
  public ScanWarmUp(Path dataDirectory, Duration timeLimit) {
    samples = new WarmUp<>(ScanRequest.class, dataDirectory.resolve("warm-up"), timeLimit);
  }

  /** Returns whether a request of this size is to be passed to {@link #addSample} once it ends. */
  boolean recordScan(ScanRequest request, long requestBytes) {
    if (scanCount.get() < WARM_SCAN_COUNT) {
      scanCount.incrementAndGet();
    }
    return samples.isSampleDue()
        && requestBytes <= MAX_SAMPLED_REQUEST_BYTES
        && request.arrays().isEmpty()
        && request.fragment() == null;
  }

  void addSample(ScanRequest request, long cpuNanos) {
    if (cpuNanos <= MAX_SAMPLED_CPU_NANOS && samples.isSampleDue()) {
      samples.addSample(request);
    }
  }

  /** Returns 0 for a node that has just started, and 1 for one that runs at full speed. */
  double getWarmth() {
    return samples.isReplaying() ? 0 : Math.min(1, (double) scanCount.get() / WARM_SCAN_COUNT);
  }

  boolean isReplaying() {
    return samples.isReplaying();
  }

  /** Sends the sampled scans to this node at {@code address}, as a broker would. */
  public void replayScans(RpcClient client, NodeAddress address, FileStore store) {

    var _ =
        samples.replaySamples((request, _) -> {
          if (!request.resultGroups().stream()
              .flatMap(List::stream)
              .allMatch(scan -> store.containsFile(scan.segment()))) {
            throw new SqlException(SqlState.UNDEFINED_FILE, "a sampled segment is gone");
          }
          TaskContext context =
              new TaskContext(
                  ThreadLocalRandom.current().nextLong(),
                  WorkloadGroup.BACKGROUND,
                  REPLAY_TIMEOUT.toMillis(),
                  SemanticsVersion.CURRENT);
          ReadProtocol.Reply reply =
              SqlException.joinFuture(
                  client.callTask(
                      address,
                      TaskRequest.encode(ReadProtocol.SCAN, request),
                      context,
                      REPLAY_TIMEOUT));
          if (reply.body() instanceof ReadProtocol.RetainedResult held) {
            client.callBlocking(
                address, ReadProtocol.DISCARD_RESULT, held.resultId(), REPLAY_TIMEOUT);
          }
        });
  }

  void deleteSamples() throws IOException {
    samples.deleteSamples();
  }

  @Override
  public void close() {
    samples.close();
  }
}
