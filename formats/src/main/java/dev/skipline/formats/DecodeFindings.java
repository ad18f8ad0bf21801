package dev.skipline.formats;

import dev.skipline.core.codec.Tag;
import org.jspecify.annotations.Nullable;

/**
 * The facts about an input that decoding some of its rows shows. The broker merges those of all
 * splits, so that no decision depends on where the input was cut.
 *
 * @param ambiguousNumber the first number such as 1.234, whose point may group digits
 * @param hasDecimalComma whether some number has no reading with a decimal point
 * @param hasDecimalPoint whether some number has no reading with a decimal comma; searched only in
 *     an input that {@linkplain TextDialect#suggestsDecimalComma suggests a decimal comma}
 * @param blankRowCount the rows that are loaded although all of their fields are empty or white
 *     space
 */
public record DecodeFindings(
    @Nullable AmbiguousNumber ambiguousNumber,
    boolean hasDecimalComma,
    boolean hasDecimalPoint,
    SkippedRows emptyRows,
    SkippedRows repeatedHeaders,
    @Tag(Tag.FIRST_HINT) long blankRowCount) {
  public static final DecodeFindings NONE = ofNumbers(null, false, false);

  /** The error to report if the input does not decide the meaning of a number's point. */
  public record AmbiguousNumber(long row, String message) {}

  /** Rows that hold no data. */
  public record SkippedRows(long count, long firstRow) {
    static final SkippedRows NONE = new SkippedRows(0, Long.MAX_VALUE);

    SkippedRows addRow(long row) {
      return merge(new SkippedRows(1, row));
    }

    SkippedRows merge(SkippedRows other) {
      return new SkippedRows(count + other.count, Math.min(firstRow, other.firstRow));
    }
  }

  static DecodeFindings ofNumbers(
      @Nullable AmbiguousNumber ambiguousNumber, boolean hasDecimalComma, boolean hasDecimalPoint) {
    return new DecodeFindings(
        ambiguousNumber, hasDecimalComma, hasDecimalPoint, SkippedRows.NONE, SkippedRows.NONE, 0);
  }

  public DecodeFindings merge(DecodeFindings other) {
    return new DecodeFindings(
        ambiguousNumber == null
                || (other.ambiguousNumber != null
                    && other.ambiguousNumber.row < ambiguousNumber.row)
            ? other.ambiguousNumber
            : ambiguousNumber,
        hasDecimalComma || other.hasDecimalComma,
        hasDecimalPoint || other.hasDecimalPoint,
        emptyRows.merge(other.emptyRows),
        repeatedHeaders.merge(other.repeatedHeaders),
        blankRowCount + other.blankRowCount);
  }
}
