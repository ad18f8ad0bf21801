package dev.skipline.broker.stage;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.broker.dispatch.RemoteResult;
import dev.skipline.broker.dispatch.StageOutput;
import dev.skipline.broker.read.ScanStream;
import dev.skipline.broker.routing.ReadCluster;
import dev.skipline.broker.scan.DistributedScan;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.aggregate.PartialMerger;
import dev.skipline.engine.exchange.Fragment;
import dev.skipline.engine.exchange.Partitioning;
import dev.skipline.engine.operator.OperatorContext;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.spill.SpillSpace;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics.Counter;
import dev.skipline.planner.fragment.ExchangePolicy;
import dev.skipline.storage.part.Part;
import dev.skipline.worker.read.ReadProtocol;
import dev.skipline.worker.read.StealProtocol;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Assigns a whole scan to one of three real read services, from which the others then steal. */
@Timeout(300)
class WorkStealingTest {
  private static final int PART_COUNT = 6;
  private static final int CHUNKS_PER_PART = 4;
  private static final int VALUE_COUNT = 1 << 15;
  private static final int ROWS_PER_PART = CHUNKS_PER_PART * ReadCluster.ROWS_PER_CHUNK;

  private ReadCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster =
        new ReadCluster(
            directory,
            3,
            Set.of(),
            List.of(ReadCluster.VALUE),
            PART_COUNT,
            1,
            _ -> ReadCluster.generateCycle(ROWS_PER_PART, VALUE_COUNT),
            ReadProtocol.HELD_RESULT_TIMEOUT);
    cluster.router.setFeatureLevel(StealProtocol.FEATURE_LEVEL);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  /** Reads each part {@code passCount} times, with a result group for every two parts. */
  private List<ScanTask> createTasks(int passCount, boolean hasResultGroups) {
    List<ScanTask> tasks = new ArrayList<>();
    int[] chunks = IntStream.range(0, CHUNKS_PER_PART).toArray();
    for (Part part : cluster.parts) {
      int group = hasResultGroups ? cluster.parts.indexOf(part) / 2 : 0;
      for (int pass = 0; pass < passCount; pass++) {
        tasks.add(new ScanTask(1, part, 0, chunks, Filter.ALL, ROWS_PER_PART, group));
      }
    }
    return tasks;
  }

  private <S> S startOnFirstNode(Supplier<S> scanStarter) {
    setOtherNodesDown(true);
    S scan = scanStarter.get();
    setOtherNodesDown(false);
    return scan;
  }

  private void setOtherNodesDown(boolean isDown) {
    List.of(1, 2).forEach(id -> requireNonNull(cluster.router.findNode(id)).setDown(isDown));
  }

  /** Doubles the work until a scan lasts long enough for a steal. */
  @Test
  void groupsOfEachResultGroupAreExactAndNoRowIsReadTwice() {
    long stealCount = 0;
    for (int passCount = 4; stealCount == 0; passCount *= 2) {
      QueryContext context = ReadCluster.createContext();
      List<ScanTask> tasks = createTasks(passCount, true);
      List<PartialMerger> mergers =
          IntStream.range(0, PART_COUNT / 2)
              .mapToObj(_ -> new PartialMerger(ReadCluster.countByValue(), context.getMemory()))
              .toList();
      try (ScanStream stream =
          startOnFirstNode(
              () -> cluster.storage.startScan(tasks, ReadCluster.countByValue(), context))) {
        for (var partial = stream.readPartial(); partial != null; partial = stream.readPartial()) {
          mergers.get(partial.resultGroup()).addPartial(partial.batch());
        }
      }
      for (PartialMerger merger : mergers) {
        assertThat(ReadCluster.streamColumn(merger.buildFinalBatches(() -> {}), 1).toArray())
            .hasSize(VALUE_COUNT)
            .containsOnly(2L * passCount * ROWS_PER_PART / VALUE_COUNT);
        merger.close();
      }
      assertThat(context.getStatistics().getCount(Counter.ROWS_READ))
          .isEqualTo(ScanTask.sumRows(tasks));
      stealCount = context.getStatistics().getCount(Counter.STEALS);
    }
  }

  @Test
  void exchangeGetsEachRowOnceEvenIfTheVictimsOutputIsLost() {
    ColumnReference value = ReadCluster.VALUE.toReference();
    Plan input = Fragment.createInput(0, List.of(value));
    Fragment fragment =
        Fragment.of(input, new Partitioning.Hash(List.of(value), Partitioning.NullKeys.GROUP));
    ScanOutput rows = new ScanOutput.Rows(List.of(value), List.of(), ScanOutput.NO_LIMIT);
    long stealCount = 0;
    for (int passCount = 1; stealCount == 0; passCount *= 2) {
      QueryContext query = ReadCluster.createContext();
      StageContext context =
          StageContext.create(
              cluster.router,
              query,
              ExchangePolicy.DEFAULT,
              new OperatorContext(
                  query.getMemory(), query.getCancellation(), SpillSpace.NONE, Map.of()));
      List<ScanTask> tasks = createTasks(passCount, false);
      Supplier<DistributedScan> starter = () -> ScanStage.startScan(context, tasks, rows, fragment);
      Stage stage = ScanStage.ofRows(context, () -> startOnFirstNode(starter));
      Stage consumer =
          new ComputeStage(
              context, Fragment.of(input, new Partitioning.Single()), List.of(stage), List.of());
      long[] counts = new long[VALUE_COUNT];
      try (BatchCursor cursor = new GatherCursor(context, consumer, List.of(DataType.BIGINT))) {
        stage.completeOutputs();
        stealCount = query.getStatistics().getCount(Counter.STEALS);
        if (stealCount > 0) {
          assertThat(StageOutput.selectRemote(stage.listOutputs()))
              .map(RemoteResult::node)
              .contains(cluster.router.findNode(0));
          cluster.disconnectNode(0);
        }
        for (Batch batch = cursor.readBatch(); batch != null; batch = cursor.readBatch()) {
          ReadCluster.streamColumn(List.of(batch), 0).forEach(each -> counts[(int) each]++);
        }
      }
      assertThat(counts).containsOnly(ScanTask.sumRows(tasks) / VALUE_COUNT);
    }
  }
}
