package dev.skipline.benchmark.data;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The SQL type of a generated column, and the mapping from the generator's 64-bit codes to values.
 * Distinct codes have distinct values, and codes are ordered like their values except for text.
 *
 * @param divisor a fractional number's value is its code divided by this
 * @param formatter gives the value of a text code
 */
public record ValueType(Kind kind, long divisor, LongFunction<String> formatter) {
  /** The code of SQL NULL in every type. */
  public static final long NULL = Long.MIN_VALUE;

  static final int DECIMAL_PRECISION = 12;
  static final ValueType BOOLEAN = of(Kind.BOOLEAN, 1);
  static final ValueType SMALLINT = of(Kind.SMALLINT, 1);
  static final ValueType INTEGER = of(Kind.INTEGER, 1);
  static final ValueType BIGINT = of(Kind.BIGINT, 1);
  static final ValueType DATE = of(Kind.DATE, 1);
  static final ValueType TIMESTAMP = of(Kind.TIMESTAMP, 1);

  /** DATE codes are epoch days and TIMESTAMP codes are epoch milliseconds. */
  public enum Kind {
    BOOLEAN,
    SMALLINT,
    INTEGER,
    BIGINT,
    REAL,
    DOUBLE,
    DECIMAL,
    TEXT,
    DATE,
    TIMESTAMP
  }

  static ValueType of(Kind kind, long divisor) {
    return new ValueType(kind, divisor, Long::toString);
  }

  static ValueType ofText(LongFunction<String> formatter) {
    return new ValueType(Kind.TEXT, 1, formatter);
  }

  /** Text whose codes index the space-separated {@code labels}. */
  static ValueType ofLabels(String labels) {
    String[] values = labels.split(" ", -1);
    return ofText(code -> values[(int) code]);
  }

  public int getDecimalScale() {
    return (int) Math.round(Math.log10((double) divisor));
  }

  public String toSql() {
    return switch (kind) {
      case DOUBLE -> "DOUBLE PRECISION";
      case DECIMAL -> "DECIMAL(" + DECIMAL_PRECISION + ", " + getDecimalScale() + ")";
      default -> kind.name();
    };
  }

  /** Returns the value of a non-null numeric code, rounded to the precision of the type. */
  public double toDouble(long code) {
    double value = (double) code / (double) divisor;
    return kind == Kind.REAL ? (float) value : value;
  }

  /** Returns a Boolean, Long, Float, Double, BigDecimal, String, LocalDate or LocalDateTime. */
  public @Nullable Object decode(long code) {
    if (code == NULL) {
      return null;
    }
    return switch (kind) {
      case BOOLEAN -> code != 0;
      case SMALLINT, INTEGER, BIGINT -> code;
      case REAL -> (float) toDouble(code);
      case DOUBLE -> toDouble(code);
      case DECIMAL -> BigDecimal.valueOf(code, getDecimalScale());
      case TEXT -> formatter.apply(code);
      case DATE -> LocalDate.ofEpochDay(code);
      case TIMESTAMP -> LocalDateTime.ofInstant(Instant.ofEpochMilli(code), ZoneOffset.UTC);
    };
  }
}
