package dev.skipline.planner.access;

import com.google.common.primitives.Ints;
import dev.skipline.core.filter.Filter;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.database.QueryStatistics.Counter;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.manifest.Manifest;
import dev.skipline.storage.part.BucketLayout;
import dev.skipline.storage.part.DeletedRows;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import dev.skipline.storage.synopsis.Pruner;
import dev.skipline.storage.synopsis.Synopses;
import dev.skipline.storage.synopsis.SynopsisTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Turns reads of parts into tasks, by their buckets and manifests. Not thread-safe. */
final class SegmentPruner {
  private final Table table;
  private final ResidualResolver resolver;
  private final List<ScanTask> tasks = new ArrayList<>();
  private final IntArrayList candidateChunks = new IntArrayList();
  private long partChunkCount;
  private long segmentChunkCount;
  private long chunkCount;

  /** The last read of an index. Most of the following ones have the same filter and keys. */
  private @Nullable PartRead hashedRead;

  private @Nullable HashedKeys hashedKeys;

  SegmentPruner(Table table, boolean isPruningEnabled) {
    this.table = table;
    resolver = new ResidualResolver(isPruningEnabled);
  }

  void prunePart(PartRead read, PartSynopses synopses, int resultGroup) {
    BucketLayout buckets = read.part().buckets();
    HashedKeys keys = buckets == null ? null : findKeys(read);
    if (buckets != null && keys != null) {
      partChunkCount += synopses.manifest().getChunkCount();
      keys.forEachSegment(
          buckets,
          (segmentKeys, segment) ->
              pruneChunks(
                  read.part(), synopses, segment, segmentKeys.filter(), segmentKeys, resultGroup));
      return;
    }
    IntFunction<Synopses> partColumns = id -> synopses.getColumn(id).part();
    Filter filter =
        resolver.resolvePart(Pruner.simplifyFilter(read.filter(), partColumns, 0), partColumns);
    if (filter.equals(Filter.NONE)) {
      return;
    }
    Manifest manifest = synopses.manifest();
    partChunkCount += manifest.getChunkCount();
    for (Pruner.Group segments :
        Pruner.pruneUnits(
            filter, id -> synopses.getColumn(id).segments(), 0, manifest.getSegmentCount())) {
      for (int segment : segments.units()) {
        pruneChunks(read.part(), synopses, segment, segments.residual(), null, resultGroup);
      }
    }
  }

  private @Nullable HashedKeys findKeys(PartRead read) {
    int projectionId = read.part().projectionId();
    if (hashedRead == null
        || hashedRead.part().projectionId() != projectionId
        || !hashedRead.filter().equals(read.filter())) {
      hashedRead = read;
      hashedKeys =
          HashedKeys.of(read.filter(), table.getIndex(projectionId).keyColumnIds().getFirst());
    }
    return hashedKeys;
  }

  /**
   * @param keys the index keys that {@code filter} seeks, if it lists them. A scan reads about a
   *     page for each, which is then the row count of a task that has a filter.
   */
  private void pruneChunks(
      Part part,
      PartSynopses synopses,
      int segment,
      Filter filter,
      HashedKeys.@Nullable SegmentKeys keys,
      int resultGroup) {
    boolean hasOnlyKeySynopses = keys != null && synopses.columns().size() == 1;
    IntFunction<Synopses> chunkColumns =
        id ->
            hasOnlyKeySynopses && !synopses.columns().containsKey(id)
                ? Synopses.UNKNOWN
                : synopses.getColumn(id).chunks();
    Manifest manifest = synopses.manifest();
    int first = manifest.getFirstChunk(segment);
    int end = manifest.getFirstChunk(segment + 1);
    segmentChunkCount += end - first;
    int keyCount = keys == null ? 0 : keys.keyCount();
    List<Pruner.Group> groups;
    if (keys != null && chunkColumns.apply(keys.keyColumnId()) instanceof SynopsisTable keyChunks) {
      candidateChunks.clear();
      keyChunks.searchSortedUnits(keys.keys(), first, end, candidateChunks::add);
      if ((filter instanceof Filter.InDomain || hasOnlyKeySynopses)
          && !candidateChunks.isEmpty()
          && candidateChunks.size() <= keyCount) {
        // Synopses can decide no more for rare keys, and a long list has tens of thousands of
        // segments.
        int[] chunks = candidateChunks.toIntArray();
        Arrays.setAll(chunks, index -> chunks[index] - first);
        chunkCount += chunks.length;
        tasks.add(
            new ScanTask(
                table.schema().id(),
                part,
                segment,
                chunks,
                filter,
                Math.min(
                    (long) keyCount * ColumnChunk.PAGE_ROWS,
                    (long) chunks.length * manifest.getRowCount(first + chunks[0])),
                resultGroup,
                0,
                selectDeletedRows(part, synopses, segment, chunks)));
        return;
      }
      groups = Pruner.pruneCandidates(filter, chunkColumns, first, candidateChunks);
    } else {
      groups = Pruner.pruneUnits(filter, chunkColumns, first, end);
    }
    for (Pruner.Group candidates : groups) {
      for (Pruner.Group chunks : resolver.resolveChunks(candidates, chunkColumns, first)) {
        DeletedRows deletedRows = selectDeletedRows(part, synopses, segment, chunks.units());
        long rowCount = 0;
        for (int chunk : chunks.units()) {
          rowCount +=
              manifest.getRowCount(first + chunk)
                  - (deletedRows == null ? 0 : deletedRows.countRows(chunk));
        }
        if (rowCount == 0) {
          continue;
        }
        if (keyCount > 0
            && chunks.units().length <= 2L * keyCount
            && !chunks.residual().equals(Filter.ALL)) {
          rowCount = Math.min(rowCount, (long) keyCount * ColumnChunk.PAGE_ROWS);
        }
        chunkCount += chunks.units().length;
        tasks.add(
            new ScanTask(
                table.schema().id(),
                part,
                segment,
                chunks.units(),
                chunks.residual(),
                rowCount,
                resultGroup,
                0,
                deletedRows));
      }
    }
  }

  private static @Nullable DeletedRows selectDeletedRows(
      Part part, PartSynopses synopses, int segment, int[] chunks) {
    return part.deletions() == null
        ? null
        : synopses
            .deletionVector()
            .getRows(part, segment)
            .selectChunks(Ints.min(chunks), Ints.max(chunks));
  }

  /** Returns the tasks, and adds the pruning figures to {@code statistics}. */
  List<ScanTask> finishTasks(QueryStatistics statistics) {
    statistics.addCount(Counter.CHUNKS_AFTER_PART_PRUNING, partChunkCount);
    statistics.addCount(Counter.CHUNKS_AFTER_SEGMENT_PRUNING, segmentChunkCount);
    statistics.addCount(Counter.CHUNKS_AFTER_CHUNK_PRUNING, chunkCount);
    return tasks;
  }
}
