package dev.skipline.benchmark.history;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.skipline.benchmark.history.EventQuery.Selection;
import dev.skipline.benchmark.history.EventTable.Row;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A load's rows, with the selectable columns in arrays, which are much faster to search. */
record LoadRows(List<Row> rows, Map<Selection, long[]> columns) {
  static LoadRows of(List<Row> rows) {
    return new LoadRows(
        rows,
        Maps.toMap(
            EnumSet.allOf(Selection.class),
            selection -> rows.stream().mapToLong(selection::getKey).toArray()));
  }

  /** Returns the rows whose key for {@code selection} is from {@code min} to {@code max}. */
  Stream<Row> selectRows(Selection selection, long min, long max) {
    long[] keys = requireNonNull(columns.get(selection));
    List<Row> selected = new ArrayList<>();
    for (int index = 0; index < keys.length; index++) {
      if (Long.compareUnsigned(keys[index] - min, max - min) <= 0) {
        selected.add(rows.get(index));
      }
    }
    return selected.stream();
  }
}
