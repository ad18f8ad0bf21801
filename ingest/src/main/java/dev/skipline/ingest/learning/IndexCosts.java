package dev.skipline.ingest.learning;

import com.google.common.math.DoubleMath;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.type.Representation;
import dev.skipline.core.type.Timestamps;
import dev.skipline.planner.access.workload.LookupTemplate;
import java.util.List;

/**
 * Predicts the size of an index and the CPU time of building it, per row. See
 * journal/learned-indexes.md.
 */
final class IndexCosts {
  /** The time, the cluster key, the load number and the first row of each key. */
  private static final double LOCATOR_BYTES = 6;

  private static final double LOCATOR_NANOS = 200;
  private static final double NUMBER_NANOS = 25;
  private static final double TEXT_NANOS = 60;

  /** The rows of a typical chunk, which has its own dictionaries. */
  private static final double CHUNK_ROW_COUNT = 8192;

  /** The size of a value that exceeds the memory or time limit of a sample. */
  private static final double UNSAMPLED_BYTES = 1 << 16;

  private static final double TEXT_COMPRESSION_RATIO = 0.5;

  /** Finding the rows that have a key costs about as much as indexing this share of them. */
  private static final double MIN_ROW_SHARE = 0.1;

  private IndexCosts() {}

  static double estimateBuildNanos(LookupTemplate template) {
    return LOCATOR_NANOS
        + estimateBuildNanos(template.key())
        + template.columns().stream().mapToDouble(IndexCosts::estimateBuildNanos).sum();
  }

  /** Returns the rows of the index per base row. */
  static double estimateRowShare(LookupTemplate template, RowSample sample) {
    return template.omitsNullKeys()
        ? Math.max(MIN_ROW_SHARE, sample.getValueShare(template.key()))
        : 1;
  }

  private static double estimateBuildNanos(ColumnReference column) {
    return column.type().getRepresentation() == Representation.TEXT ? TEXT_NANOS : NUMBER_NANOS;
  }

  /** {@code sample} must have the key and the columns of {@code template}. */
  static double estimateBytes(LookupTemplate template, RowSample sample) {
    double rowBytes =
        LOCATOR_BYTES
            + template.columns().stream()
                .mapToDouble(column ->
                    estimateRunShare(template.key(), column, sample)
                        * estimateBytes(column, sample))
                .sum();
    return estimateRowShare(template, sample) * rowBytes
        + estimateValueBytes(template.key(), sample)
            * sample.estimateGroupShare(List.of(template.key()), Timestamps.MICROS_PER_DAY);
  }

  /** A column that follows from the key is stored once for each run of a key's rows. */
  private static double estimateRunShare(
      ColumnReference key, ColumnReference column, RowSample sample) {
    return sample.hasValues(column) && sample.determinesValue(key, column)
        ? sample.estimateGroupShare(List.of(key), Timestamps.MICROS_PER_DAY)
        : 1;
  }

  /** Returns the smaller of the sizes with and without a dictionary. */
  private static double estimateBytes(ColumnReference column, RowSample sample) {
    if (!sample.hasValues(column)) {
      return UNSAMPLED_BYTES;
    }
    double valueBytes = estimateValueBytes(column, sample);
    double valueCount = 1 + sample.estimateGroupCount(List.of(column));
    return Math.min(
        sample.getValueShare(column) * valueBytes,
        DoubleMath.log2(valueCount) / Byte.SIZE + valueBytes * valueCount / CHUNK_ROW_COUNT);
  }

  /** Returns the size of a value that is not NULL. */
  private static double estimateValueBytes(ColumnReference column, RowSample sample) {
    if (column.type().getRepresentation() == Representation.TEXT) {
      return 1
          + TEXT_COMPRESSION_RATIO
              * sample.getRowTextBytes(column)
              / Math.max(Double.MIN_NORMAL, sample.getValueShare(column));
    }
    return switch (column.type().kind()) {
      case BOOLEAN, SMALLINT, DATE -> 1.5;
      case INTEGER, REAL, DECIMAL -> 3;
      default -> 6;
    };
  }
}
