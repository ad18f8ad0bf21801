package dev.skipline.ingest.coordinator;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.skipline.catalog.state.LoadedFiles;
import dev.skipline.core.schema.Column;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.formats.RowExtent;
import dev.skipline.ingest.worker.WriteProtocol.FileDigest;
import java.util.List;
import java.util.Map;

/**
 * Identifies the rows of a load's INSERT statements as one input. Only values that are not NULL
 * count, so a column that the statements omit has no effect. Keys ignore the order of the rows,
 * which the rest of an entry covers. The catalog stores the results, so they must never change.
 */
final class InsertedRows {
  static final String NAME = "INSERT";

  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private long rowCount;
  private long orderHash;
  private long sumByColumnId;

  /** Survives the replacement of a column, and a change from {@code real} to a wider type. */
  private long sumByPosition;

  /** Adds the rows of {@code batch}, which has the values of {@code columns}. */
  void addBatch(Batch batch, List<Column> columns) {
    for (int row = 0; row < batch.rowCount(); row++) {
      long hashByColumnId = 0;
      long hashByPosition = 0;
      for (int index = 0; index < columns.size(); index++) {
        Vector vector = batch.getColumn(index);
        if (!vector.isNull(row)) {
          long value = hashValue(vector, row);
          hashByColumnId += HASHER.hashLongLongToLong(value, columns.get(index).id());
          hashByPosition +=
              HASHER.hashLongLongToLong(
                  vector instanceof DoubleVector doubles
                      ? Float.floatToIntBits((float) doubles.values()[row])
                      : value,
                  index);
        }
      }
      orderHash = HASHER.hashLongLongToLong(orderHash, hashByColumnId);
      sumByColumnId += HASHER.hashLongToLong(hashByColumnId);
      sumByPosition += HASHER.hashLongToLong(hashByPosition);
    }
    rowCount += batch.rowCount();
  }

  private static long hashValue(Vector vector, int row) {
    return switch (vector) {
      case LongVector longs -> longs.values()[row];
      case DoubleVector doubles -> Double.doubleToLongBits(doubles.values()[row]);
      case TextVector text ->
          HASHER.hashBytesToLong(text.bytes(), text.starts()[row], text.getLength(row));
      case ObjectVector _ -> throw new IllegalArgumentException("object vectors are not stored");
    };
  }

  boolean isEmpty() {
    return rowCount == 0;
  }

  FileDigest computeDigest() {
    String digest = formatDigest("columns", sumByColumnId);
    String orderDigest = formatDigest("order", orderHash);
    return new FileDigest(
        NAME,
        digest,
        true,
        null,
        LoadedFiles.formatEntry(digest, orderDigest),
        Map.of(),
        RowExtent.ofRowCount(rowCount),
        LoadedFiles.formatEntry(formatDigest("positions", sumByPosition), orderDigest),
        null,
        null,
        List.of());
  }

  private String formatDigest(String label, long hash) {
    return DigestingStream.hashStrings(
        List.of(label, Long.toString(rowCount), Long.toString(hash)));
  }
}
