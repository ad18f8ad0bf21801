package dev.skipline.broker.table;

import dev.skipline.broker.cache.JoinInputs;
import dev.skipline.broker.read.PartStorage;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.Vector;
import dev.skipline.planner.access.PartSynopses;
import dev.skipline.planner.database.ColumnStatistics;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.TableStatistics;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import dev.skipline.storage.synopsis.Synopses;
import dev.skipline.storage.synopsis.SynopsisTable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives the optimizer's statistics from the synopses of a sample of a table's parts. */
public record SynopsisStatistics(PartStorage storage, JoinInputs joinInputs, QueryContext context)
    implements TableStatistics {
  private static final int SAMPLE_DAYS = 5;

  @Override
  public ColumnStatistics describeColumn(Table table, int columnId) {
    PartSet parts = table.getParts(Projection.BASE_ID);
    ColumnStatistics unknown = TableStatistics.NONE.describeColumn(table, columnId);
    List<Part> sampledParts = sampleParts(parts);
    List<PartSynopses> sample;
    try {
      sample = storage.loadSynopses(sampledParts, Set.of(columnId), context);
    } catch (SqlException _) {
      // The query may not need the parts whose manifests are unreachable.
      context.checkCancellation();
      return unknown;
    }
    double minimum = Double.POSITIVE_INFINITY;
    double maximum = Double.NEGATIVE_INFINITY;
    int valueCount = 0;
    // Small parts often have no value set, so the parts with most of the rows decide.
    long countedRowSurplus = 0;
    for (int index = 0; index < sample.size(); index++) {
      long rowCount = sampledParts.get(index).rowCount();
      Synopses synopses = sample.get(index).getColumn(columnId).part();
      Vector extremes = synopses.getExtremes(0);
      int partValueCount = countValues(synopses, extremes);
      if (partValueCount < Integer.MAX_VALUE) {
        valueCount = Math.max(valueCount, partValueCount);
        countedRowSurplus += rowCount;
      } else {
        countedRowSurplus -= rowCount;
      }
      if (extremes != null
          && extremes.getValue(0) instanceof Number low
          && extremes.getValue(1) instanceof Number high) {
        minimum = Math.min(minimum, low.doubleValue());
        maximum = Math.max(maximum, high.doubleValue());
      }
    }
    double distinctCount = unknown.distinctCount();
    if (minimum <= maximum
        && table.schema().getColumn(columnId).type().getRepresentation() == Representation.LONG) {
      // A day's value set says nothing about other days of a date, which its range does.
      distinctCount = maximum - minimum + 1;
    } else if (valueCount > 0 && countedRowSurplus > 0) {
      distinctCount = valueCount;
    }
    return new ColumnStatistics(distinctCount, minimum, maximum)
        .limitDistinctCount((double) parts.getRowCount());
  }

  /** A part with one value or only NULLs has no value set, since its extremes say as much. */
  private static int countValues(Synopses synopses, @Nullable Vector extremes) {
    if (extremes != null && Objects.equals(extremes.getValue(0), extremes.getValue(1))) {
      return 1;
    }
    return synopses instanceof SynopsisTable stored ? stored.countValues(0) : 0;
  }

  @Override
  public long getMaxCachedInputBytes(Table table) {
    return joinInputs.getMaxInputBytes(table, context);
  }

  /** Returns the first and last part of evenly spaced days, which include the oldest and newest. */
  private static List<Part> sampleParts(PartSet parts) {
    List<List<Part>> days = List.copyOf(parts.getPartsByDay().values());
    Map<FileId, Part> sample = new LinkedHashMap<>();
    for (int index = 0; index < SAMPLE_DAYS && !days.isEmpty(); index++) {
      List<Part> day = days.get((days.size() - 1) * index / (SAMPLE_DAYS - 1));
      List.of(day.getFirst(), day.getLast()).forEach(part -> sample.put(part.getId(), part));
    }
    return List.copyOf(sample.values());
  }
}
