package dev.skipline.planner.access;

import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.join.KeySet;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.synopsis.Synopsis;
import dev.skipline.storage.synopsis.SynopsisTable;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Finds the columns in which a filter seeks a list of values. */
public final class KeyLists {
  /** Membership filters serve lists up to this length. */
  private static final int MAX_PROBED_KEY_COUNT = 1024;

  private static final int MAX_LOOKUP_KEY_COUNT = 16;

  private KeyLists() {}

  /**
   * Whether {@code filter} seeks a few of the many values of a column. Membership filters then skip
   * most pages of {@code baseReads}, which no estimate from synopses shows.
   */
  static boolean seeksRareValues(PartPruner pruner, Filter filter, List<PartRead> baseReads) {
    return seeksRareValues(pruner, filter, baseReads, MAX_PROBED_KEY_COUNT);
  }

  /** Whether {@code reads} seek so few rare values that a client expects their rows at once. */
  static boolean isKeyLookup(PartPruner pruner, List<PartRead> reads) {
    PartRead read = reads.get(reads.size() / 2);
    // A learned index has only the synopses of its key in the cache.
    return read.part().projectionId() != Projection.BASE_ID
        ? read.isLookup()
            && countKeys(read.filter()).values().stream()
                .anyMatch(keyCount -> keyCount <= MAX_LOOKUP_KEY_COUNT)
        : seeksRareValues(pruner, read.filter(), List.of(read), MAX_LOOKUP_KEY_COUNT);
  }

  private static boolean seeksRareValues(
      PartPruner pruner, Filter filter, List<PartRead> baseReads, int maxKeyCount) {
    Set<Integer> columnIds = new HashSet<>();
    countKeys(filter)
        .forEach((column, keyCount) -> {
          if (keyCount <= maxKeyCount) {
            columnIds.add(column.column());
          }
        });
    pruner.table().schema().listLocatorColumnIds().forEach(columnIds::remove);
    Part largest =
        baseReads.stream()
            .map(PartRead::part)
            .max(Comparator.comparingLong(Part::rowCount))
            .orElse(null);
    if (columnIds.isEmpty() || largest == null) {
      return false;
    }
    PartSynopses synopses =
        pruner
            .synopsisSource()
            .loadSynopses(List.of(largest), columnIds, pruner.context())
            .getFirst();
    return columnIds.stream()
        .anyMatch(id ->
            synopses.getColumn(id).part() instanceof SynopsisTable part && hasManyValues(part));
  }

  /** A set of consecutive integers, or of one value, is stored as its extremes. */
  private static boolean hasManyValues(SynopsisTable part) {
    if (part.findValueSet(0) != null) {
      return false;
    }
    Vector extremes = part.getExtremes(0);
    return extremes instanceof LongVector numbers
        ? (double) numbers.values()[1] - (double) numbers.values()[0] >= Synopsis.MAX_SET_SIZE
        : extremes == null || !Objects.equals(extremes.getValue(0), extremes.getValue(1));
  }

  /**
   * Returns the number of values of each column that {@code filter} restricts to a list, alone or
   * with the lists of the other operands of an OR.
   */
  public static Map<ColumnReference, Integer> countKeys(Filter filter) {
    Map<ColumnReference, Integer> keyCounts = new HashMap<>();
    switch (filter) {
      case Filter.InDomain leaf -> {
        int keyCount = HashedKeys.countKeys(leaf.domain());
        if (leaf.column().type().kind() != TypeKind.BOOLEAN && keyCount > 0) {
          keyCounts.put(leaf.column(), keyCount);
        }
      }
      case Filter.Residual residual -> {
        KeySet set = KeySet.match(residual.predicate());
        ColumnReference column = set == null ? null : set.findColumn();
        if (set != null && column != null) {
          keyCounts.put(column, set.keys().size());
        }
      }
      case Filter.And and ->
          and.operands()
              .forEach(operand ->
                  countKeys(operand)
                      .forEach((key, count) -> keyCounts.merge(key, count, Math::min)));
      case Filter.Or or -> {
        for (Filter operand : or.operands()) {
          Map<ColumnReference, Integer> operandCounts = countKeys(operand);
          if (operandCounts.isEmpty()) {
            return operandCounts;
          }
          operandCounts.forEach((key, count) -> keyCounts.merge(key, count, Integer::sum));
        }
      }
    }
    return keyCounts;
  }
}
