package dev.skipline.broker.stage;

import static java.util.Objects.requireNonNull;

import dev.skipline.broker.dispatch.RemoteResult;
import dev.skipline.broker.dispatch.RemoteResults;
import dev.skipline.broker.dispatch.StageOutput;
import dev.skipline.broker.dispatch.TaskScheduler;
import dev.skipline.broker.routing.RoutedNode;
import dev.skipline.broker.scan.DistributedScan;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.engine.exchange.FragmentRunner;
import dev.skipline.engine.exchange.TaskOutput;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.rpc.TaskRequest;
import dev.skipline.worker.read.ExchangeProtocol;
import dev.skipline.worker.read.ReadProtocol;
import dev.skipline.worker.read.SourceLostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A stage whose tasks read the outputs of other stages. If one of those is lost, its task runs
 * again, and so do the tasks here that have no output yet. All of them run again if the replacement
 * may differ from what the finished ones have read.
 */
abstract class ConsumerStage implements Stage {
  /**
   * After this many losses the broker runs the tasks if they fit its memory; that needs no link
   * between nodes.
   */
  private static final int MAX_DIRECT_ROUND_COUNT = 3;

  /** After this many, only each task must fit the memory, and all outputs the spill quota. */
  private static final int MAX_UNSPILLED_ROUND_COUNT = 8;

  /** Rounds in which no task ends, or all results are discarded. */
  private static final int MAX_FUTILE_ROUND_COUNT = 12;

  private static final int BROKER_BYTES_PER_INPUT_BYTE = 8;

  /**
   * One task's work; {@code preferredNodeIds} is as in {@link TaskScheduler.Work}.
   *
   * @param allowedNodeIds the nodes that store the segments which it reads; null if it reads none
   */
  record TaskPlan(
      Supplier<ExchangeProtocol.FragmentTask> request,
      long inputBytes,
      List<Integer> preferredNodeIds,
      @Nullable Set<Integer> allowedNodeIds) {

    TaskPlan(
        Supplier<ExchangeProtocol.FragmentTask> request,
        long inputBytes,
        List<Integer> preferredNodeIds) {
      this(request, inputBytes, preferredNodeIds, null);
    }
  }

  /**
   * @param isDeterministic whether the tasks put the same rows in each bucket if they run again
   * @param dependsOnSources whether the rows of a task depend on how the rows of the inputs are
   *     divided among their outputs, which changes when one is replaced
   */
  record Layout(List<TaskPlan> tasks, boolean isDeterministic, boolean dependsOnSources) {}

  final StageContext context;
  final List<Stage> inputs;
  private final RemoteResults remoteOutputs;
  private final Set<Integer> avoidedNodeIds = new HashSet<>();
  private final List<@Nullable StageOutput> outputs = new ArrayList<>();
  private @Nullable Layout layout;
  private int inputEpoch;
  private List<StageOutput> plannedSources = List.of();
  private int epoch;

  ConsumerStage(StageContext context, List<Stage> inputs) {
    this.context = context;
    this.inputs = inputs;
    remoteOutputs = new RemoteResults(context.router());
  }

  /** Plans the tasks once the inputs are complete. May throw {@link SourceLostException}. */
  abstract Layout planTasks();

  /** Whether the broker cannot run the tasks itself. */
  boolean requiresStorageNodes() {
    return false;
  }

  @Override
  public void completeOutputs() {
    int futileCount = 0;
    for (int round = 0; layout == null || outputs.contains(null); round++) {
      inputs.forEach(Stage::completeOutputs);
      context.permit().acquireIfLarge(sumBrokerSourceBytes());
      int missingCount = layout == null ? Integer.MAX_VALUE : Collections.frequency(outputs, null);
      Set<UUID> blamedIds = runRound(round);
      if (blamedIds == null) {
        return;
      }
      if ((layout == null || Collections.frequency(outputs, null) >= missingCount)
          && ++futileCount == MAX_FUTILE_ROUND_COUNT) {
        throw SqlException.of(
            SqlState.CLUSTER_UNAVAILABLE,
            "storage nodes lost intermediate results in %d attempts to read them",
            round + 1);
      }
      Set<UUID> lostIds =
          RemoteResults.findLostResultIds(
              context.router(), listRemoteSources(), blamedIds, context.query());
      listRemoteSources().stream()
          .filter(source -> lostIds.contains(source.held().resultId()))
          .forEach(source -> avoidedNodeIds.add(source.node().getId()));
      inputs.forEach(input -> input.discardOutputs(lostIds));
    }
  }

  private List<StageOutput> listSources() {
    return inputs.stream().flatMap(input -> input.listOutputs().stream()).toList();
  }

  private long sumBrokerSourceBytes() {
    return StageOutput.sumBytes(listSources())
        - StageOutput.sumBytes(List.copyOf(listRemoteSources()));
  }

  private List<RemoteResult> listRemoteSources() {
    return StageOutput.selectRemote(listSources());
  }

  /**
   * Returns null if every task has an output, and otherwise the sources known to be unreachable.
   */
  private @Nullable Set<UUID> runRound(int round) {
    try {
      List<TaskPlan> tasks = updateLayout().tasks;
      List<Integer> missing =
          IntStream.range(0, tasks.size())
              .filter(index -> outputs.get(index) == null)
              .boxed()
              .toList();
      if (runsOnBroker(missing.stream().map(tasks::get).toList(), round)) {
        missing.forEach(index -> outputs.set(index, runOnBroker(tasks.get(index).request.get())));
        return null;
      }
      return runOnNodes(tasks, missing);
    } catch (SourceLostException loss) {
      return Set.of(loss.getReport().resultId());
    }
  }

  private Layout updateLayout() {
    int currentEpoch = inputs.stream().mapToInt(Stage::getEpoch).sum();
    List<StageOutput> sources = listSources();
    if (layout != null
        && (currentEpoch != inputEpoch
            || (layout.dependsOnSources && !sources.equals(plannedSources)))) {
      epoch += currentEpoch == inputEpoch && layout.isDeterministic ? 0 : 1;
      discardAll();
    }
    if (layout == null) {
      layout = planTasks();
      inputEpoch = currentEpoch;
      plannedSources = sources;
      outputs.addAll(Collections.nCopies(layout.tasks.size(), null));
    }
    return layout;
  }

  /** Throws CLUSTER_UNAVAILABLE unless a healthy node can run {@code task}. */
  void checkAllowedNodes(TaskPlan task) {
    if (task.allowedNodeIds != null
        && task.allowedNodeIds.stream()
            .map(context.router()::findNode)
            .noneMatch(node -> node != null && node.isHealthy())) {
      throw new SqlException(
          SqlState.CLUSTER_UNAVAILABLE,
          "no healthy storage node has all segments of an index bucket");
    }
  }

  private boolean runsOnBroker(List<TaskPlan> tasks, int round) {
    if (requiresStorageNodes()) {
      return false;
    }
    if (listRemoteSources().isEmpty()) {
      return StageOutput.sumBytes(listSources()) <= context.policy().maxBrokerBytes();
    }
    LongSummaryStatistics inputBytes =
        tasks.stream().mapToLong(TaskPlan::inputBytes).summaryStatistics();
    boolean spillsOutputs =
        round >= MAX_UNSPILLED_ROUND_COUNT
            && 2 * inputBytes.getSum() < context.operators().spillSpace().getAvailableBytes();
    return round >= MAX_DIRECT_ROUND_COUNT
        && BROKER_BYTES_PER_INPUT_BYTE * (spillsOutputs ? inputBytes.getMax() : inputBytes.getSum())
            < context.query().getMemory().getUnreservedBytes();
  }

  private StageOutput runOnBroker(ExchangeProtocol.FragmentTask task) {
    List<FragmentRunner.Input> readers =
        task.inputs().stream()
            .map(input -> new FragmentRunner.Input(context.openReader(input), input.merge()))
            .toList();
    try (MemoryBudget memory =
        new MemoryBudget("fragment", Long.MAX_VALUE, context.query().getMemory())) {
      return context.writeOutput(output ->
          new FragmentRunner(task.fragment().decode(memory), context.operators().withMemory(memory))
              .runOnBuckets(readers, task.runs(), output));
    } finally {
      readers.forEach(input -> input.reader().close());
    }
  }

  private @Nullable Set<UUID> runOnNodes(List<TaskPlan> tasks, List<Integer> missing) {
    TaskScheduler.Work work =
        new TaskScheduler.Work() {
          @Override
          public TaskRequest<ReadProtocol.Reply> createRequest(int task) {
            ExchangeProtocol.FragmentTask message = tasks.get(task).request.get();
            TaskRequest<ReadProtocol.Reply> request =
                TaskMemory.callScoped(
                    () -> TaskRequest.encode(ExchangeProtocol.RUN_FRAGMENT, message));
            return new TaskRequest<>(
                request.method(),
                request.message(),
                request.ownBytes() - message.fragment().bytes().remaining());
          }

          @Override
          public List<Integer> listPreferredNodeIds(int task) {
            return tasks.get(task).preferredNodeIds;
          }

          @Override
          public boolean allowsNode(int task, RoutedNode node) {
            Set<Integer> allowedIds = tasks.get(task).allowedNodeIds;
            checkAllowedNodes(tasks.get(task));
            return allowedIds == null || allowedIds.contains(node.getId());
          }

          @Override
          public int getMaxNodeCount() {
            return TaskLayout.countConsumerNodes(
                StageOutput.sumBytes(listSources()),
                (int)
                    listRemoteSources().stream()
                        .map(source -> source.node().getId())
                        .distinct()
                        .count());
          }

          @Override
          public boolean acceptResult(int task, RoutedNode node, ReadProtocol.Body body) {
            outputs.set(task, createOutput(node, body));
            return true;
          }
        };
    // The largest tasks start first, so that none of them is the last to end.
    List<Integer> ordered =
        missing.stream()
            .sorted(Comparator.comparingLong(index -> -tasks.get(index).inputBytes))
            .toList();
    try (TaskScheduler scheduler =
        new TaskScheduler(
            context.router(),
            context.query(),
            work,
            ordered,
            listRemoteSources(),
            avoidedNodeIds)) {
      return scheduler.runTasks() ? null : scheduler.getBlamedResultIds();
    }
  }

  private StageOutput createOutput(RoutedNode node, ReadProtocol.Body body) {
    context.query().getStatistics().addCount(QueryStatistics.Counter.EXCHANGE_TASKS, 1);
    if (body instanceof ReadProtocol.Unreadable unreadable) {
      throw SqlException.of(
          SqlState.CLUSTER_UNAVAILABLE,
          "storage node %s cannot read segment %s",
          node.getName(),
          unreadable.file());
    }
    DistributedScan.addStatistics(
        body instanceof ReadProtocol.RetainedResult held
            ? held.statistics()
            : ((ReadProtocol.Scanned) body).result().statistics(),
        null,
        context.query());
    if (body instanceof ReadProtocol.RetainedResult held) {
      RemoteResult result = new RemoteResult(node, held, List.of());
      remoteOutputs.addResult(result);
      result.recordOutput(context.query().getStatistics());
      return result;
    }
    return context.writeOutput(output ->
        ((ReadProtocol.Scanned) body).result().partials().getFirst().forEach(output::addPacked));
  }

  @Override
  public List<StageOutput> listOutputs() {
    return outputs.stream().filter(Objects::nonNull).toList();
  }

  @Override
  public void discardOutputs(Set<UUID> resultIds) {
    for (int index = 0; index < outputs.size(); index++) {
      if (outputs.get(index) instanceof RemoteResult result
          && resultIds.contains(result.held().resultId())) {
        remoteOutputs.discardResults(List.of(result));
        avoidedNodeIds.add(result.node().getId());
        outputs.set(index, null);
        context.query().getStatistics().addCount(QueryStatistics.Counter.RETRIES, 1);
        epoch += requireNonNull(layout).isDeterministic ? 0 : 1;
      }
    }
  }

  @Override
  public int getEpoch() {
    return epoch;
  }

  @Override
  public boolean mayChangeEpoch() {
    return layout == null
        || !layout.isDeterministic
        || inputs.stream().anyMatch(Stage::mayChangeEpoch);
  }

  @Override
  public boolean mayRestart() {
    return layout == null
        || layout.dependsOnSources
        || inputs.stream().anyMatch(Stage::mayChangeEpoch);
  }

  private void discardAll() {
    remoteOutputs.discardResults(remoteOutputs.listResults());
    for (StageOutput output : outputs) {
      if (output instanceof StageOutput.OnBroker(TaskOutput rows)) {
        rows.close();
      }
    }
    outputs.clear();
    layout = null;
  }

  /** Closes this stage, but not its inputs. */
  void closeOutputs() {
    discardAll();
    remoteOutputs.close();
  }

  @Override
  public void close() {
    closeOutputs();
    inputs.forEach(Stage::close);
  }
}
