package dev.skipline.formats;

import dev.skipline.core.codec.Tag;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The options that decide what a value of an input means, whatever the input's format.
 *
 * @param decimalSeparator empty if unspecified
 * @param epochUnit the unit of a number in a date or timestamp column, which counts from 1970
 * @param durationUnit the unit in which a Parquet duration, or hh:mm:ss in a numeric column, is
 *     stored
 * @param nullText the explicit text of NULL
 * @param partitionNullText the text of NULL in a partition directory, if not {@code nullText}
 * @param columnOptions null if no option names columns
 */
public record ValueOptions(
    String timeZone,
    DateOrder dateOrder,
    String decimalSeparator,
    @Nullable Unit epochUnit,
    @Nullable Unit durationUnit,
    @Nullable String nullText,
    @Nullable String partitionNullText,
    @Nullable ColumnOptions columnOptions) {
  /** The feature level from which the last two components may be set. */
  private static final int COLUMN_OPTIONS_FEATURE_LEVEL = 5;

  /** The field order of numeric dates. AUTO refuses a date that has two readings. */
  public enum DateOrder {
    @Tag(1)
    AUTO,
    @Tag(2)
    DMY,
    @Tag(3)
    MDY
  }

  /** Throws if a storage node of {@code featureLevel} may not know some of these options. */
  public void checkSupported(int featureLevel) {
    if ((partitionNullText != null || columnOptions != null)
        && featureLevel < COLUMN_OPTIONS_FEATURE_LEVEL) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "--partition-null and options that name columns need `skipline admin finalize-upgrade`");
    }
  }

  ColumnOptions getColumnOptions() {
    return Objects.requireNonNullElse(columnOptions, ColumnOptions.NONE);
  }

  /** A unit of time. */
  public enum Unit {
    @Tag(1)
    S,
    @Tag(2)
    MS,
    @Tag(3)
    US,
    @Tag(4)
    NS;

    /** Returns the number of fraction digits of a second that this unit resolves. */
    int getScale() {
      return switch (this) {
        case S -> 0;
        case MS -> 3;
        case US -> 6;
        case NS -> 9;
      };
    }
  }
}
