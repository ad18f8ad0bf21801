package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The rows that a table must have after loads, overwrites, replacements and restores. */
final class OverwriteModel {
  /** A row; {@code time} is in seconds since 1970. */
  record Row(long time, long id) {}

  record Range(long start, long end) {
    boolean containsRow(Row row) {
      return row.time >= start && row.time < end;
    }
  }

  /** A load, and its rows that no overwrite has removed. */
  static final class Load {
    final String id;
    final List<Row> input;
    final List<Row> rows;

    /** The position of its first commit; a replacement has that of the load that it replaces. */
    final int lineage;

    /** The range that its lineage overwrites, or null. */
    final Range range;

    boolean isLive = true;

    private Load(String id, List<Row> input, int lineage, Range range) {
      this.id = id;
      this.input = input;
      this.lineage = lineage;
      this.range = range;
      rows = new ArrayList<>(input);
    }
  }

  record OverwrittenRow(Load load, Row row) {}

  /** Whole {@code loads}, or the {@code rows} that an overwrite has removed. */
  record Removal(List<Load> loads, List<OverwrittenRow> rows) {}

  final List<Load> loads = new ArrayList<>();

  /** The removals of the last change, in the order of their IDs. */
  final List<Removal> newRemovals = new ArrayList<>();

  List<Load> listLiveLoads() {
    return loads.stream().filter(load -> load.isLive).toList();
  }

  List<Row> listRows() {
    return listLiveLoads().stream().flatMap(load -> load.rows.stream()).toList();
  }

  /** Adds a load that first overwrites {@code range}, unless that is null. */
  void addLoad(String id, List<Row> rows, Range range) {
    if (range != null) {
      removeRows(range, _ -> true);
    }
    loads.add(new Load(id, rows, loads.size(), range));
  }

  void replaceLoad(Load replaced, String id, List<Row> rows) {
    removeLoads(List.of(replaced));
    loads.add(new Load(id, rows, replaced.lineage, replaced.range));
  }

  void removeLoads(List<Load> removed) {
    if (!removed.isEmpty()) {
      removed.forEach(load -> load.isLive = false);
      newRemovals.add(new Removal(removed, List.of()));
    }
  }

  /**
   * Restores {@code removal} in place of {@code successors}.
   *
   * @param overwritesAgain whether the restored load removes older rows in its range
   */
  void restoreRemoval(Removal removal, List<Load> successors, boolean overwritesAgain) {
    removeLoads(successors);
    for (OverwrittenRow overwritten : List.copyOf(removal.rows)) {
      if (overwritten.load.isLive) {
        overwritten.load.rows.add(overwritten.row);
        removal.rows.remove(overwritten);
      }
    }
    for (Load load : removal.loads) {
      load.isLive = true;
      if (overwritesAgain) {
        removeRows(load.range, other -> other.lineage < load.lineage);
      }
    }
  }

  private void removeRows(Range range, Predicate<Load> isSelected) {
    List<OverwrittenRow> removed = new ArrayList<>();
    for (Load load : listLiveLoads().stream().filter(isSelected).toList()) {
      load.rows.stream()
          .filter(range::containsRow)
          .forEach(row -> removed.add(new OverwrittenRow(load, row)));
      load.rows.removeIf(range::containsRow);
    }
    newRemovals.add(new Removal(List.of(), removed));
  }

  /** Checks that no row is in the range of a later overwrite whose rows are live too. */
  void checkNoRevivedRow() {
    for (Load overwrite : listLiveLoads()) {
      for (Load load : listLiveLoads()) {
        if (overwrite.range != null && load.lineage < overwrite.lineage) {
          assertThat(load.rows)
              .as("rows of %s in the range of %s", load.id, overwrite.id)
              .noneMatch(overwrite.range::containsRow);
        }
      }
    }
  }
}
