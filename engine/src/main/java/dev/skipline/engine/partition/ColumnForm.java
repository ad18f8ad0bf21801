package dev.skipline.engine.partition;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.UnboxedDecimals;
import dev.skipline.core.vector.Vector;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;

/** How {@link ScatteredRows} reduces a vector to <i>fields</i> of longs, and to strings. */
enum ColumnForm {
  LONG,
  /** The raw bits. */
  DOUBLE,
  /** The low word, what the high word has beyond the sign of the low one, and the scale. */
  DECIMAL,
  /** The length, beside the strings. */
  TEXT,
  /** The {@link #TEXT} that {@link ObjectCodec} makes of the values. */
  OBJECT;

  static ColumnForm of(Vector column) {
    return switch (column) {
      case LongVector _ -> LONG;
      case DoubleVector _ -> DOUBLE;
      case TextVector _ -> TEXT;
      case ObjectVector _ -> UnboxedDecimals.find(column) == null ? OBJECT : DECIMAL;
    };
  }

  /** Adds the fields of {@code column} to {@code fields}, and any strings to {@code texts}. */
  void splitColumn(Vector column, List<LongVector> fields, List<TextVector> texts) {
    if (this == DECIMAL) {
      splitDecimals(column, fields);
      return;
    }
    Vector values = this == OBJECT ? ObjectCodec.encodeValues((ObjectVector) column) : column;
    fields.add(new LongVector(values.size(), CellColumn.toNumbers(values), values.nulls()));
    if (values instanceof TextVector text) {
      texts.add(text);
    }
  }

  private static void splitDecimals(Vector column, List<LongVector> fields) {
    UnboxedDecimals decimals = requireNonNull(UnboxedDecimals.find(column));
    long[] lows = decimals.lows();
    long[] highs = decimals.highs();
    long[] excesses = ScratchArrays.takeUninitializedLongs(column.size());
    long[] scales = ScratchArrays.takeUninitializedLongs(column.size());
    for (int row = 0; row < column.size(); row++) {
      excesses[row] = highs == null ? 0 : highs[row] - (lows[row] >> 63);
      scales[row] = decimals.getScale(row);
    }
    fields.add(new LongVector(column.size(), lows, column.nulls()));
    fields.add(new LongVector(column.size(), excesses, column.nulls()));
    fields.add(new LongVector(column.size(), scales, null));
  }

  /**
   * The inverse of {@link #splitColumn}, which consumes and may overwrite its {@code fields}.
   *
   * @param textReader returns the strings that have the given lengths
   */
  Vector joinColumn(
      DataType type, Iterator<LongVector> fields, Function<LongVector, TextVector> textReader) {
    LongVector first = fields.next();
    return switch (this) {
      case LONG -> first;
      case DOUBLE -> RowUnpacker.toDoubles(first.values(), first.size(), first.nulls());
      case DECIMAL -> joinDecimals(first, fields.next().values(), fields.next().values());
      case TEXT -> textReader.apply(first);
      case OBJECT -> ObjectCodec.decodeValues(type, textReader.apply(first));
    };
  }

  private static Vector joinDecimals(LongVector lowWords, long[] highs, long[] scales) {
    long[] lows = lowWords.values();
    byte[] rowScales = new byte[lowWords.size()];
    long excessBits = 0;
    long scaleDifferences = 0;
    for (int row = 0; row < rowScales.length; row++) {
      excessBits |= highs[row];
      highs[row] += lows[row] >> 63;
      scaleDifferences |= scales[row] ^ scales[0];
      rowScales[row] = (byte) scales[row];
    }
    return ObjectVector.ofUnboxed(
        rowScales.length,
        new UnboxedDecimals(
            lows,
            excessBits == 0 ? null : highs,
            scaleDifferences == 0 ? null : rowScales,
            (int) scales[0]),
        lowWords.nulls());
  }
}
