package dev.skipline.formats;

import dev.skipline.core.codec.Tag;
import org.jspecify.annotations.Nullable;

/**
 * The options that decide what a value of an input means, whatever the input's format.
 *
 * @param decimalSeparator empty if unspecified
 * @param epochUnit the unit of a number in a date or timestamp column, which counts from 1970
 * @param durationUnit the unit in which a Parquet duration is stored
 * @param nullText the explicit text of NULL
 */
public record ValueOptions(
    String timeZone,
    DateOrder dateOrder,
    String decimalSeparator,
    @Nullable Unit epochUnit,
    @Nullable Unit durationUnit,
    @Nullable String nullText) {
  /** The field order of numeric dates. AUTO refuses a date that has two readings. */
  public enum DateOrder {
    @Tag(1)
    AUTO,
    @Tag(2)
    DMY,
    @Tag(3)
    MDY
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
