package dev.skipline.engine.operator;

import com.google.common.collect.Streams;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.group.GroupTable;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.vector.Vectors;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The build rows of a join, ordered by key. It gives each probe row a range of positions in that
 * order, which holds all its matches.
 */
final class JoinHashTable implements AutoCloseable {
  /** Smaller groups are not worth sorting and searching by a range condition. */
  private static final int MIN_RANGE_GROUP_ROWS = 16;

  private static final int BYTES_PER_ROW = 2 * Integer.BYTES;

  /**
   * Codes index an array if there are at most this many per build row, which a hash table would
   * also take.
   */
  private static final int MAX_CODES_PER_ROW = 8;

  private final MemoryReservation memory;
  private final BatchEvaluator probeKeys;

  /** Null if the keys cannot be packed. A join without keys has the one code 0. */
  private final @Nullable JoinKeyCodes codes;

  /** Null if the codes are the groups. */
  private final @Nullable GroupTable keyTable;

  /** By group, its first position; then the number of positions. */
  private final int[] groupStarts;

  /** By position, the build row. A row with a NULL key has no position. */
  private final int[] rowsByPosition;

  private final @Nullable RangeIndex ranges;

  /** The caller closes {@code memory} if this throws. */
  JoinHashTable(Plan.HashJoin join, Batch rows, OperatorContext context, MemoryReservation memory) {
    this.memory = memory;
    memory.addBytes((long) BYTES_PER_ROW * rows.rowCount());
    probeKeys = new BatchEvaluator(join.leftKeys(), join.left().outputs(), context);
    int[] groups = new int[rows.rowCount()];
    Batch keys =
        new BatchEvaluator(join.rightKeys(), join.right().outputs(), context).evaluateBatch(rows);
    codes = JoinKeyCodes.create(keys);
    memory.checkAvailable((long) Long.BYTES * groups.length);
    int groupCount;
    if (codes != null && codes.getCodeCount() <= MAX_CODES_PER_ROW * (groups.length + 64L)) {
      keyTable = null;
      groupCount = (int) codes.getCodeCount();
      long[] rowCodes = codes.encodeRows(keys);
      Arrays.setAll(groups, row -> rowCodes[row] < 0 ? groupCount : (int) rowCodes[row]);
    } else {
      keyTable =
          new GroupTable(
              codes == null
                  ? listKeyTypes(join)
                  : List.of(
                      codes.getCodeCount() <= Integer.MAX_VALUE
                          ? DataType.INTEGER
                          : DataType.BIGINT),
              memory);
      keyTable.addKeys(packKeys(keys), groups);
      groupCount = keyTable.getGroupCount();
      for (Vector key : keys.columns()) {
        boolean[] nulls = key.nulls();
        for (int row = 0; nulls != null && row < groups.length; row++) {
          groups[row] = nulls[row] ? groupCount : groups[row];
        }
      }
    }
    memory.addBytes((long) Integer.BYTES * groupCount);
    // Shifted by one, so that the counting sort leaves each group's start in its place.
    int[] offsets = new int[groupCount + 2];
    int maxGroupRows = 0;
    for (int group : groups) {
      maxGroupRows = Math.max(maxGroupRows, ++offsets[group + 1]);
    }
    Vectors.convertCountsToOffsets(offsets);
    RangeIndex index =
        maxGroupRows < MIN_RANGE_GROUP_ROWS ? null : RangeIndex.create(join, rows, context, memory);
    int[] order = index == null ? null : index.sortRows();
    rowsByPosition = new int[groups.length];
    for (int i = 0; i < groups.length; i++) {
      int row = order == null ? i : order[i];
      rowsByPosition[offsets[groups[row] + 1]++] = row;
    }
    groupStarts = offsets;
    ranges = index;
    if (index != null) {
      index.buildEnvelopes(rowsByPosition, groupStarts, groupCount);
    }
  }

  private Batch packKeys(Batch keys) {
    return codes == null
        ? keys
        : new Batch(keys.rowCount(), List.of(LongVector.of(codes.encodeRows(keys))));
  }

  /** The two sides of a key have one representation, but either may have the wider type. */
  private static List<DataType> listKeyTypes(Plan.HashJoin join) {
    return Streams.zip(
            Vectors.getTypes(join.leftKeys()).stream(),
            Vectors.getTypes(join.rightKeys()).stream(),
            (probe, build) ->
                probe.equals(build) || probe.getRepresentation() != Representation.LONG
                    ? probe
                    : DataType.BIGINT)
        .toList();
  }

  /** Writes for each of {@code probeRows} its first position and the position after its last. */
  void findCandidates(Batch probeRows, int[] starts, int[] ends) {
    Batch keys = packKeys(probeKeys.evaluateBatch(probeRows));
    if (keyTable == null) {
      long[] rowCodes = ((LongVector) keys.getColumn(0)).values();
      Arrays.setAll(starts, row -> (int) rowCodes[row]);
    } else {
      keyTable.findKeys(keys, starts);
    }
    for (int row = 0; row < starts.length; row++) {
      int group = starts[row];
      starts[row] = groupStarts[Math.max(group, 0)];
      ends[row] = groupStarts[group + 1];
    }
    if (ranges != null) {
      ranges.narrowCandidates(probeRows, starts, ends);
    }
  }

  int[] getRowsByPosition() {
    return rowsByPosition;
  }

  @Override
  public void close() {
    memory.close();
  }
}
