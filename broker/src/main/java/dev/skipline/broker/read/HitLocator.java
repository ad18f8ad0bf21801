package dev.skipline.broker.read;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.planner.access.LookupPolicy;
import dev.skipline.planner.access.PartRead;
import dev.skipline.storage.part.Part;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Narrows reads of the base layout to the loads, times and cluster keys of an index's hits. They
 * apply the whole filter again, so a row that several indexes find is still returned once.
 */
final class HitLocator {
  private static final long MICROS_PER_HOUR = TimeUnit.HOURS.toMicros(1);

  private final List<Expression> columns;
  private final Batch hits;
  private final @Nullable LongVector times;
  private final long bucketWidth;
  private final Long2ObjectOpenHashMap<IntArrayList> rowsByLoad = new Long2ObjectOpenHashMap<>();

  /** {@code hits} has the columns of {@link #listColumns}. */
  HitLocator(TableSchema schema, Batch hits) {
    columns = listColumns(schema);
    this.hits = hits;
    times = schema.timeColumnId() == null ? null : (LongVector) hits.getColumn(0);
    bucketWidth = columns.getFirst().type().kind() == TypeKind.DATE ? 1 : MICROS_PER_HOUR;
    long[] loads = ((LongVector) hits.columns().getLast()).values();
    for (int row = 0; row < hits.rowCount(); row++) {
      rowsByLoad.computeIfAbsent(loads[row], _ -> new IntArrayList()).add(row);
    }
  }

  /** Returns the time column, if any, then the cluster columns, then the load number. */
  static List<Expression> listColumns(TableSchema schema) {
    return Stream.concat(schema.listLocatorColumnIds().stream(), Stream.of(Column.LOAD_NUMBER.id()))
        .<Expression>map(id -> schema.getColumn(id).toReference())
        .toList();
  }

  /** Returns the reads of the hits and of the rows that pass {@code otherRows}. */
  List<PartRead> narrowReads(List<PartRead> baseReads, Filter otherRows) {
    boolean hasOtherRows = !otherRows.equals(Filter.NONE);
    List<PartRead> reads = new ArrayList<>();
    for (PartRead read : hits.rowCount() == 0 && !hasOtherRows ? List.<PartRead>of() : baseReads) {
      Collection<IntArrayList> buckets = groupHits(read.part());
      if (buckets.isEmpty() && !hasOtherRows) {
        continue;
      }
      List<Filter> filters = new ArrayList<>(List.of(otherRows));
      long hitCount = 0;
      for (IntArrayList rows : buckets) {
        filters.add(createFilter(rows));
        hitCount += rows.size();
      }
      reads.add(
          new PartRead(
              read.part(),
              Filter.allOf(List.of(read.filter(), Filter.anyOf(filters))),
              hasOtherRows ? read.expectedRowCount() : hitCount * LookupPolicy.ROWS_PER_HIT,
              true));
    }
    return reads;
  }

  /**
   * Returns the hits in {@code part} by hour. Within an hour the cluster key finds the pages, and
   * across hours it must not combine with the times of other hits.
   */
  private Collection<IntArrayList> groupHits(Part part) {
    Map<Long, IntArrayList> rowsByBucket = Map.of();
    for (long load : part.loadNumbers()) {
      IntArrayList rows = rowsByLoad.get(load);
      for (int i = 0; rows != null && i < rows.size(); i++) {
        int row = rows.getInt(i);
        boolean hasTime = times != null && !times.isNull(row);
        long time = hasTime ? requireNonNull(times).values()[row] : 0;
        if (part.day() == Part.NO_DAY
            ? !hasTime
            : hasTime && time >= part.minTime() && time <= part.maxTime()) {
          rowsByBucket = rowsByBucket.isEmpty() ? new HashMap<>() : rowsByBucket;
          rowsByBucket
              .computeIfAbsent(Math.floorDiv(time, bucketWidth), _ -> new IntArrayList())
              .add(row);
        }
      }
    }
    return rowsByBucket.values();
  }

  private Filter createFilter(IntArrayList rows) {
    List<Filter> leaves = new ArrayList<>();
    for (int i = 0; i < columns.size() - 1; i++) {
      Vector values = hits.getColumn(i);
      leaves.add(
          new Filter.InDomain(
              (Expression.ColumnReference) columns.get(i),
              Domain.ofValues(
                  columns.get(i).type(), rows.intStream().mapToObj(values::getValue).toList())));
    }
    return Filter.allOf(leaves);
  }
}
