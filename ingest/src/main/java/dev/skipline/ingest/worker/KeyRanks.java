package dev.skipline.ingest.worker;

import com.google.common.math.LongMath;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.Representation;
import dev.skipline.core.type.ValueOrder;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.RowSorter;
import dev.skipline.formats.CodedColumn;
import dev.skipline.formats.ColumnSource;
import dev.skipline.formats.VectorBuffer;
import java.util.List;

/**
 * Replaces the values of a rollup's key by small numbers with the same order and equality. A radix
 * sort takes a pass per 11 bits of its keys, and a rollup's keys have few distinct values.
 */
final class KeyRanks {
  private KeyRanks() {}

  /** Returns the ranks of {@code key}, or its values if they cannot be ranked cheaply. */
  static Vector readRanks(ColumnSource source, Column key) {
    CodedColumn codes =
        key.type().getRepresentation() == Representation.TEXT
            ? source.readCodes(key, new VectorBuffer())
            : null;
    if (codes != null) {
      return rankCodes(codes);
    }
    Vector values = source.copyColumn(key);
    return key.type().kind().isDateTime() ? rankBuckets((LongVector) values) : values;
  }

  private static LongVector rankCodes(CodedColumn column) {
    Vector entries = column.entries();
    int[] order =
        RowSorter.sortRows(
            new Batch(entries.size(), List.of(entries)), List.of(new SortKey(0, false, false)));
    int[] ranksByCode = new int[order.length + 1];
    int rank = 0;
    for (int index = 0; index < order.length; index++) {
      ranksByCode[order[index] + 1] = rank;
      if (index + 1 == order.length
          || ValueOrder.compareRows(entries, order[index], entries, order[index + 1]) != 0) {
        rank++;
      }
    }
    // NULL has the code 0, and sorts last.
    ranksByCode[0] = rank;
    LongVector ranks = column.widenCodes();
    long[] values = ranks.values();
    for (int row = 0; row < values.length; row++) {
      values[row] = ranksByCode[(int) values[row]];
    }
    return ranks;
  }

  /** Divides times by the width of their buckets. Consecutive rows mostly share a bucket. */
  private static LongVector rankBuckets(LongVector times) {
    long[] values = times.values();
    long width = 0;
    for (int row = 0; row < times.size() && width != 1; row++) {
      if (row == 0 || values[row] != values[row - 1]) {
        width = values[row] == Long.MIN_VALUE ? 1 : LongMath.gcd(width, Math.abs(values[row]));
      }
    }
    if (width <= 1) {
      return times;
    }
    long[] ranks = new long[times.size()];
    for (int row = 0; row < ranks.length; row++) {
      ranks[row] = row > 0 && values[row] == values[row - 1] ? ranks[row - 1] : values[row] / width;
    }
    return new LongVector(ranks.length, ranks, times.nulls());
  }
}
