package dev.skipline.planner.fragment;

import com.google.common.collect.Comparators;
import com.google.common.math.LongMath;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.join.KeySet;
import dev.skipline.core.type.DataType;
import dev.skipline.engine.aggregate.AggregateStates;
import dev.skipline.engine.aggregate.WindowSlicing;
import dev.skipline.engine.exchange.Fragment;
import dev.skipline.engine.exchange.Partitioning;
import dev.skipline.engine.exchange.RowFilter;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.RowLayout;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.plan.WindowCall;
import dev.skipline.engine.sort.WindowSort;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Cuts an optimized plan into fragments. An operator moves to the storage nodes if its input is
 * estimated to be large, and gets an exchange below it unless that input is partitioned suitably
 * already. A plan without a large input is returned as it is.
 */
public final class Fragmenter {
  /** Up to this limit each task sends its first rows, and beyond it a sort partitions by range. */
  public static final long MAX_TOP_ROWS = 1 << 16;

  private static final int MAX_FILTERED_GROUP_ROWS = 1 << 12;

  private static final int ESTIMATED_TEXT_BYTES = 24;

  private final Function<DataType, ColumnReference> columnAllocator;
  private final ToDoubleFunction<Plan> rowEstimator;
  private final BiPredicate<Plan.RemoteScan, Expression> indexFinder;
  private final ExchangePolicy policy;
  private final List<FragmentedPlan.Gather> gathers = new ArrayList<>();

  private Fragmenter(
      Function<DataType, ColumnReference> columnAllocator,
      ToDoubleFunction<Plan> rowEstimator,
      BiPredicate<Plan.RemoteScan, Expression> indexFinder,
      ExchangePolicy policy) {
    this.indexFinder = indexFinder;
    this.columnAllocator = columnAllocator;
    this.rowEstimator = rowEstimator;
    this.policy = policy;
  }

  /**
   * Cuts {@code plan} into fragments.
   *
   * @param isStored whether a load takes the rows, in any order and from the nodes that have them
   * @param rowEstimator gives the rows that a {@link Plan.RemoteScan} returns
   * @param indexFinder tells whether an index on a table column covers a scan
   */
  public static FragmentedPlan fragmentPlan(
      Plan plan,
      boolean isStored,
      Function<DataType, ColumnReference> columnAllocator,
      ToDoubleFunction<Plan> rowEstimator,
      BiPredicate<Plan.RemoteScan, Expression> indexFinder,
      ExchangePolicy policy) {
    Fragmenter fragmenter = new Fragmenter(columnAllocator, rowEstimator, indexFinder, policy);
    PlanPlacement root = fragmenter.placeOperator(plan, !isStored);
    Plan brokerPlan =
        fragmenter.gatherRows(isStored && root.isLarge() ? root.markProfitable() : root);
    return new FragmentedPlan(
        fragmenter.gathers.isEmpty() ? plan : brokerPlan, List.copyOf(fragmenter.gathers));
  }

  /** {@code needsOrder} tells whether the consumer depends on the order of a sort below. */
  private PlanPlacement placeOperator(Plan plan, boolean needsOrder) {
    if (PlanProperties.requiresBroker(plan)) {
      return placeOnBroker(plan);
    }
    return switch (plan) {
      case Plan.RemoteScan scan -> placeScan(scan);
      case Plan.Selection(Plan.Window window, var conjuncts)
          when !PlanProperties.requiresBroker(window) -> {
        PlanPlacement input = placeWindow(window, window.findRowLimit(conjuncts));
        yield input.addOperator(withInput(plan), input.keyLists());
      }
      case Plan.Selection _, Plan.Unnest _ -> {
        PlanPlacement input = placeOperator(plan.getInputs().getFirst(), needsOrder);
        yield input.addOperator(withInput(plan), input.keyLists());
      }
      case Plan.Project project
          when project.input() instanceof Plan.RemoteScan scan
              && scan.output().isAggregated()
              && FragmentConstants.hasLargeArrays(project.expressions()) ->
          placeOnBroker(plan);
      case Plan.Project project -> {
        PlanPlacement input = placeOperator(project.input(), needsOrder);
        yield input.addOperator(
            withInput(plan), input.renameKeys(project.expressions(), project.outputs()));
      }
      case Plan.Aggregate aggregate -> placeAggregate(aggregate);
      case Plan.Window window -> placeWindow(window, ScanOutput.NO_LIMIT);
      case Plan.Sort sort -> placeSort(sort, placeOperator(sort.input(), false), needsOrder);
      case Plan.DistinctOn distinct -> placeDistinctOn(distinct, needsOrder);
      case Plan.Limit limit -> placeLimit(limit);
      case Plan.HashJoin join -> placeJoin(join, needsOrder);
      case Plan.Union union -> placeUnion(union, needsOrder);
      default -> placeOnBroker(plan);
    };
  }

  private static UnaryOperator<Plan> withInput(Plan operator) {
    return input -> operator.withInputs(List.of(input));
  }

  private PlanPlacement placeOnBroker(Plan plan) {
    return PlanPlacement.onBroker(plan.mapInputs(input -> gatherRows(placeOperator(input, true))));
  }

  private PlanPlacement placeOnBroker(Plan operator, PlanPlacement input) {
    return PlanPlacement.onBroker(withInput(operator).apply(gatherRows(input)));
  }

  /** Returns a broker plan for the rows of {@code placement}. */
  private Plan gatherRows(PlanPlacement placement) {
    return placement.isProfitable()
        ? gatherRows(placement, UnaryOperator.identity())
        : placement.brokerPlan();
  }

  /** Returns a leaf for the rows that {@code taskOperator} makes of each task's. */
  private Plan gatherRows(PlanPlacement placement, UnaryOperator<Plan> taskOperator) {
    Plan brokerPlan = taskOperator.apply(placement.brokerPlan());
    gathers.add(
        new FragmentedPlan.Gather(
            placement.createStage(taskOperator, _ -> new Partitioning.Single()),
            brokerPlan.outputs(),
            placement.size() == PlanPlacement.Size.LARGE_ROWS ? null : brokerPlan));
    return Fragment.createInput(gathers.size() - 1, brokerPlan.outputs());
  }

  private PlanPlacement placeScan(Plan.RemoteScan scan) {
    if (scan.output() instanceof ScanOutput.Rows(var columns, var order, long limit)
        && limit > MAX_TOP_ROWS
        && !order.isEmpty()
        && isLarge(scan)) {
      // Each node would hold up to so many rows, and the broker those of all nodes.
      var rows = new ScanOutput.Rows(columns, List.of(), ScanOutput.NO_LIMIT);
      List<SortKey> orderById =
          order.stream()
              .map(key ->
                  new SortKey(
                      scan.outputs().get(key.column()).column(),
                      key.descending(),
                      key.nullsFirst()))
              .toList();
      return placeOperator(
          new Plan.Sort(
              new Plan.RemoteScan(
                  scan.table(), scan.predicate(), rows, scan.groupSelection(), scan.outputs()),
              orderById,
              limit),
          true);
    }
    if (scan.output() instanceof ScanOutput.Rows rows && rows.limit() == ScanOutput.NO_LIMIT) {
      PlanPlacement.Size size =
          isLarge(scan) ? PlanPlacement.Size.LARGE_ROWS : PlanPlacement.Size.SMALL;
      return new PlanPlacement(scan, List.of(Branch.ofScan(scan)), List.of(), size, false, false);
    }
    if (scan.output() instanceof ScanOutput.Groups groups
        && !groups.keys().isEmpty()
        && scan.groupSelection().limit() > MAX_TOP_ROWS
        && isLarge(scan)) {
      List<Expression> keys = List.copyOf(scan.outputs().subList(0, groups.keys().size()));
      return new PlanPlacement(
          scan,
          List.of(Branch.ofStage(new StagePlan.Groups(scan), scan.outputs(), keys)),
          List.of(keys),
          PlanPlacement.Size.LARGE_GROUPS,
          false,
          // The broker can cache what HAVING leaves, but it cannot hold all groups.
          scan.groupSelection().conjuncts().isEmpty());
    }
    return PlanPlacement.onBroker(scan);
  }

  private boolean isLarge(Plan.RemoteScan scan) {
    long rowBytes = Long.BYTES;
    for (ColumnReference column : scan.outputs()) {
      rowBytes +=
          switch (column.type().getRepresentation()) {
            case LONG, DOUBLE -> Long.BYTES;
            case TEXT, OBJECT -> ESTIMATED_TEXT_BYTES;
          };
    }
    return rowEstimator.applyAsDouble(scan) * rowBytes >= policy.minScanBytes();
  }

  /** Returns the rows of {@code input} with those of equal {@code keys} in one bucket. */
  private PlanPlacement groupRows(
      PlanPlacement input, List<? extends Expression> keys, @Nullable RowFilter filter) {
    if (input.findKeysWithin(keys) != null) {
      return input.markProfitable();
    }

    boolean followsIndex = keys.size() == 1 && hasIndexOn(input, keys.getFirst());
    return input.exchangeRows(
        new Partitioning.Hash(
            List.copyOf(keys), Partitioning.NullKeys.GROUP, filter, followsIndex));
  }

  /** Whether {@code input} is a scan that an index on its column {@code key} can answer. */
  private boolean hasIndexOn(PlanPlacement input, Expression key) {
    return input.brokerPlan() instanceof Plan.RemoteScan scan
        && scan.output() instanceof ScanOutput.Rows rows
        && scan.outputs().contains(key)
        && KeySet.supportsType(key.type())
        && indexFinder.test(scan, rows.columns().get(scan.outputs().indexOf(key)));
  }

  /** Returns null unless the first {@code limit} rows of each group are few and cheap to find. */
  private static @Nullable RowFilter createFirstRowsFilter(
      Expression orderKey, SortKey order, long limit) {
    return limit <= MAX_FILTERED_GROUP_ROWS && Vectors.hasSortKeys(orderKey.type())
        ? new RowFilter.FirstRows(orderKey, order, (int) limit)
        : null;
  }

  private PlanPlacement placeAggregate(Plan.Aggregate aggregate) {
    ScanOutput.Groups groups = aggregate.groups();
    PlanPlacement input = placeOperator(aggregate.input(), PlanProperties.dependsOnOrder(groups));
    if (!input.isLarge() || input.isOrdered()) {
      return placeOnBroker(aggregate, input);
    }
    boolean isGrouped = input.findKeysWithin(groups.keys()) != null;
    // Finishing the groups in place would keep the tasks from dividing a large bucket.
    if (isGrouped && input.branches().getFirst().listDivisibleInputs().isEmpty()) {
      return input
          .addOperator(
              withInput(aggregate), input.renameKeys(groups.keys(), aggregate.getKeyOutputs()))
          .markProfitable();
    }
    List<ColumnReference> states =
        AggregateStates.getPartialTypes(groups).stream().map(columnAllocator).toList();
    UnaryOperator<Plan> partial = rows -> new Plan.PartialAggregate(rows, groups, states);
    UnaryOperator<Plan> merge = rows -> new Plan.FinalAggregate(rows, groups, aggregate.outputs());
    if (groups.keys().isEmpty()) {
      return PlanPlacement.onBroker(merge.apply(gatherRows(input, partial)));
    }
    Partitioning.Hash byKeys =
        new Partitioning.Hash(
            List.copyOf(states.subList(0, groups.keys().size())), Partitioning.NullKeys.GROUP);
    StagePlan stage =
        isGrouped
            ? input
                .addOperator(partial, List.of())
                .createStage(UnaryOperator.identity(), _ -> byKeys)
            : input.createStage(partial, _ -> byKeys);
    return new PlanPlacement(
        withInput(aggregate).apply(input.brokerPlan()),
        List.of(Branch.ofStage(stage, states, byKeys.keys()).mapPlan(merge)),
        List.of(List.copyOf(aggregate.getKeyOutputs())),
        input.size(),
        false,
        true);
  }

  /** Only the first {@code rowLimit} rows of each partition are needed. */
  private PlanPlacement placeWindow(Plan.Window window, long rowLimit) {
    WindowCall call = window.call();
    WindowSort sort = WindowSort.of(window);
    if (call.partitionKeys().isEmpty()
        && WindowSlicing.supportsSort(sort)
        && sort.windows().stream().noneMatch(PlanProperties::requiresBroker)) {
      return placeUnpartitionedWindows(sort, rowLimit);
    }
    PlanPlacement input = placeOperator(window.input(), call.orderKeys().isEmpty());
    if (!input.isLarge() || input.isOrdered() || call.partitionKeys().isEmpty()) {
      return placeOnBroker(window, input);
    }
    PlanPlacement grouped =
        groupRows(
            input,
            call.partitionKeys(),
            call.order().isEmpty()
                ? null
                : createFirstRowsFilter(
                    call.orderKeys().get(call.order().getFirst().column()),
                    call.order().getFirst(),
                    rowLimit));
    return grouped.addOperator(withInput(window), grouped.keyLists());
  }

  /** One task gets all rows, unless they prove to be many; see {@link DivisibleWindows}. */
  private PlanPlacement placeUnpartitionedWindows(WindowSort sort, long rowLimit) {
    PlanPlacement input = placeOperator(sort.getInput(), sort.order().isEmpty());
    boolean isDistributed =
        input.isLarge() && !input.isOrdered() && rowLimit == ScanOutput.NO_LIMIT;
    PlanPlacement placement =
        isDistributed ? input.exchangeToOneBucket() : PlanPlacement.onBroker(gatherRows(input));
    for (Plan.Window window : sort.windows()) {
      placement = placement.addOperator(withInput(window), List.of());
    }
    return placement;
  }

  private PlanPlacement placeSort(Plan.Sort sort, PlanPlacement input, boolean needsOrder) {
    if (!input.isLarge()) {
      return placeOnBroker(sort, input);
    }
    if (sort.limit() == ScanOutput.NO_LIMIT && !needsOrder) {
      return input;
    }
    if (sort.limit() <= MAX_TOP_ROWS) {
      return PlanPlacement.onBroker(withInput(sort).apply(gatherRows(input, withInput(sort))));
    }

    PlanPlacement sorted =
        input.exchangeRanges(sort.order()).addOperator(withInput(sort), List.of());
    return sort.limit() == ScanOutput.NO_LIMIT
        ? sorted
        : PlanPlacement.onBroker(new Plan.Limit(gatherRows(sorted), 0, sort.limit()));
  }

  private PlanPlacement placeDistinctOn(Plan.DistinctOn distinct, boolean needsOrder) {
    Plan.Sort sort =
        distinct.input() instanceof Plan.Sort below && below.limit() == ScanOutput.NO_LIMIT
            ? below
            : null;
    PlanPlacement input =
        sort == null ? placeOperator(distinct.input(), true) : placeOperator(sort.input(), false);
    UnaryOperator<Plan> operators =
        rows -> withInput(distinct).apply(sort == null ? rows : withInput(sort).apply(rows));
    if (!input.isLarge() || input.isOrdered() || distinct.keys().isEmpty()) {
      return PlanPlacement.onBroker(operators.apply(gatherRows(input)));
    }
    PlanPlacement grouped =
        groupRows(
            input, distinct.keys(), sort == null ? null : createFirstRowFilter(distinct, sort));
    PlanPlacement firstRows = grouped.addOperator(operators, grouped.keyLists());
    return sort == null ? firstRows : placeSort(sort, firstRows, needsOrder);
  }

  private static @Nullable RowFilter createFirstRowFilter(
      Plan.DistinctOn distinct, Plan.Sort sort) {
    RowLayout layout = new RowLayout(sort.outputs());
    for (SortKey key : sort.order()) {
      ColumnReference column = sort.outputs().get(layout.getIndex(key.column()));
      if (!distinct.keys().contains(column)) {
        return createFirstRowsFilter(column, key, 1);
      }
    }
    return null;
  }

  private PlanPlacement placeLimit(Plan.Limit limit) {
    PlanPlacement input = placeOperator(limit.input(), true);
    long rowCount = LongMath.saturatedAdd(limit.offset(), limit.count());
    return input.isProfitable()
        ? PlanPlacement.onBroker(
            withInput(limit).apply(gatherRows(input, rows -> new Plan.Limit(rows, 0, rowCount))))
        : placeOnBroker(limit, input);
  }

  private PlanPlacement placeJoin(Plan.HashJoin join, boolean needsOrder) {
    boolean isBroadcast =
        PlanProperties.isLiteral(join.right()) && !join.kind().readsBuildMatches();
    PlanPlacement left = placeOperator(join.left(), isBroadcast && needsOrder);
    if (isBroadcast) {
      return left.addOperator(join::withLeft, left.keyLists());
    }
    PlanPlacement right = placeOperator(join.right(), false);
    if (join.leftKeys().isEmpty() || !(left.isLarge() || right.isLarge())) {
      return PlanPlacement.onBroker(join.withInputs(List.of(gatherRows(left), gatherRows(right))));
    }
    return joinPartitions(join, left.hideIndexBuckets(), right.hideIndexBuckets());
  }

  private PlanPlacement joinPartitions(
      Plan.HashJoin join, PlanPlacement left, PlanPlacement right) {
    List<Integer> keyIndexes = chooseKeyIndexes(join, left, right);
    PlanPlacement leftBuckets =
        partitionSide(
            left,
            keyIndexes.stream().map(join.leftKeys()::get).toList(),
            join.kind().preservesLeft());
    PlanPlacement rightBuckets =
        partitionSide(
            right,
            keyIndexes.stream().map(join.rightKeys()::get).toList(),
            join.kind().preservesRight());
    // The NULLs that an outer join adds are not in the bucket of NULL.
    List<List<Expression>> keyLists = new ArrayList<>();
    if (join.kind().returnsLeftColumns()
        && !(join.kind().preservesRight() && join.kind().returnsRightColumns())) {
      keyLists.addAll(leftBuckets.keyLists());
    }
    if (join.kind().returnsRightColumns()
        && !(join.kind().preservesLeft() && join.kind().returnsLeftColumns())) {
      keyLists.addAll(rightBuckets.keyLists());
    }
    Branch probe = leftBuckets.branches().getFirst();
    Branch build = rightBuckets.branches().getFirst();
    return new PlanPlacement(
        join.withInputs(List.of(left.brokerPlan(), right.brokerPlan())),
        List.of(
            Branch.joinBranches(
                join, join.kind().preservesLeft() ? probe : linkScans(probe, build), build)),
        keyLists,
        Comparators.max(left.size(), right.size()),
        false,
        true);
  }

  /**
   * Lets the keys of {@code build} filter {@code probe}, if both only read the exchange of a scan.
   */
  private Branch linkScans(Branch probe, Branch build) {
    StagePlan.Scan buildScan = build.findScanInput();
    if (probe.findScanInput() instanceof StagePlan.Scan(var scan, var fragment, _)
        && buildScan != null) {
      var join =
          new StagePlan.JoinBuild(
              buildScan,
              build.plan().outputs(),
              build.inputKeys().getFirst(),
              rowEstimator.applyAsDouble(scan));
      return Branch.ofStage(
          new StagePlan.Scan(scan, fragment, join),
          probe.plan().outputs(),
          probe.inputKeys().getFirst());
    }
    return probe;
  }

  /** Returns the join keys by which an input is partitioned already, or else all. */
  private static List<Integer> chooseKeyIndexes(
      Plan.HashJoin join, PlanPlacement left, PlanPlacement right) {
    List<Expression> leftKeys = left.findKeysWithin(join.leftKeys());
    if (leftKeys != null) {
      return leftKeys.stream().map(join.leftKeys()::indexOf).toList();
    }
    List<Expression> rightKeys = right.findKeysWithin(join.rightKeys());
    return rightKeys != null
        ? rightKeys.stream().map(join.rightKeys()::indexOf).toList()
        : IntStream.range(0, join.leftKeys().size()).boxed().toList();
  }

  private static PlanPlacement partitionSide(
      PlanPlacement side, List<Expression> keys, boolean isPreserved) {
    return side.keyLists().contains(keys)
        ? side
        : side.exchangeRows(
            new Partitioning.Hash(
                keys, isPreserved ? Partitioning.NullKeys.SPREAD : Partitioning.NullKeys.DROP));
  }

  private PlanPlacement placeUnion(Plan.Union union, boolean needsOrder) {
    List<PlanPlacement> inputs =
        union.branches().stream().map(branch -> placeOperator(branch, needsOrder)).toList();
    if (inputs.stream().noneMatch(PlanPlacement::isLarge)
        || inputs.stream().anyMatch(PlanPlacement::isOrdered)) {
      return PlanPlacement.onBroker(
          union.withInputs(inputs.stream().map(this::gatherRows).toList()));
    }
    List<Branch> branches = new ArrayList<>();
    for (PlanPlacement input : inputs) {
      List<Branch> inputBranches =
          input.branches().isEmpty()
              ? List.of(
                  Branch.ofStage(
                      new StagePlan.Broker(input.brokerPlan(), new Partitioning.RoundRobin()),
                      input.getOutputs(),
                      List.of()))
              : input.branches();
      inputBranches.forEach(branch ->
          branches.add(
              branch.mapPlan(rows ->
                  new Plan.Project(rows, List.copyOf(input.getOutputs()), union.outputs()))));
    }
    return new PlanPlacement(
        union.withInputs(inputs.stream().map(PlanPlacement::brokerPlan).toList()),
        branches,
        List.of(),
        Collections.max(inputs.stream().map(PlanPlacement::size).toList()),
        false,
        inputs.stream().anyMatch(PlanPlacement::isProfitable));
  }
}
