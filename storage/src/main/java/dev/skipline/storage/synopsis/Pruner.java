package dev.skipline.storage.synopsis;

import dev.skipline.core.filter.Filter;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * Evaluates a filter over synopses at any level. Every method takes the synopses by column ID, and
 * asks for a column only while its predicate can still change the outcome.
 */
public final class Pruner {
  /**
   * Units that may hold matching rows and share a residual filter.
   *
   * @param residual the filter without the predicates that the synopses decide
   * @param units ascending unit indexes
   */
  public record Group(Filter residual, int[] units) {}

  /** The units, as a mask, in which a filter reduces to {@code residual}, which is never NONE. */
  private record Outcome(long units, Filter residual) {}

  /** Returns the {@code candidates} in which {@code leaf} may match. */
  public interface LeafTest {
    long findPossibleMatches(Filter.InDomain leaf, long candidates);
  }

  private Pruner() {}

  /** Returns the {@code candidates} (bit {@code i} is unit {@code first + i}) that may match. */
  public static long findPossibleMatches(
      Filter filter, IntFunction<Synopses> columns, int first, long candidates) {
    return findPossibleMatches(
        filter,
        (leaf, units) ->
            columns.apply(leaf.column().column()).findPossibleMatches(leaf.domain(), first, units),
        candidates);
  }

  /** Does the same with any test of the filter's leaves. */
  public static long findPossibleMatches(Filter filter, LeafTest test, long candidates) {
    if (candidates == 0) {
      return 0;
    }
    return switch (filter) {
      case Filter.InDomain leaf -> test.findPossibleMatches(leaf, candidates);
      case Filter.And and -> {
        long possible = candidates;
        for (Filter operand : and.operands()) {
          possible = findPossibleMatches(operand, test, possible);
        }
        yield possible;
      }
      case Filter.Or or -> {
        long possible = 0;
        for (Filter operand : or.operands()) {
          possible |= findPossibleMatches(operand, test, candidates & ~possible);
        }
        yield possible;
      }
      case Filter.Residual _ -> candidates;
    };
  }

  /** Returns what remains of {@code filter} in {@code unit}: NONE, ALL or the undecided rest. */
  public static Filter simplifyFilter(Filter filter, IntFunction<Synopses> columns, int unit) {
    List<Outcome> outcomes = evaluateFilter(filter, columns, unit, 1);
    return outcomes.isEmpty() ? Filter.NONE : outcomes.getFirst().residual();
  }

  /**
   * Groups the units {@code from} (inclusive) to {@code to} (exclusive) that may match by residual
   * filter. The returned indexes are relative to {@code from}.
   */
  public static List<Group> pruneUnits(
      Filter filter, IntFunction<Synopses> columns, int from, int to) {
    List<Group> groups = new ArrayList<>(2);
    for (int first = from; first < to; first += Long.SIZE) {
      long candidates = -1L >>> -Math.min(Long.SIZE, to - first);
      for (Outcome outcome : evaluateFilter(filter, columns, first, candidates)) {
        addToGroup(groups, outcome, first - from);
      }
    }
    return groups;
  }

  /** Does the same for only the {@code candidates}, which ascend and are not relative. */
  public static List<Group> pruneCandidates(
      Filter filter, IntFunction<Synopses> columns, int from, IntList candidates) {
    List<Group> groups = new ArrayList<>(2);
    for (int index = 0; index < candidates.size(); ) {
      int first = candidates.getInt(index);
      long mask = 0;
      while (index < candidates.size() && candidates.getInt(index) - first < Long.SIZE) {
        mask |= 1L << (candidates.getInt(index++) - first);
      }
      for (Outcome outcome : evaluateFilter(filter, columns, first, mask)) {
        addToGroup(groups, outcome, first - from);
      }
    }
    return groups;
  }

  private static void addToGroup(List<Group> groups, Outcome outcome, int firstUnit) {
    int index = 0;
    while (index < groups.size() && !groups.get(index).residual().equals(outcome.residual())) {
      index++;
    }
    int[] earlier = index < groups.size() ? groups.remove(index).units() : IntArrays.EMPTY_ARRAY;
    int count = earlier.length;
    int[] units = Arrays.copyOf(earlier, count + Long.bitCount(outcome.units()));
    for (long rest = outcome.units(); rest != 0; rest &= rest - 1) {
      units[count++] = firstUnit + Long.numberOfTrailingZeros(rest);
    }
    // A predicate that occurs twice can give two outcomes of one mask the same residual.
    if (earlier.length > 0 && units[earlier.length - 1] > units[earlier.length]) {
      Arrays.sort(units);
    }
    groups.add(index, new Group(outcome.residual(), units));
  }

  /** Returns disjoint outcomes; a candidate in none of them has no matching row. */
  private static List<Outcome> evaluateFilter(
      Filter filter, IntFunction<Synopses> columns, int first, long candidates) {
    return switch (filter) {
      case Filter.InDomain leaf -> {
        Synopses synopses = columns.apply(leaf.column().column());
        long possible = synopses.findPossibleMatches(leaf.domain(), first, candidates);
        if (possible == 0) {
          yield List.of();
        }
        long full = synopses.findFullMatches(leaf.domain(), first, possible);
        if (full == 0 || full == possible) {
          yield List.of(new Outcome(possible, full == 0 ? leaf : Filter.ALL));
        }
        yield List.of(new Outcome(full, Filter.ALL), new Outcome(possible & ~full, leaf));
      }
      case Filter.And and -> evaluateConjunction(and.operands(), columns, first, candidates);
      case Filter.Or or -> evaluateDisjunction(or.operands(), columns, first, candidates);
      case Filter.Residual _ -> List.of(new Outcome(candidates, filter));
    };
  }

  private static List<Outcome> evaluateConjunction(
      List<Filter> operands, IntFunction<Synopses> columns, int first, long candidates) {
    List<Outcome> undecided = new ArrayList<>(operands.size());
    long possible = candidates;
    for (Filter operand : operands) {
      List<Outcome> outcomes = evaluateFilter(operand, columns, first, possible);
      if (outcomes.isEmpty()) {
        return outcomes;
      }
      possible = 0;
      for (Outcome outcome : outcomes) {
        possible |= outcome.units();
        if (!matchesAll(outcome)) {
          undecided.add(outcome);
        }
      }
    }
    return combineOperands(undecided, possible, Filter::allOf);
  }

  private static List<Outcome> evaluateDisjunction(
      List<Filter> operands, IntFunction<Synopses> columns, int first, long candidates) {
    List<Outcome> undecided = new ArrayList<>();
    long possible = 0;
    long full = 0;
    for (int i = 0; i < operands.size() && full != candidates; i++) {
      for (Outcome outcome : evaluateFilter(operands.get(i), columns, first, candidates & ~full)) {
        if (matchesAll(outcome)) {
          full |= outcome.units();
        } else {
          possible |= outcome.units();
          undecided.add(outcome);
        }
      }
    }
    List<Outcome> outcomes = combineOperands(undecided, possible & ~full, Filter::anyOf);
    if (full != 0) {
      outcomes.add(new Outcome(full, Filter.ALL));
    }
    return outcomes;
  }

  /** Partitions {@code units} by the set of {@code operands} that applies to each. */
  private static List<Outcome> combineOperands(
      List<Outcome> operands, long units, Function<List<Filter>, Filter> connective) {
    List<Outcome> outcomes = new ArrayList<>(4);
    long remaining = units;
    while (remaining != 0) {
      long unit = Long.lowestOneBit(remaining);
      long equivalent = remaining;
      List<Filter> residuals = new ArrayList<>(operands.size());
      for (Outcome operand : operands) {
        if ((operand.units() & unit) != 0) {
          equivalent &= operand.units();
          residuals.add(operand.residual());
        } else {
          equivalent &= ~operand.units();
        }
      }
      outcomes.add(
          new Outcome(equivalent, residuals.isEmpty() ? Filter.ALL : connective.apply(residuals)));
      remaining &= ~equivalent;
    }
    return outcomes;
  }

  private static boolean matchesAll(Outcome outcome) {
    return outcome.residual() instanceof Filter.And and && and.operands().isEmpty();
  }
}
