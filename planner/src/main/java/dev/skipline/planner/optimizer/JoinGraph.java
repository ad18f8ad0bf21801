package dev.skipline.planner.optimizer;

import static dev.skipline.engine.plan.PlanExpressions.collectColumnIds;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.task.Cancellation;
import dev.skipline.engine.plan.JoinKind;
import dev.skipline.engine.plan.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cheapest tree of inner joins over at most 64 inputs. Columns that equalities connect
 * form a class, so any two inputs with members of one class can be joined on it.
 */
final class JoinGraph {
  /** A set of inputs is a bit mask. */
  static final int MAX_INPUTS = Long.SIZE;

  /** Joins without a key come last, whatever the estimates say. */
  private static final Comparator<Tree> CHEAPEST_FIRST =
      Comparator.comparingInt(Tree::keylessJoinCount).thenComparingDouble(Tree::cost);

  private final List<Plan> inputs;
  private final ExpressionFactory factory;
  private final List<BitSet> inputColumnIds = new ArrayList<>();
  private final List<List<ColumnReference>> classes = new ArrayList<>();
  private final List<Condition> conditions = new ArrayList<>();
  private final List<Tree> leaves = new ArrayList<>();

  /**
   * A condition other than an equality of two columns.
   *
   * @param keyMask the inputs of its first operand if it is an equality, and otherwise 0
   */
  private record Condition(
      Expression predicate, long inputMask, long keyMask, double selectivity) {}

  /**
   * The join of the inputs in {@code inputMask}, or one input if it has no children.
   *
   * @param buildRows what it costs to build on it, in rows
   * @param isKnown whether its rows have been read
   * @param distinctCounts by class; 0 if the tree has no member of it
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Tree(
      long inputMask,
      double rowCount,
      double buildRows,
      boolean isKnown,
      double[] distinctCounts,
      int keylessJoinCount,
      double cost,
      List<Tree> children) {}

  JoinGraph(
      List<Plan> inputs,
      List<Expression> predicates,
      RowEstimates estimates,
      ExpressionFactory factory) {
    this.inputs = inputs;
    this.factory = factory;
    inputs.forEach(input -> inputColumnIds.add(collectColumnIds(input.outputs())));
    Estimate product =
        new Estimate(
            Double.MAX_VALUE,
            id -> {
              Estimate input =
                  estimates.estimatePlan(
                      inputs.get(Iterables.indexOf(inputColumnIds, ids -> ids.get(id))));
              return input.columns().apply(id).limitDistinctCount(input.rowCount());
            });
    for (Expression predicate : predicates) {
      Cancellation.checkCurrent();
      List<Expression> operands =
          predicate instanceof Call call && call.function().equals("=")
              ? call.arguments()
              : List.of();
      if (!operands.isEmpty()
          && operands.getFirst() instanceof ColumnReference first
          && operands.getLast() instanceof ColumnReference second
          && canShareClass(first, second)) {
        mergeClasses(first, second);
      } else {
        // With two inputs, no order depends on the selectivity.
        double selectivity =
            inputs.size() == 2
                ? 1
                : Selectivity.applyConjuncts(product, List.of(predicate)).rowCount()
                    / product.rowCount();
        conditions.add(
            new Condition(
                predicate,
                findInputs(predicate),
                operands.isEmpty() ? 0 : findInputs(operands.getFirst()),
                selectivity));
      }
    }
    for (Plan input : inputs) {
      long mask = 1L << leaves.size();
      Estimate estimate = estimates.estimatePlan(input);
      double[] counts = new double[classes.size()];
      Arrays.setAll(
          counts,
          index -> {
            ColumnReference member = findMember(classes.get(index), mask);
            return member == null ? 0 : estimate.describeValues(member).distinctCount();
          });
      leaves.add(
          new Tree(
              mask,
              estimate.rowCount(),
              estimates.estimateBuildRows(input),
              input instanceof Plan.Rows,
              counts,
              0,
              0,
              List.of()));
    }
  }

  /** Equality is transitive within one type, and among the integer types. */
  private boolean canShareClass(ColumnReference first, ColumnReference second) {
    return findInputs(first) != findInputs(second)
        && (first.type().equals(second.type())
            || (first.type().kind().isInteger() && second.type().kind().isInteger()));
  }

  private void mergeClasses(ColumnReference first, ColumnReference second) {
    Set<ColumnReference> merged = new LinkedHashSet<>(List.of(first, second));
    classes.removeIf(members -> {
      boolean overlaps = members.contains(first) || members.contains(second);
      if (overlaps) {
        merged.addAll(members);
      }
      return overlaps;
    });
    classes.add(List.copyOf(merged));
  }

  private long findInputs(Expression expression) {
    BitSet columnIds = collectColumnIds(List.of(expression));
    long mask = 0;
    for (int index = 0; index < inputs.size(); index++) {
      mask |= columnIds.intersects(inputColumnIds.get(index)) ? 1L << index : 0;
    }
    return mask;
  }

  private @Nullable ColumnReference findMember(List<ColumnReference> members, long inputMask) {
    return members.stream()
        .filter(member -> (findInputs(member) & inputMask) != 0)
        .findFirst()
        .orElse(null);
  }

  Plan findBestPlan() {
    List<Tree> trees = new ArrayList<>(leaves);
    while (trees.size() > OptimizerPolicy.MAX_EXHAUSTIVE_INPUTS) {
      mergeBestPair(trees);
    }
    Tree[] best = new Tree[1 << trees.size()];
    for (int subset = 1; subset < best.length; subset++) {
      Cancellation.checkCurrent();
      if (Integer.bitCount(subset) == 1) {
        best[subset] = trees.get(Integer.numberOfTrailingZeros(subset));
      }
      for (int part = (subset - 1) & subset; part > (subset ^ part); part = (part - 1) & subset) {
        Tree joined = joinTrees(best[subset ^ part], best[part]);
        if (best[subset] == null || CHEAPEST_FIRST.compare(joined, best[subset]) < 0) {
          best[subset] = joined;
        }
      }
    }
    return buildPlan(best[best.length - 1], new ArrayList<>(conditions));
  }

  /** Replaces the two trees whose join has the fewest rows by that join. */
  private void mergeBestPair(List<Tree> trees) {
    Cancellation.checkCurrent();
    List<Tree> joins = new ArrayList<>();
    for (int first = 0; first < trees.size(); first++) {
      for (int second = first + 1; second < trees.size(); second++) {
        joins.add(joinTrees(trees.get(first), trees.get(second)));
      }
    }
    Tree merged =
        Collections.min(
            joins,
            Comparator.comparingInt(Tree::keylessJoinCount).thenComparingDouble(Tree::rowCount));
    trees.removeIf(tree -> (tree.inputMask & merged.inputMask) != 0);
    trees.add(merged);
  }

  private Tree joinTrees(Tree first, Tree second) {
    Tree probe = first.buildRows >= second.buildRows ? first : second;
    Tree build = first.buildRows >= second.buildRows ? second : first;
    long mask = probe.inputMask | build.inputMask;
    double[] probeCounts = new double[classes.size()];
    double[] buildCounts = new double[classes.size()];
    double[] counts = new double[classes.size()];
    boolean hasKey = false;
    for (int index = 0; index < counts.length; index++) {
      double probeCount = Math.min(probe.distinctCounts[index], probe.rowCount);
      double buildCount = Math.min(build.distinctCounts[index], build.rowCount);
      boolean isKey = probeCount > 0 && buildCount > 0;
      hasKey |= isKey;
      probeCounts[index] = isKey ? probeCount : 1;
      buildCounts[index] = isKey ? buildCount : 1;
      counts[index] = isKey ? Math.min(probeCount, buildCount) : Math.max(probeCount, buildCount);
    }
    double rowCount =
        RowEstimates.countPairs(probe.rowCount, build.rowCount, probeCounts, buildCounts);
    for (Condition condition : conditions) {
      long probePart = condition.inputMask & probe.inputMask;
      long buildPart = condition.inputMask & build.inputMask;
      if (probePart != 0 && buildPart != 0 && (probePart | buildPart) == condition.inputMask) {
        rowCount = Math.max(1, rowCount * condition.selectivity);
        hasKey |= condition.keyMask == probePart || condition.keyMask == buildPart;
      }
    }
    double probeCost =
        !hasKey
            ? build.rowCount
            : Math.min(build.rowCount, build.buildRows) > OptimizerPolicy.MAX_STAGE_ROWS
                ? OptimizerPolicy.SHUFFLED_ROW_COST
                : 1;
    return new Tree(
        mask,
        rowCount,
        rowCount * Math.max(1, probe.buildRows / probe.rowCount),
        false,
        counts,
        probe.keylessJoinCount + build.keylessJoinCount + (hasKey ? 0 : 1),
        probe.cost
            + build.cost
            + probe.rowCount * probeCost
            + build.buildRows
                * (build.isKnown
                    ? OptimizerPolicy.KNOWN_BUILD_ROW_COST
                    : OptimizerPolicy.BUILD_ROW_COST)
            + rowCount,
        List.of(probe, build));
  }

  /** Removes from {@code pending} the conditions that the plan applies. */
  private Plan buildPlan(Tree tree, List<Condition> pending) {
    List<Expression> predicates = new ArrayList<>();
    if (tree.children.isEmpty()) {
      for (List<ColumnReference> members : classes) {
        List<ColumnReference> own =
            members.stream().filter(member -> findInputs(member) == tree.inputMask).toList();
        own.stream()
            .skip(1)
            .forEach(member -> predicates.add(factory.createCall("=", own.getFirst(), member)));
      }
      Plan input = inputs.get(Long.numberOfTrailingZeros(tree.inputMask));
      return predicates.isEmpty() ? input : PredicatePushdown.pushPredicates(input, predicates);
    }
    Tree probe = tree.children.getFirst();
    Tree build = tree.children.getLast();
    Plan left = buildPlan(probe, pending);
    Plan right = buildPlan(build, pending);
    for (int index = 0; index < classes.size(); index++) {
      if (hasMember(probe, index) && hasMember(build, index)) {
        predicates.add(
            factory.createCall("=", selectMember(probe, index), selectMember(build, index)));
      }
    }
    pending.removeIf(condition ->
        (condition.inputMask & ~tree.inputMask) == 0 && predicates.add(condition.predicate));
    return new Plan.Join(JoinKind.INNER, left, right, predicates);
  }

  private boolean hasMember(Tree tree, int classIndex) {
    return findMember(classes.get(classIndex), tree.inputMask) != null;
  }

  /** Prefers a column of the streamed input, whose scan a filter on it can prune. */
  private Expression selectMember(Tree tree, int classIndex) {
    for (Tree child : tree.children) {
      if (hasMember(child, classIndex)) {
        return selectMember(child, classIndex);
      }
    }
    return requireNonNull(findMember(classes.get(classIndex), tree.inputMask));
  }
}
