package dev.skipline.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.type.TimeZones;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.type.ZoneOffsets;
import dev.skipline.core.vector.VectorBuilder;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses the values of one column that is not text, by the rules of the {@code load} command: the
 * spellings of {@link NumberNormalizer} and {@link DateNormalizer}, and no UTC offset is dropped.
 */
final class ValueParser {
  private static final int ISO_TIMESTAMP_LENGTH = "yyyy-mm-dd hh:mm:ss".length();
  private static final TextFormat OTHER_ZONE_FORMAT =
      new TextFormat(ZoneOffsets.of(ZoneOffset.ofHours(1)));
  private static final Pattern SPACES = Pattern.compile("[\\s\\p{Z}]+");
  private static final Pattern EPOCH_NUMBER = Pattern.compile("[+-]?\\d{1,20}(?:\\.\\d{1,9})?");

  private static final Pattern DURATION =
      Pattern.compile("(?:(\\d{1,6}) days?,? )?(\\d{1,9}):([0-5]\\d):([0-5]\\d(?:\\.\\d{1,9})?)");

  private static final Pattern SHORT_DURATION = Pattern.compile("\\d{1,9}:[0-5]\\d");

  /** The local time, its zone abbreviation, and the suffixes that may follow that. */
  private static final Pattern ABBREVIATION =
      Pattern.compile(
          "(?i)(.*\\d\\.?(?: ?(?:[AP]\\.?M\\.?|AD|BC))*),? ?(?!UTC|GMT)([A-Z]{3,5})((?: (?:[AP]M|AD|BC))*)");

  /** A local time, and the region that follows it. */
  private static final Pattern REGION = Pattern.compile("(.*\\d.*) ([A-Za-z]+/[A-Za-z_/-]+)");

  private final DataType type;
  private final ValueOptions.DateOrder dateOrder;
  private final ValueOptions.@Nullable Unit epochUnit;
  private final ValueOptions.@Nullable Unit durationUnit;

  /** Whether {@link #dateOrder} was given for this column, and not for all. */
  private final boolean hasOwnDateOrder;

  private final boolean listsEpochColumns;
  private final boolean refusesRepeatedTimes;
  private final ZoneOffsets zone;
  private final TextFormat textFormat;
  private final NumberNormalizer numbers;

  /** Whether PostgreSQL's syntax has failed once. It only saves attempts and changes no value. */
  private boolean normalizesAll;

  private boolean hasAmbiguousPoint;

  ValueParser(Column column, ValueOptions options) {
    this(column, options, true);
  }

  /** Without {@code refusesRepeatedTimes}, such a local time has the later offset, as in SQL. */
  ValueParser(Column column, ValueOptions options, boolean refusesRepeatedTimes) {
    this.refusesRepeatedTimes = refusesRepeatedTimes;
    type = column.type();
    ColumnOptions columnOptions = options.getColumnOptions();
    String name = FieldLayout.normalizeName(column.name());
    dateOrder = columnOptions.dateOrders().getOrDefault(name, options.dateOrder());
    hasOwnDateOrder = columnOptions.dateOrders().containsKey(name);
    listsEpochColumns = columnOptions.listsEpochColumns();
    epochUnit = listsEpochColumns ? columnOptions.epochUnits().get(name) : options.epochUnit();
    durationUnit = options.durationUnit();
    zone = TimeZones.parseName(options.timeZone());
    textFormat = new TextFormat(zone);
    String separator =
        columnOptions.decimalSeparators().getOrDefault(name, options.decimalSeparator());
    numbers = new NumberNormalizer(type, separator);
    normalizesAll = type.kind().isNumeric() && separator.equals(",");
  }

  /** Returns whether a plain number still means what it means to PostgreSQL. */
  boolean allowsPlainNumbers() {
    return !normalizesAll;
  }

  /** Returns whether some number so far was like 1.234, and was read as a fraction. */
  boolean hasAmbiguousPoint() {
    return hasAmbiguousPoint;
  }

  /** Returns whether some number so far had no reading with a decimal point. */
  boolean hasDecimalComma() {
    return numbers.hasDecimalComma();
  }

  /** Returns the value of {@code bytes[start..end)} as {@link TextFormat#parseWord} does. */
  long parseWord(byte[] bytes, int start, int end) {
    hasAmbiguousPoint = hasAmbiguousPoint || numbers.hasAmbiguousPoint(bytes, start, end);
    boolean isDateTime = type.kind().isDateTime();
    if (!normalizesAll && (!isDateTime || DateNormalizer.isPlainIso(bytes, start, end))) {
      try {
        return parsePostgresSyntax(bytes, start, end);
      } catch (SqlException _) {
        normalizesAll = true;
      }
    }
    String value = normalizeSpaces(bytes, start, end);
    if (isDateTime) {
      return parseDateTime(
          listsEpochColumns && epochUnit == null
              ? DateNormalizer.completeCalendarDigits(value)
              : value);
    }
    byte[] text = normalizeValue(value);
    return textFormat.parseWord(type, text, 0, text.length);
  }

  /** Appends the value of {@code bytes[start..end)}, whatever its representation. */
  void parseInto(byte[] bytes, int start, int end, VectorBuilder output) {
    switch (type.getRepresentation()) {
      case LONG -> output.appendLong(parseWord(bytes, start, end));
      case DOUBLE -> output.appendDouble(Double.longBitsToDouble(parseWord(bytes, start, end)));
      default -> parseString(bytes, start, end, output);
    }
  }

  private void parseString(byte[] bytes, int start, int end, VectorBuilder output) {
    hasAmbiguousPoint = hasAmbiguousPoint || numbers.hasAmbiguousPoint(bytes, start, end);
    if (!normalizesAll) {
      try {
        textFormat.parseInto(type, bytes, start, end, output);
        return;
      } catch (SqlException _) {
        normalizesAll = true;
      }
    }
    byte[] text = normalizeValue(normalizeSpaces(bytes, start, end));
    textFormat.parseInto(type, text, 0, text.length, output);
  }

  private static String normalizeSpaces(byte[] bytes, int start, int end) {
    return SPACES.matcher(new String(bytes, start, end - start, UTF_8)).replaceAll(" ").strip();
  }

  private byte[] normalizeValue(String value) {
    if (!type.kind().isNumeric()) {
      return value.getBytes(UTF_8);
    }
    if (SHORT_DURATION.matcher(value).matches()) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "invalid input syntax: the duration may be hours and minutes, or minutes and seconds; write it as hh:mm:ss");
    }
    Matcher duration = DURATION.matcher(value);
    return (duration.matches() ? formatDuration(duration) : numbers.normalizeNumber(value))
        .getBytes(UTF_8);
  }

  /** Returns a match of {@link #DURATION} as a number of {@link #durationUnit}. */
  private String formatDuration(Matcher duration) {
    if (durationUnit == null) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "the column has no unit for a duration; use --duration-unit s, ms, us or ns");
    }
    Duration wholeMinutes =
        Duration.ofDays(duration.group(1) == null ? 0 : Long.parseLong(duration.group(1)))
            .plusHours(Long.parseLong(duration.group(2)))
            .plusMinutes(Long.parseLong(duration.group(3)));
    return new BigDecimal(duration.group(4))
        .add(BigDecimal.valueOf(wholeMinutes.toSeconds()))
        .scaleByPowerOfTen(durationUnit.getScale())
        .stripTrailingZeros()
        .toPlainString();
  }

  private long parseDateTime(String value) {
    if (epochUnit != null && EPOCH_NUMBER.matcher(value).matches()) {
      if (!listsEpochColumns) {
        EpochNumbers.checkUnambiguous(value, epochUnit);
      }
      BigDecimal micros =
          new BigDecimal(value)
              .scaleByPowerOfTen(ValueOptions.Unit.US.getScale() - epochUnit.getScale())
              .setScale(0, RoundingMode.FLOOR);
      // The conversion through a double saturates, and the range check then fails.
      return convertInstant(
          micros.precision() < 19 ? micros.longValue() : (long) micros.doubleValue());
    }
    String normalized = DateNormalizer.normalizeLayout(value);
    Matcher abbreviated = ABBREVIATION.matcher(normalized);
    if (type.kind() != TypeKind.DATE
        && !normalized.isEmpty()
        && Character.isLetter(normalized.charAt(normalized.length() - 1))
        && abbreviated.matches()) {
      byte[] local = normalizeDate(abbreviated.group(1) + abbreviated.group(3));
      long localTime = textFormat.parseWord(DataType.TIMESTAMP, local, 0, local.length);
      String abbreviation = Ascii.toUpperCase(abbreviated.group(2));
      OptionalLong instant = resolveAbbreviation(localTime, abbreviation);
      OptionalLong explicitInstant = parseExplicitInstant(local, 0, local.length);
      if (instant.isPresent()) {
        if (explicitInstant.isPresent() && !explicitInstant.equals(instant)) {
          throw SqlException.of(
              SqlState.INVALID_DATETIME_FORMAT,
              "the offset contradicts the meaning of %s in --time-zone",
              abbreviated.group(2));
        }
        return convertInstant(instant.getAsLong());
      }
      if (explicitInstant.isEmpty()) {
        checkAbbreviation(localTime, abbreviation);
      }
    }
    if (refusesRepeatedTimes && type.kind() != TypeKind.DATE && normalized.indexOf('/') >= 0) {
      checkRegionalTime(normalized);
    }
    byte[] text = normalizeDate(value);
    return parsePostgresSyntax(text, 0, text.length);
  }

  private void checkRegionalTime(String value) {
    Matcher regional = REGION.matcher(value);
    ZoneOffsets region = regional.matches() ? TimeZones.findZone(regional.group(2)) : null;
    if (region != null && !(type.kind() == TypeKind.TIMESTAMP && region.equals(zone))) {
      byte[] local = normalizeDate(regional.group(1));
      AmbiguousZones.checkNotRepeated(
          textFormat.parseWord(DataType.TIMESTAMP, local, 0, local.length), region);
    }
  }

  private byte[] normalizeDate(String value) {
    return DateNormalizer.normalizeDate(value, dateOrder, hasOwnDateOrder).getBytes(UTF_8);
  }

  /** Returns the instant that the load's zone means, or nothing if PostgreSQL's meaning applies. */
  private OptionalLong resolveAbbreviation(long localTime, String abbreviation) {
    // A local time that occurs twice has the earlier offset two hours before.
    for (int hours = 0; hours <= 2; hours += 2) {
      long instant = zone.toInstant(localTime) - TimeUnit.HOURS.toMicros(hours);
      if (zone.getAbbreviation(instant).equals(abbreviation)) {
        return OptionalLong.of(localTime - zone.getOffset(instant));
      }
    }
    return OptionalLong.empty();
  }

  /** Throws unless {@code abbreviation}, which the load's zone lacks, has only SQL's meaning. */
  private void checkAbbreviation(long localTime, String abbreviation) {
    if (AmbiguousZones.isAlwaysAmbiguous(abbreviation)) {
      throw SqlException.of(
          SqlState.INVALID_DATETIME_FORMAT,
          "the abbreviation %s is ambiguous; use --time-zone to name a zone that has it",
          abbreviation);
    }
    if (AmbiguousZones.hasLocalMeaning(abbreviation, zone, localTime)) {
      throw SqlException.of(
          SqlState.INVALID_DATETIME_FORMAT,
          "the abbreviation %s is ambiguous, since it has another meaning in --time-zone than in SQL; remove it for the former, or use --time-zone UTC for the latter",
          abbreviation);
    }
  }

  private long parsePostgresSyntax(byte[] bytes, int start, int end) {
    if (type.kind() != TypeKind.TIMESTAMP || isLocalIsoTimestamp(bytes, start, end)) {
      long value = textFormat.parseWord(type, bytes, start, end);
      if (refusesRepeatedTimes
          && type.kind() == TypeKind.TIMESTAMPTZ
          && !zone.isFixed()
          && zone.isRepeated(zone.toLocal(value))
          && parseExplicitInstant(bytes, start, end).isEmpty()) {
        AmbiguousZones.checkNotRepeated(zone.toLocal(value), zone);
      }
      return value;
    }
    if (zone.isUtc()) {
      return TextFormat.UTC.parseWord(DataType.TIMESTAMPTZ, bytes, start, end);
    }
    OptionalLong instant = parseExplicitInstant(bytes, start, end);
    return instant.isPresent()
        ? convertInstant(instant.getAsLong())
        : textFormat.parseWord(type, bytes, start, end);
  }

  /** Returns the instant of a value that has a zone of its own. */
  private static OptionalLong parseExplicitInstant(byte[] bytes, int start, int end) {
    // Only such a value is the same instant under two default zones.
    long value = TextFormat.UTC.parseWord(DataType.TIMESTAMPTZ, bytes, start, end);
    return value == OTHER_ZONE_FORMAT.parseWord(DataType.TIMESTAMPTZ, bytes, start, end)
        ? OptionalLong.of(value)
        : OptionalLong.empty();
  }

  private static boolean isLocalIsoTimestamp(byte[] bytes, int start, int end) {
    boolean isLocal =
        end - start >= ISO_TIMESTAMP_LENGTH && bytes[start + 13] == ':' && bytes[start + 16] == ':';
    for (int index = start + 17; isLocal && index < end; index++) {
      isLocal = bytes[index] >= '.' && bytes[index] <= '9';
    }
    return isLocal;
  }

  private long convertInstant(long instant) {
    long localTime = zone.toLocal(Timestamps.checkTimestamp(instant));
    return switch (type.kind()) {
      case TIMESTAMPTZ -> instant;
      case TIMESTAMP -> Timestamps.checkTimestamp(localTime);
      default -> Math.floorDiv(localTime, Timestamps.MICROS_PER_DAY);
    };
  }
}
