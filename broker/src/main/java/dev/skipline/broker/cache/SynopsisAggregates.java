package dev.skipline.broker.cache;

import static java.util.Objects.requireNonNull;

import dev.skipline.broker.read.PartScanner;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.planner.access.PartRead;
import dev.skipline.planner.access.PartSynopses;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.synopsis.Synopses;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Answers ungrouped counts and extremes over whole parts from their manifests, without a scan. */
public final class SynopsisAggregates {
  private static final Set<AggregateFunction> FUNCTIONS =
      Set.of(AggregateFunction.COUNT, AggregateFunction.MIN, AggregateFunction.MAX);

  private SynopsisAggregates() {}

  /** Passes a partial batch per answered part to {@code consumer}, and returns the other reads. */
  static List<PartRead> answerReads(
      PartScanner scanner, List<PartRead> reads, ScanOutput output, Consumer<Batch> consumer) {
    if (!scanner.context().isPruningEnabled()
        || !(output instanceof ScanOutput.Groups groups)
        || !canAnswer(groups)) {
      return reads;
    }
    Map<Boolean, List<PartRead>> byMatchesAll =
        reads.stream().collect(Collectors.partitioningBy(read -> read.filter().equals(Filter.ALL)));
    List<Part> parts = requireNonNull(byMatchesAll.get(true)).stream().map(PartRead::part).toList();
    Set<Integer> columnIds =
        groups.aggregates().stream()
            .filter(call -> !call.arguments().isEmpty())
            .map(SynopsisAggregates::getColumnId)
            .collect(Collectors.toSet());
    List<PartSynopses> synopses =
        scanner.storage().loadSynopses(parts, columnIds, scanner.context());
    List<PartRead> remaining = new ArrayList<>(requireNonNull(byMatchesAll.get(false)));
    for (int i = 0; i < parts.size(); i++) {
      List<Vector> states = new ArrayList<>();
      for (AggregateCall call : groups.aggregates()) {
        Vector state = findState(call, parts.get(i), synopses.get(i));
        if (state != null) {
          states.add(state);
        }
      }
      if (states.size() == groups.aggregates().size()) {
        consumer.accept(new Batch(1, states));
      } else {
        remaining.add(new PartRead(parts.get(i), Filter.ALL));
      }
    }
    return remaining;
  }

  /** Whether {@code groups} needs no scan of the parts whose rows all match. */
  public static boolean canAnswer(ScanOutput.Groups groups) {
    return groups.keys().isEmpty()
        && groups.aggregates().stream().allMatch(SynopsisAggregates::isSupported);
  }

  private static boolean isSupported(AggregateCall call) {
    return FUNCTIONS.contains(call.function())
        && !call.distinct()
        && call.filter().equals(Expression.TRUE)
        && call.arguments().stream().allMatch(Expression.ColumnReference.class::isInstance);
  }

  private static int getColumnId(AggregateCall call) {
    return ((Expression.ColumnReference) call.arguments().getFirst()).column();
  }

  /** Returns the one-row state of {@code call}, or null if the synopses are not exact. */
  private static @Nullable Vector findState(AggregateCall call, Part part, PartSynopses synopses) {
    if (call.arguments().isEmpty()) {
      return LongVector.of(part.rowCount());
    }
    if (part.deletions() != null) {
      return null;
    }
    Synopses column = synopses.getColumn(getColumnId(call)).part();
    if (call.function() == AggregateFunction.COUNT) {
      long nullCount = column.getNullCount(0, part.rowCount());
      return nullCount < 0 ? null : LongVector.of(part.rowCount() - nullCount);
    }
    Vector extremes = column.getExtremes(0);
    int row = call.function() == AggregateFunction.MIN ? 0 : 1;
    return extremes == null || Vectors.isFloatingPointZero(extremes, row)
        ? null
        : extremes.selectRows(new int[] {row}, 1);
  }
}
