package dev.skipline.core.function;

import static dev.skipline.core.type.Timestamps.MICROS_PER_HOUR;
import static dev.skipline.core.type.Timestamps.MICROS_PER_MINUTE;
import static dev.skipline.core.type.Timestamps.MICROS_PER_SECOND;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.Decimals;
import dev.skipline.core.type.Timestamps;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A date and time template of {@code to_char}, {@code to_timestamp} and {@code to_date}. */
final class DateTimeTemplate {
  /** Each keyword precedes those that are its prefixes. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?is)(FM)?(HH24|HH12|HH|MI|SSSSS|SSSS|SS|MS|US|FF[1-6]|[AP]M|[AP]\\.M\\.|BC|AD|B\\.C\\.|A\\.D\\.|Y,YYY|Y{1,4}"
              + "|MONTH|MON|MM|DAY|DY|DDD|DD|D|IDDD|ID|IW|IY{0,3}|WW|W|CC|J|Q|RM|TZH|TZM|TZ|OF|FX|TM(?=MON|DAY|DY))(TH)?"
              + "|\"([^\"]*)\"?|\\\\(\")|(.)");

  /**
   * A keyword or literal text.
   *
   * @param keyword in upper case; empty for a literal
   * @param text the token as written
   * @param ordinalSuffix "th", "TH" or empty
   */
  record Token(String keyword, String text, boolean fillMode, String ordinalSuffix) {
    /** Returns the number of digits, or 0 if the token is not numeric. */
    int getWidth() {
      return switch (keyword) {
        case "US" -> 6;
        case "MS" -> 3;
        case "HH24", "HH12", "TZM" -> 2;
        case "ID", "SSSS", "SSSSS" -> 1;
        case "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" -> keyword.charAt(2) - '0';
        case "YYYY",
            "YYY",
            "YY",
            "Y",
            "IYYY",
            "IYY",
            "IY",
            "I",
            "MM",
            "DDD",
            "DD",
            "D",
            "HH",
            "MI",
            "SS",
            "IW",
            "WW",
            "W",
            "CC",
            "J",
            "Q" ->
            keyword.length();
        default -> 0;
      };
    }

    SqlException createUnsupportedError() {
      return SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "template pattern \"%s\" is not supported by this function",
          text);
    }
  }

  private final List<Token> tokens = new ArrayList<>();

  DateTimeTemplate(String template) {
    Matcher matcher = TOKEN.matcher(template);
    while (matcher.find()) {
      String keyword = matcher.group(2);
      if (keyword != null) {
        tokens.add(
            new Token(
                keyword.toUpperCase(Locale.ROOT),
                keyword,
                matcher.group(1) != null,
                Objects.requireNonNullElse(matcher.group(3), "")));
      }
      for (int group = 4; group <= 6; group++) {
        String literal = matcher.group(group);
        if (literal != null) {
          tokens.add(new Token("", literal, false, ""));
        }
      }
    }
  }

  List<Token> getTokens() {
    return tokens;
  }

  /**
   * Formats a local time whose UTC offset is {@code offset}; {@code zone} is null if it has none.
   */
  @Nullable String formatTime(long local, long offset, @Nullable ZoneId zone) {
    StringBuilder output = new StringBuilder();
    for (Token token : tokens) {
      if (token.getWidth() > 0) {
        appendNumber(output, token, extractNumber(token, local, offset));
      } else {
        output.append(formatText(token, local, offset, zone));
      }
    }
    return tokens.isEmpty() ? null : output.toString();
  }

  private static long extractNumber(Token token, long local, long offset) {
    LocalDate date = Timestamps.toLocalDate(local);
    long time = Timestamps.getMicroOfDay(local);
    long yearModulus =
        token.getWidth() < 4 ? Decimals.getPowerOfTen(token.getWidth()) : Long.MAX_VALUE;
    return switch (token.keyword()) {
      case "HH24" -> time / MICROS_PER_HOUR;
      case "HH12", "HH" -> (time / MICROS_PER_HOUR + 11) % 12 + 1;
      case "MI" -> time / MICROS_PER_MINUTE % 60;
      case "SS" -> time / MICROS_PER_SECOND % 60;
      case "SSSS", "SSSSS" -> time / MICROS_PER_SECOND;
      case "YYYY", "YYY", "YY", "Y" -> Timestamps.toYearOfEra(date.getYear()) % yearModulus;
      case "IYYY", "IYY", "IY", "I" ->
          Math.abs(DateTimeField.ISOYEAR.extractFromTime(local)) % yearModulus;
      case "MM" -> date.getMonthValue();
      case "DDD" -> date.getDayOfYear();
      case "DD" -> date.getDayOfMonth();
      case "D" -> DateTimeField.DOW.extractFromTime(local) + 1;
      case "ID" -> DateTimeField.ISODOW.extractFromTime(local);
      case "IW" -> DateTimeField.WEEK.extractFromTime(local);
      case "WW" -> Math.ceilDiv(date.getDayOfYear(), 7);
      case "W" -> Math.ceilDiv(date.getDayOfMonth(), 7);
      case "CC" -> DateTimeField.CENTURY.extractFromTime(local);
      case "Q" -> DateTimeField.QUARTER.extractFromTime(local);
      case "J" -> date.toEpochDay() - Timestamps.MIN_DATE;
      case "TZM" -> Math.abs(offset) / MICROS_PER_MINUTE % 60;
      default -> time % MICROS_PER_SECOND / Decimals.getPowerOfTen(6 - token.getWidth());
    };
  }

  static boolean isFraction(String keyword) {
    return keyword.equals("MS") || keyword.equals("US") || keyword.startsWith("FF");
  }

  private static void appendNumber(StringBuilder output, Token token, long value) {
    long magnitude = Math.abs(value);
    String digits = Long.toString(magnitude);
    int width = token.fillMode() && !isFraction(token.keyword()) ? 0 : token.getWidth();
    output
        .append(value < 0 ? "-" : "")
        .repeat('0', Math.max(0, width - digits.length()))
        .append(digits);
    if (!token.ordinalSuffix().isEmpty()) {
      int index = magnitude / 10 % 10 == 1 || magnitude % 10 > 3 ? 0 : (int) (magnitude % 10);
      output.append(matchCase(List.of("TH", "ST", "ND", "RD").get(index), token.ordinalSuffix()));
    }
  }

  private static String formatText(Token token, long local, long offset, @Nullable ZoneId zone) {
    if (token.keyword().isEmpty()) {
      return token.text();
    }
    LocalDate date = Timestamps.toLocalDate(local);
    boolean isMorning = Timestamps.getMicroOfDay(local) < 12 * MICROS_PER_HOUR;
    String text =
        switch (token.keyword()) {
          case "MONTH" -> padName(date.getMonth().name(), token);
          case "MON" -> date.getMonth().name().substring(0, 3);
          case "DAY" -> padName(date.getDayOfWeek().name(), token);
          case "DY" -> date.getDayOfWeek().name().substring(0, 3);
          case "AM", "PM" -> isMorning ? "AM" : "PM";
          case "A.M.", "P.M." -> isMorning ? "A.M." : "P.M.";
          case "BC", "AD" -> date.getYear() > 0 ? "AD" : "BC";
          case "TZH" -> formatOffset(offset).substring(0, 3);
          case "OF" -> formatOffset(offset);
          case "TZ" ->
              zone == null
                  ? ""
                  : zone instanceof ZoneOffset
                      ? (offset == 0 ? "UTC" : formatOffset(offset))
                      : DateTimeFormatter.ofPattern("zzz", Locale.US)
                          .format(
                              Instant.ofEpochSecond(
                                      Math.floorDiv(local - offset, MICROS_PER_SECOND))
                                  .atZone(zone));
          default -> throw token.createUnsupportedError();
        };
    return matchCase(text, token.text());
  }

  private static String padName(String name, Token token) {
    return token.fillMode() ? name : name + " ".repeat(9 - name.length());
  }

  private static String formatOffset(long offset) {
    long minutes = Math.abs(offset) / MICROS_PER_MINUTE;
    return String.format(
            Locale.ROOT, "%s%02d:%02d", offset < 0 ? "-" : "+", minutes / 60, minutes % 60)
        .replace(":00", "");
  }

  /** Converts upper-case {@code text} to the capitalization of {@code example}. */
  private static String matchCase(String text, String example) {
    if (Character.isLowerCase(example.charAt(0))) {
      return text.toLowerCase(Locale.ROOT);
    }
    return Character.isLowerCase(example.charAt(1)) ? StringFunctions.capitalizeWords(text) : text;
  }
}
