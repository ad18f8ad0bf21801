package dev.skipline.ingest.learning;

import com.google.common.primitives.Doubles;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.engine.aggregate.AggregateInput;
import dev.skipline.engine.aggregate.AggregateStates;
import dev.skipline.planner.access.Coarsening;
import dev.skipline.planner.access.QueryTemplate;
import dev.skipline.planner.access.WorkloadLog;
import dev.skipline.planner.access.WorkloadLog.TemplateUsage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * The templates of one table with their keys and aggregates numbered, and what their rows cost with
 * the rollups so far. Costs are in rows of a plain scan of the base layout.
 */
final class Demands {
  private static final int AGE_COUNT = WorkloadLog.DAY_COUNTS.size();

  /** A rollup serves rows if it leaves at most this share of their present cost. */
  private static final double MAX_COST_SHARE = 0.5;

  /** Which rows a rollup holds, and at what resolution. */
  record Extent(long bucketMicros, int ageClass) {}

  /**
   * A rollup as the demands see it.
   *
   * @param keys the numbers of the keys that it can compute
   * @param groupShare its rows per base row
   * @param stateCosts by aggregate number, the extra cost per base row; NaN if it lacks the state
   */
  record Supply(Extent extent, BitSet keys, double groupShare, double[] stateCosts) {}

  /** One template. Its rows are in cells: the whole days by age class, then the other hours. */
  static final class Demand {
    final int[] keys;
    final int[] aggregates;
    final double queryCount;
    private final long bucketMicros;
    private final double[] rows;
    private final double[] costs;

    private Demand(TemplateUsage usage, int[] keys, int[] aggregates, double baseCost) {
      this.keys = keys;
      this.aggregates = aggregates;
      queryCount = usage.queryCount();
      bucketMicros = TemplateGeneralizer.getTemplate(usage).bucketMicros();
      rows = Doubles.concat(usage.dayRows(), usage.hourRows());
      costs = new double[rows.length];
      Arrays.fill(costs, baseCost);
    }

    private boolean isInExtent(int cell, Extent extent) {
      return cell % AGE_COUNT <= extent.ageClass
          && extent.bucketMicros <= bucketMicros
          && (cell < AGE_COUNT || extent.bucketMicros <= Coarsening.HOUR_MICROS);
    }

    /**
     * Returns what a rollup with {@code extent} saves if a base row costs {@code rowCost} in it.
     */
    double computeSaving(Extent extent, double rowCost) {
      double saving = 0;
      for (int cell = 0; cell < rows.length; cell++) {
        if (rows[cell] > 0 && rowCost <= MAX_COST_SHARE * costs[cell] && isInExtent(cell, extent)) {
          saving += rows[cell] * (costs[cell] - rowCost);
        }
      }
      return saving;
    }

    /** Returns the cost of a base row in {@code supply}; NaN if that lacks a key or aggregate. */
    double computeRowCost(Supply supply) {
      for (int key : keys) {
        if (!supply.keys.get(key)) {
          return Double.NaN;
        }
      }
      double cost = WorkloadLog.ROLLUP_ROW_COST * supply.groupShare;
      for (int aggregate : aggregates) {
        cost += supply.stateCosts[aggregate];
      }
      return cost;
    }
  }

  final List<Demand> demands = new ArrayList<>();
  final List<Expression> keys = new ArrayList<>();

  /** Calls with the same state, such as a sum and an average, have one entry. */
  final List<AggregateCall> aggregates = new ArrayList<>();

  Demands(List<TemplateUsage> usages) {
    Map<Expression, Integer> keyNumbers = new HashMap<>();
    Map<AggregateCall, Integer> aggregateNumbers = new HashMap<>();
    for (TemplateUsage usage : usages) {
      QueryTemplate template = TemplateGeneralizer.getTemplate(usage);
      demands.add(
          new Demand(
              usage,
              template.keys().stream()
                  .mapToInt(key -> keyNumbers.computeIfAbsent(key, this::addKey))
                  .toArray(),
              template.aggregates().stream()
                  .mapToInt(call -> aggregateNumbers.computeIfAbsent(call, this::addAggregate))
                  .distinct()
                  .toArray(),
              1
                  + RollupCosts.COLLECTED_ROW_COST
                      * template.aggregates().stream()
                          .filter(call ->
                              RollupCosts.collectsValues(call) || RollupCosts.isSketch(call))
                          .count()));
    }
  }

  private int addKey(Expression key) {
    keys.add(key);
    return keys.size() - 1;
  }

  private int addAggregate(AggregateCall call) {
    for (int number = 0; number < aggregates.size(); number++) {
      AggregateCall other = aggregates.get(number);
      if (AggregateInput.of(call).equals(AggregateInput.of(other))
          && AggregateStates.findStateColumns(call, List.of(other)) != null
          && AggregateStates.findStateColumns(other, List.of(call)) != null) {
        return number;
      }
    }
    aggregates.add(call);
    return aggregates.size() - 1;
  }

  /** Returns for each of {@code count} keys or aggregates the share of the rows that need it. */
  double[] computePopularity(int count, Function<Demand, int[]> getNumbers) {
    double[] shares = new double[count];
    double rowCount = demands.stream().flatMapToDouble(demand -> Arrays.stream(demand.rows)).sum();
    for (Demand demand : demands) {
      double share = Arrays.stream(demand.rows).sum() / rowCount;
      Arrays.stream(getNumbers.apply(demand)).forEach(number -> shares[number] += share);
    }
    return shares;
  }

  /** Lowers the costs of the rows that {@code supply} serves. */
  void addSupply(Supply supply) {
    for (Demand demand : demands) {
      double rowCost = demand.computeRowCost(supply);
      for (int cell = 0; cell < demand.costs.length; cell++) {
        if (rowCost < demand.costs[cell] && demand.isInExtent(cell, supply.extent)) {
          demand.costs[cell] = rowCost;
        }
      }
    }
  }

  /**
   * Returns for each of {@code supplies} the cost of losing it alone. Call it before {@link
   * #addSupply}.
   */
  double[] computeMarginalSavings(List<Supply> supplies) {
    double[] savings = new double[supplies.size()];
    double[] rowCosts = new double[supplies.size()];
    for (Demand demand : demands) {
      Arrays.setAll(rowCosts, index -> demand.computeRowCost(supplies.get(index)));
      for (int cell = 0; cell < demand.rows.length; cell++) {
        int best = -1;
        double bestCost = demand.costs[cell];
        double nextCost = bestCost;
        for (int index = 0; demand.rows[cell] > 0 && index < rowCosts.length; index++) {
          if (rowCosts[index] < nextCost && demand.isInExtent(cell, supplies.get(index).extent)) {
            nextCost = Math.max(bestCost, rowCosts[index]);
            best = rowCosts[index] < bestCost ? index : best;
            bestCost = Math.min(bestCost, rowCosts[index]);
          }
        }
        if (best >= 0) {
          // Two rollups that can replace each other must not both seem worthless.
          savings[best] +=
              demand.rows[cell] * (0.9 * nextCost + 0.1 * demand.costs[cell] - bestCost);
        }
      }
    }
    return savings;
  }

  /** Returns the bucket widths that some rows need. */
  Set<Long> listBucketWidths() {
    Set<Long> widths = new TreeSet<>();
    for (Demand demand : demands) {
      widths.add(demand.bucketMicros);
      if (Arrays.stream(demand.rows, AGE_COUNT, 2 * AGE_COUNT).sum() > 0) {
        widths.add(Math.min(demand.bucketMicros, Coarsening.HOUR_MICROS));
      }
    }
    return widths;
  }
}
