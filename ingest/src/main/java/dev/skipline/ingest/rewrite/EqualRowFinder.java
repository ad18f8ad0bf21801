package dev.skipline.ingest.rewrite;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.ingest.worker.RowMatcher;
import dev.skipline.planner.database.RowSelector;
import dev.skipline.storage.part.BucketLayout;
import dev.skipline.storage.part.DeletedRows;
import dev.skipline.storage.part.DeletionVector;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.KeyHash;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the <i>entries</i> that some parts of an index or of the base layout have for rows that
 * were deleted from other parts of their day. An entry names no row, so it is found by its values.
 * Equal entries are interchangeable: as many are chosen as rows had those values.
 */
final class EqualRowFinder {
  private static final Logger LOGGER = LoggerFactory.getLogger(EqualRowFinder.class);

  /** An entry's list, and its nodes in {@link #entries} and {@link #entriesByHash}. */
  private static final long ENTRY_BYTES = 256;

  private static final long VALUE_BYTES = 48;

  private final List<Part> parts;

  /** Null for the base layout. */
  private final Projection.@Nullable Index index;

  /** The stored columns; an index's first key is the first. */
  private final List<Column> columns;

  private final Multiset<List<@Nullable Object>> entries = HashMultiset.create();

  /** The distinct entries by the hash of their key. One with a NULL key may have any hash. */
  private final NavigableMap<Integer, List<List<@Nullable Object>>> entriesByHash = new TreeMap<>();

  private final List<List<@Nullable Object>> entriesWithoutKey = new ArrayList<>();

  private EqualRowFinder(List<Part> parts, Projection.@Nullable Index index, List<Column> columns) {
    this.parts = parts;
    this.index = index;
    this.columns = columns;
  }

  /** {@code parts} are those of {@code index} that name a load of the deleted rows. */
  static EqualRowFinder createForIndex(
      TableSchema schema, Projection.Index index, List<Part> parts) {
    return new EqualRowFinder(
        parts,
        index,
        Stream.concat(
                Stream.of(index.keyColumnIds().getFirst()),
                schema.collectStoredColumnIds(index).stream())
            .distinct()
            .map(schema::getColumn)
            .toList());
  }

  /** {@code schema} must have every column that {@code parts} store. */
  static EqualRowFinder createForBase(TableSchema schema, List<Part> parts) {
    return new EqualRowFinder(
        parts,
        null,
        Stream.concat(Stream.of(Column.LOAD_NUMBER), schema.columns().stream()).toList());
  }

  List<Column> getColumns() {
    return columns;
  }

  /** Returns the heap that the boxed entries of {@code rows} and their selectors take. */
  static long estimateBytes(Batch rows) {
    return (ENTRY_BYTES + VALUE_BYTES * rows.columns().size()) * rows.rowCount()
        + 2 * rows.estimateCopyBytes(0, rows.rowCount());
  }

  /** Adds deleted rows. An index that is being built may lack their loads. */
  void addRows(Batch rows, List<Column> rowColumns) {
    Batch stored =
        new Batch(
            rows.rowCount(),
            columns.stream().map(column -> rows.getColumn(rowColumns.indexOf(column))).toList());
    Set<Long> coveredLoads = Part.collectLoadNumbers(parts);
    Vector loads = rows.getColumn(rowColumns.indexOf(Column.LOAD_NUMBER));
    long[] hashes = KeyHash.hashRows(stored.getColumn(0)).values();
    for (int row = 0; row < stored.rowCount(); row++) {
      List<@Nullable Object> entry = readEntry(stored, row);
      if (coveredLoads.contains((Long) loads.getValue(row)) && entries.add(entry, 1) == 0) {
        (entry.getFirst() == null
                ? entriesWithoutKey
                : entriesByHash.computeIfAbsent((int) hashes[row], _ -> new ArrayList<>()))
            .add(entry);
      }
    }
  }

  private static List<@Nullable Object> readEntry(Batch rows, int row) {
    return rows.columns().stream().<@Nullable Object>map(column -> column.getValue(row)).toList();
  }

  /**
   * Returns the entries by segment, or null if the parts must be derived again, as when too many
   * resemble them.
   */
  @Nullable Map<FileId, DeletedRows> findEntries(
      RowMatcher matcher, Function<Part, DeletionVector> getVector, MemoryBudget memory) {
    Map<StoredFile, RowMatcher.MatchRequest> requests = new HashMap<>();
    for (Part part : parts) {
      for (int segmentIndex = 0; segmentIndex < part.segments().size(); segmentIndex++) {
        List<List<@Nullable Object>> candidates = listCandidates(part, segmentIndex);
        if (!candidates.isEmpty()) {
          StoredFile segment = part.segments().get(segmentIndex);
          requests.put(
              segment,
              new RowMatcher.MatchRequest(
                  segment.id(),
                  null,
                  getVector.apply(part).getRows(part, segmentIndex),
                  createSelector(candidates),
                  columns,
                  null));
        }
      }
    }
    Map<FileId, DeletedRows> rowsBySegment = new HashMap<>();
    for (var segment : matcher.findMatches(requests, memory).entrySet()) {
      List<Batch> values = segment.getValue().values();
      if (values == null) {
        return null;
      }
      int[] positions = segment.getValue().rows().listPositions();
      IntArrayList chosen = new IntArrayList();
      int next = 0;
      for (Batch batch : values) {
        for (int row = 0; row < batch.rowCount(); row++, next++) {
          if (entries.remove(readEntry(batch, row))) {
            chosen.add(positions[next]);
          }
        }
      }
      rowsBySegment.put(segment.getKey(), DeletedRows.ofPositions(chosen.toIntArray()));
    }
    // An index that omits NULL keys still has a few of those rows, which are hidden like others.
    if (entries.elementSet().stream()
        .anyMatch(entry -> index == null || index.storesAllRows() || entry.getFirst() != null)) {
      LOGGER.debug(
          "Projection {} lacks {} entries of day {}, and is built again",
          parts.getFirst().projectionId(),
          entries.size(),
          parts.getFirst().day());
      return null;
    }
    return rowsBySegment;
  }

  /** Returns the entries that the segment with index {@code segment} may hold. */
  private List<List<@Nullable Object>> listCandidates(Part part, int segment) {
    Map<Integer, List<List<@Nullable Object>>> inRange = entriesByHash;
    if (part.buckets() != null) {
      int range = part.buckets().hashRanges().get(segment);
      inRange =
          entriesByHash.subMap(BucketLayout.getStartHash(range), BucketLayout.getEndHash(range));
    }
    List<List<@Nullable Object>> candidates = new ArrayList<>(entriesWithoutKey);
    inRange.values().forEach(candidates::addAll);
    return candidates;
  }

  /**
   * Selects the rows that have some candidate's value in each column but an index's included ones.
   * Value sets of the included columns would seldom exclude a further row, and cost more than all
   * the rest.
   */
  private RowSelector createSelector(List<List<@Nullable Object>> candidates) {
    return RowSelector.ofFilter(
        Filter.allOf(
            IntStream.range(0, columns.size())
                .filter(column ->
                    column == 0
                        || index == null
                        || !index.includedColumnIds().contains(columns.get(column).id()))
                .<Filter>mapToObj(column ->
                    new Filter.InDomain(
                        columns.get(column).toReference(),
                        Domain.ofValues(
                            columns.get(column).type(),
                            candidates.stream()
                                .<@Nullable Object>map(entry -> entry.get(column))
                                .toList())))
                .toList()));
  }
}
