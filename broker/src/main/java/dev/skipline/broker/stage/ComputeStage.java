package dev.skipline.broker.stage;

import dev.skipline.broker.dispatch.RemoteResult;
import dev.skipline.broker.dispatch.StageOutput;
import dev.skipline.broker.dispatch.TaskScheduler;
import dev.skipline.broker.routing.Router;
import dev.skipline.engine.exchange.Fragment;
import dev.skipline.engine.exchange.FragmentRunner;
import dev.skipline.engine.exchange.GroupMerge;
import dev.skipline.engine.exchange.PageRange;
import dev.skipline.engine.exchange.Partitioning;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.fragment.PlanProperties;
import dev.skipline.worker.read.ExchangeProtocol;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Runs a {@link StagePlan.Compute}. */
final class ComputeStage extends ConsumerStage {
  private static final TaskLayout.Operators UNSPLIT_OPERATORS =
      new TaskLayout.Operators(List.of(), -1, false, 0);

  private final Fragment fragment;
  private final List<Integer> divisibleInputs;

  ComputeStage(
      StageContext context, Fragment fragment, List<Stage> inputs, List<Integer> divisibleInputs) {
    super(context, inputs);
    this.fragment = fragment;
    this.divisibleInputs = divisibleInputs;
  }

  /** Returns the number of tasks for {@code outputs} if they can be divided evenly in any way. */
  static int countEvenTasks(StageContext context, List<StageOutput> outputs) {
    return createLayout(context, List.of(outputs), UNSPLIT_OPERATORS).countEvenTasks();
  }

  private static TaskLayout createLayout(
      StageContext context,
      List<List<StageOutput>> outputsByInput,
      TaskLayout.Operators operators) {
    List<long[]> bytesByInput = new ArrayList<>();
    int sourceCount = 0;
    for (List<StageOutput> outputs : outputsByInput) {
      bytesByInput.add(StageOutput.sumBucketBytes(outputs));
      sourceCount += StageOutput.selectRemote(outputs).size();
    }
    return createLayout(context, bytesByInput, sourceCount, operators);
  }

  private static TaskLayout createLayout(
      StageContext context,
      List<long[]> bytesByInput,
      int sourceCount,
      TaskLayout.Operators operators) {
    Router router = context.router();
    int coreCount =
        router.listHealthyNodeIds().stream()
            .map(router::findNode)
            .mapToInt(node ->
                node == null ? 0 : Math.min(node.getCoreCount(), TaskScheduler.MAX_TASKS_PER_NODE))
            .sum();
    return new TaskLayout(
        bytesByInput, operators, sourceCount, Math.max(1, coreCount), context.policy());
  }

  @Override
  Layout planTasks() {
    List<TaskLayout.Task> tasks = divideBuckets();
    List<TaskPlan> plans = new ArrayList<>();
    boolean followsIndexBuckets = inputs.size() == 1 && inputs.getFirst().followsIndexBuckets();
    var encoded = ExchangeProtocol.EncodedFragment.encode(fragment);
    for (TaskLayout.Task task : tasks) {
      int index = plans.size();
      plans.add(
          new TaskPlan(
              () -> createRequest(encoded, task, index, tasks.size()),
              task.byteCount(),
              followsIndexBuckets && task.sliceCount() == 1 ? findLocalNodeIds(task) : List.of()));
    }
    List<GroupMerge> merges =
        inputs.stream().map(Stage::getMerge).filter(Objects::nonNull).toList();
    if (!merges.isEmpty()) {
      context
          .query()
          .getStatistics()
          .addCount(QueryStatistics.Counter.MERGE_PARTITIONS, tasks.size());
    }
    long sliceCount = tasks.stream().filter(task -> task.sliceCount() > 1).count();
    context.query().getStatistics().addCount(QueryStatistics.Counter.SKEW_TASKS, sliceCount);
    return new Layout(
        plans,
        PlanProperties.isDeterministic(fragment)
            && merges.stream().allMatch(merge -> PlanProperties.isDeterministic(merge.groups())),
        sliceCount > 0);
  }

  /** Returns the node that holds over half of the input of {@code task}, if there is one. */
  private List<Integer> findLocalNodeIds(TaskLayout.Task task) {
    PageRange range = task.getRange(0);
    Map<Integer, Long> bytesByNodeId = new HashMap<>();
    for (RemoteResult source : StageOutput.selectRemote(inputs.getFirst().listOutputs())) {
      long[] bucketBytes = source.held().bucketBytes();
      long byteCount =
          bucketBytes == null
              ? 0
              : Arrays.stream(bucketBytes, range.bucket(), range.endBucket()).sum();
      bytesByNodeId.merge(source.node().getId(), byteCount, Long::sum);
    }
    return bytesByNodeId.entrySet().stream()
        .filter(entry -> 2 * entry.getValue() > task.byteCount())
        .map(Map.Entry::getKey)
        .toList();
  }

  private List<TaskLayout.Task> divideBuckets() {
    GroupMerge merge = inputs.getFirst().getMerge();
    List<List<StageOutput>> outputs = inputs.stream().map(Stage::listOutputs).toList();
    long byteCount = StageOutput.sumBytes(outputs.getFirst());
    if (merge != null && merge.shares() != null) {
      List<RemoteResult> held = StageOutput.selectRemote(outputs.getFirst());
      return createLayout(
              context,
              List.of(
                  merge
                      .shares()
                      .estimateBucketBytes(StageOutput.sumBucketBytes(List.copyOf(held)))),
              held.size(),
              UNSPLIT_OPERATORS)
          .createTasks();
    }
    if (merge != null && merge.valueBucketCount() > 0) {
      return IntStream.range(0, merge.valueBucketCount())
          .mapToObj(bucket ->
              TaskLayout.Task.ofBuckets(byteCount / merge.valueBucketCount(), bucket, bucket + 1))
          .toList();
    }
    // Without keys, every run would return a row.
    return merge != null && merge.groups().keys().isEmpty()
        ? List.of(TaskLayout.Task.ofBuckets(byteCount, 0, Partitioning.BUCKET_COUNT))
        : createLayout(context, outputs, describeOperators()).createTasks();
  }

  private TaskLayout.Operators describeOperators() {
    int streamedInput = fragment.findStreamedInput();
    return new TaskLayout.Operators(
        divisibleInputs,
        streamedInput >= 0 && inputs.get(streamedInput).getMerge() == null ? streamedInput : -1,
        !fragment.inputKeys().isEmpty(),
        fragment.sumLiteralBytes());
  }

  private ExchangeProtocol.FragmentTask createRequest(
      ExchangeProtocol.EncodedFragment encoded,
      TaskLayout.Task task,
      int taskIndex,
      int taskCount) {
    List<ExchangeProtocol.TaskInput> taskInputs = new ArrayList<>();
    for (Stage input : inputs) {
      taskInputs.add(
          StageContext.createInput(
              input.listOutputs(), task.getRange(taskInputs.size()), input.getMerge(), taskIndex));
    }
    return new ExchangeProtocol.FragmentTask(
        encoded,
        taskInputs,
        new FragmentRunner.Runs(task.bucketBounds(), task.splitBits()),
        context.createLimits(taskCount));
  }
}
