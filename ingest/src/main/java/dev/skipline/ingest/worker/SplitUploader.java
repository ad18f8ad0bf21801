package dev.skipline.ingest.worker;

import static java.util.Objects.requireNonNull;

import dev.skipline.catalog.TemporaryTables;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.formats.InputReport;
import dev.skipline.formats.InputSplit;
import dev.skipline.formats.SplitSink;
import dev.skipline.ingest.worker.WriteProtocol.InputRows;
import dev.skipline.ingest.worker.WriteProtocol.RunLocation;
import dev.skipline.ingest.worker.WriteProtocol.SortResult;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Streams each split of a load's inputs to the storage node that will sort it, and sends it to
 * another from the {@link SplitSpool} if that node fails. Splits grow with the load: small ones put
 * many nodes to work early, and large ones make the shuffle cheaper.
 */
public final class SplitUploader implements AutoCloseable {
  private static final int MESSAGE_BYTES = 480 << 10;
  private static final int MAX_MESSAGES_IN_FLIGHT = 8;
  private static final long MIN_SPLIT_BYTES = 8 << 20;
  private static final long MAX_SPLIT_BYTES = 96 << 20;

  /** A split that so many nodes fail to sort is probably at fault itself. */
  private static final int MAX_NODES_PER_SPLIT = 4;

  /** The upload of one split to one node, which holds a task slot of that node. */
  private final class Transfer {
    final StorageNodeInfo node;
    final int splitId;
    final Deque<CompletableFuture<Empty>> messages = new ArrayDeque<>();
    long byteCount;

    Transfer(StorageNodeInfo node, int splitId) {
      this.node = node;
      this.splitId = splitId;
    }

    /** The call encodes the request before it returns, so the buffer can then be reused. */
    void sendBytes(ByteBuffer bytes) {
      int length = bytes.remaining();
      WriteProtocol.Upload upload =
          new WriteProtocol.Upload(job.getWriteId(), splitId, byteCount, bytes);
      messages.add(
          job.getClient()
              .call(node.address(), WriteProtocol.UPLOAD, upload, WriteProtocol.WORK_TIMEOUT));
      byteCount += length;
    }

    void awaitMessages(int maxPendingCount, boolean canFailOver) {
      try {
        while (messages.size() > maxPendingCount) {
          job.awaitCall(messages.remove(), canFailOver ? List.of(node.address()) : List.of());
        }
      } catch (SqlException failure) {
        messages.forEach(message -> message.cancel(false));
        job.releaseNode(node);
        throw failure;
      }
    }
  }

  /**
   * A split whose upload has ended.
   *
   * @param blocks null if the spool does not have all of it
   */
  private record SpooledSplit(int id, InputRows rows, @Nullable List<SplitSpool.Block> blocks) {}

  /**
   * A split and where its runs are.
   *
   * @param runShape see {@link SortResult#describeRuns}
   */
  private record SortedSplit(SpooledSplit split, NodeAddress node, List<Object> runShape) {}

  private final WriteJob job;
  private final Shuffle shuffle;
  private final SplitSpool spool;
  private final Queue<SortedSplit> sortedSplits = new ConcurrentLinkedQueue<>();
  private final ByteArrayList buffer = new ByteArrayList();
  private @Nullable String preferredHost;
  private long totalBytes;

  // The split being read.
  private @Nullable Transfer transfer;
  private @Nullable SqlException transferFailure;
  private @Nullable List<SplitSpool.Block> blocks;
  private long splitBytes;

  SplitUploader(WriteJob job, Shuffle shuffle, Path spoolDirectory) {
    this.job = job;
    this.shuffle = shuffle;
    spool = new SplitSpool(spoolDirectory);
  }

  /**
   * Returns the sink for the input of the statement that {@code context} belongs to.
   *
   * @param streamCount the number of connections that upload as much as this one
   * @param host the machine whose storage nodes get the splits, while it has a usable one
   * @param report receives the findings of each split
   */
  public SplitSink openSink(
      int streamCount, @Nullable String host, InputReport report, QueryContext context) {
    preferredHost = host;
    return new SplitSink() {
      @Override
      public void appendBytes(byte[] bytes, int start, int end) {
        for (int position = start; position < end; ) {
          if (buffer.size() == MESSAGE_BYTES) {
            sendBuffer(MAX_MESSAGES_IN_FLIGHT);
          }
          int length = Math.min(end - position, MESSAGE_BYTES - buffer.size());
          buffer.addElements(buffer.size(), bytes, position, length);
          position += length;
        }
      }

      @Override
      public boolean isSplitFull() {
        return splitBytes + buffer.size()
            >= Math.clamp(totalBytes * streamCount / 32, MIN_SPLIT_BYTES, MAX_SPLIT_BYTES);
      }

      @Override
      public void finishSplit(InputSplit description) {
        sendBuffer(0);
        Transfer first = requireNonNull(transfer);
        SqlException failure = transferFailure;
        SpooledSplit split =
            new SpooledSplit(first.splitId, new InputRows(description, splitBytes), blocks);
        shuffle.startSort(
            () -> {
              SortResult result = sortSplit(split, first.node, failure);
              shuffle.addSortResult(result);
              report.addFindings(result.findings());
              if (!result.countsBlankRows()) {
                report.markBlankRowsUncounted();
              }
              report.addRows(result.computeExtent());
            },
            context);
        totalBytes += splitBytes;
        TemporaryTables.checkInputSize(job.getSchema(), totalBytes);
        splitBytes = 0;
        // No budget covers the buffer between two inputs.
        buffer.trim();
        transfer = null;
        transferFailure = null;
      }
    };
  }

  /**
   * Sends the buffer, then waits until at most {@code maxPendingCount} messages are unanswered.
   * Once the split's node has failed, the rest of the split goes only to the spool.
   */
  private void sendBuffer(int maxPendingCount) {
    shuffle.checkFailure();
    if (transfer == null) {
      transfer = new Transfer(acquireNode(), job.allocateSplitId());
      blocks = new ArrayList<>();
    }
    ByteBuffer bytes = ByteBuffer.wrap(buffer.elements(), 0, buffer.size());
    if (transferFailure == null) {
      transfer.sendBytes(bytes.duplicate());
    }
    SplitSpool.Block block = spool.appendBytes(bytes);
    if (block == null || blocks == null) {
      blocks = null;
    } else {
      blocks.add(block);
    }
    splitBytes += buffer.size();
    buffer.clear();
    try {
      if (transferFailure == null) {
        transfer.awaitMessages(maxPendingCount, blocks != null);
      }
    } catch (SqlException failure) {
      transferFailure = failure;
    }
    if (transferFailure != null && (blocks == null || !Shuffle.isNodeFailure(transferFailure))) {
      throw Shuffle.convertNodeFailure(transfer.node, transferFailure);
    }
  }

  private StorageNodeInfo acquireNode() {
    StorageNodeInfo node =
        job.acquireNode(
            job.getWritableNodes().stream()
                .filter(candidate -> candidate.address().host().equals(preferredHost))
                .toList());
    return node != null ? node : job.acquireAnyNode();
  }

  /**
   * Sorts a split on {@code firstNode}, or on others after a failure.
   *
   * @param earlierFailure null if {@code firstNode} has the split and its task slot is held
   */
  private SortResult sortSplit(
      SpooledSplit split, StorageNodeInfo firstNode, @Nullable SqlException earlierFailure) {
    StorageNodeInfo node = firstNode;
    SqlException failure = earlierFailure;
    for (int nodeCount = 1; ; ) {
      if (failure != null) {
        if (split.blocks == null
            || !Shuffle.isNodeFailure(failure)
            || ++nodeCount > MAX_NODES_PER_SPLIT) {
          throw Shuffle.convertNodeFailure(node, failure);
        }
        job.excludeNode(
            new WriteProtocol.NodeFailure(node.id(), failure.getState(), failure.getMessage()));
        node = acquireNode();
      }
      try {
        if (failure != null) {
          resendSplit(new Transfer(node, split.id), requireNonNull(split.blocks));
        }
        SortResult result = shuffle.sortInput(node, split.id, split.rows, split.blocks != null);
        sortedSplits.add(new SortedSplit(split, node.address(), result.describeRuns()));
        return result;
      } catch (SqlException attemptFailure) {
        failure = attemptFailure;
      }
    }
  }

  private void resendSplit(Transfer resend, List<SplitSpool.Block> splitBlocks) {
    for (SplitSpool.Block block : splitBlocks) {
      resend.sendBytes(spool.readBlock(block));
      resend.awaitMessages(1, true);
    }
    resend.awaitMessages(0, true);
  }

  /**
   * Sorts the splits of a lost node again on others, and returns the new locations of their runs,
   * which keep their IDs. Throws CLUSTER_UNAVAILABLE if that is impossible. Any thread may call it,
   * once all splits are sorted.
   */
  public List<RunLocation> relocateRuns(StorageNodeInfo lostNode, QueryContext context) {
    List<SortedSplit> lostSplits =
        sortedSplits.stream().filter(sorted -> sorted.node.equals(lostNode.address())).toList();
    SqlException loss =
        new SqlException(SqlState.CLUSTER_UNAVAILABLE, "its sorted rows cannot be read");
    if (lostSplits.stream().anyMatch(sorted -> sorted.split.blocks == null)) {
      throw Shuffle.convertNodeFailure(lostNode, loss);
    }
    Queue<RunLocation> locations = new ConcurrentLinkedQueue<>();
    TaskGroup sorts = new TaskGroup(job.getMaxTaskCount());
    for (SortedSplit lost : lostSplits) {
      sorts.startTask(
          () -> {
            SortResult result = sortSplit(lost.split, lostNode, loss);
            if (!result.describeRuns().equals(lost.runShape)) {
              throw Shuffle.convertNodeFailure(lostNode, loss);
            }
            result.runs().forEach(summary -> locations.addAll(summary.locations()));
          },
          context);
    }
    sorts.awaitTasks(context);
    lostSplits.forEach(sortedSplits::remove);
    return List.copyOf(locations);
  }

  @Override
  public void close() {
    spool.close();
  }
}
