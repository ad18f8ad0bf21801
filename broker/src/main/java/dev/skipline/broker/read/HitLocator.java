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
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.RowSorter;
import dev.skipline.planner.access.LookupPolicy;
import dev.skipline.planner.access.PartRead;
import dev.skipline.storage.part.Part;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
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

  private static final int MIN_SLICE_HITS = 32;
  private static final int SLICES_PER_SEGMENT = 2;

  private final List<Expression> columns;
  private final Batch hits;
  private final @Nullable LongVector times;
  private final long bucketWidth;

  /** The first cluster column of the hits; null if the table has none. */
  private final @Nullable Vector clusterKeys;

  private final Long2ObjectOpenHashMap<IntArrayList> rowsByLoad = new Long2ObjectOpenHashMap<>();

  /** {@code hits} has the columns of {@link #listColumns}. */
  HitLocator(TableSchema schema, Batch hits) {
    columns = listColumns(schema);
    this.hits = hits;
    times = schema.timeColumnId() == null ? null : (LongVector) hits.getColumn(0);
    bucketWidth = columns.getFirst().type().kind() == TypeKind.DATE ? 1 : MICROS_PER_HOUR;
    clusterKeys =
        schema.clusterColumnIds().isEmpty()
            ? null
            : hits.getColumn(
                schema.listLocatorColumnIds().indexOf(schema.clusterColumnIds().getFirst()));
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
        sliceHits(rows, read.part()).forEach(slice -> filters.add(createFilter(slice)));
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

  /**
   * Divides {@code rows} into ranges of the cluster key. Pruning then leaves each segment of {@code
   * part} only the hits near its own keys, so that no node receives them all.
   */
  private List<IntList> sliceHits(IntArrayList rows, Part part) {
    Vector keys = clusterKeys;
    int sliceCount =
        Math.min(rows.size() / MIN_SLICE_HITS, SLICES_PER_SEGMENT * part.segments().size());
    if (keys == null || sliceCount < 2) {
      return List.of(rows);
    }
    int[] order =
        RowSorter.sortRows(
            new Batch(rows.size(), List.of(keys.selectRows(rows.elements(), rows.size()))),
            List.of(new SortKey(0, false, false)));
    Arrays.setAll(order, index -> rows.getInt(order[index]));
    IntList sortedRows = IntArrayList.wrap(order);
    int sliceSize = Math.ceilDiv(order.length, sliceCount);
    List<IntList> slices = new ArrayList<>();
    for (int start = 0; start < order.length; start += sliceSize) {
      slices.add(sortedRows.subList(start, Math.min(order.length, start + sliceSize)));
    }
    return slices;
  }

  private Filter createFilter(IntList rows) {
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
