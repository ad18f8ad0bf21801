package dev.skipline.worker.read;

import dev.skipline.core.codec.RecordCodec;
import dev.skipline.core.codec.Tag;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.KeyedScan;
import dev.skipline.engine.exchange.Fragment;
import dev.skipline.engine.exchange.FragmentRunner;
import dev.skipline.engine.exchange.GroupMerge;
import dev.skipline.engine.exchange.PageRange;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcMethod;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The tasks that read the outputs of other tasks, and the call with which they pull them. A task
 * answers like a scan: with its cells if they are few, and otherwise with {@link
 * ReadProtocol.RetainedResult}. Each attempt of a task holds its output under a result ID of its
 * own.
 */
public final class ExchangeProtocol {
  public static final RpcMethod<FragmentTask, ReadProtocol.Reply> RUN_FRAGMENT =
      new RpcMethod<>("exchange.fragment", FragmentTask.class, ReadProtocol.Reply.class);
  public static final RpcMethod<CombineTask, ReadProtocol.Reply> COMBINE =
      new RpcMethod<>("exchange.combine", CombineTask.class, ReadProtocol.Reply.class);
  static final RpcMethod<PageRequest, Page> PULL_PAGE =
      new RpcMethod<>("exchange.pull", PageRequest.class, Page.class).asBulk();

  private ExchangeProtocol() {}

  /** The part of a held result that a task reads. */
  public record Source(NodeAddress address, UUID resultId, PageRange range) {}

  /**
   * A task's share of the outputs of one stage.
   *
   * @param brokerCells its share of each output that the broker holds, as a packed batch
   * @param merge set if the outputs are partial aggregates
   */
  public record TaskInput(
      List<Source> sources, List<Batch> brokerCells, @Nullable GroupMerge merge) {}

  /**
   * The sizes that the broker chooses for a task.
   *
   * @param maxInlineBytes the size above which the node holds the output
   * @param maxMemoryBytes the size above which the output spills even if the node has memory
   * @param maxPageBytes the most that the task asks of a source at once
   */
  public record TaskLimits(long maxInlineBytes, long maxMemoryBytes, long maxPageBytes) {}

  /** A fragment that is encoded once for all its tasks, since it may carry megabytes of rows. */
  public record EncodedFragment(ByteBuffer bytes) {
    public static EncodedFragment encode(Fragment fragment) {
      return new EncodedFragment(
          TaskMemory.callScoped(
              () -> RecordCodec.encode(Fragment.class, fragment).asReadOnlyBuffer()));
    }

    /** The result stays charged to {@code memory}. */
    public Fragment decode(MemoryBudget memory) {
      Fragment fragment =
          RecordCodec.decode(
              Fragment.class, ByteBuffer.allocate(bytes.remaining()).put(bytes.slice()).flip());
      memory.reserveBytes(Math.max(bytes.remaining(), fragment.sumLiteralBytes()));
      return fragment;
    }
  }

  /**
   * Runs a fragment over some buckets of its inputs.
   *
   * @param keyed if set, the fragment reads its groups, to which the only input adds rows
   */
  public record FragmentTask(
      EncodedFragment fragment,
      List<TaskInput> inputs,
      FragmentRunner.Runs runs,
      TaskLimits limits,
      @Tag(200) @Nullable KeyedScan keyed) {

    public FragmentTask(
        EncodedFragment fragment,
        List<TaskInput> inputs,
        FragmentRunner.Runs runs,
        TaskLimits limits) {
      this(fragment, inputs, runs, limits, null);
    }
  }

  /** Runs a fragment over the rows or partial aggregates of a scan request. */
  public record ScanFragment(EncodedFragment fragment, TaskLimits limits) {}

  /**
   * Asks for one partial in place of the {@code sources}, whose buckets are result groups of scans.
   *
   * @param layout {@code Groups} or {@code GroupBounds}
   */
  public record CombineTask(ScanOutput layout, List<Source> sources) {}

  /**
   * @param merge tells how to partition the partial aggregates of a scan at their first pull
   * @param readsResultGroup whether {@code range} starts at a result group of a scan instead, whose
   *     batches are returned as they are
   * @param reservedBytes the size of the largest page that the caller has memory for
   */
  record PageRequest(
      UUID resultId,
      PageRange range,
      @Nullable GroupMerge merge,
      boolean readsResultGroup,
      long maxBytes,
      long reservedBytes) {}

  /** The {@code batches} are omitted if their {@code byteCount} exceeds the reserved bytes. */
  record Page(List<Batch> batches, long byteCount, PageRange next) {}
}
