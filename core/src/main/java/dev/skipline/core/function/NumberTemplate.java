package dev.skipline.core.function;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A numeric {@code to_char} template: {@code [text][FM][text][sign]9,990.09[sign|PR|TH][text]}.
 *
 * @param integerPattern digits and commas
 * @param fractionPattern digits; empty if there is no decimal point
 * @param sign S, MI, PL, SG, PR or empty
 * @param ordinalSuffix "th", "TH" or empty
 */
record NumberTemplate(
    boolean fillMode,
    String prefix,
    String integerPattern,
    String fractionPattern,
    String sign,
    boolean isSignTrailing,
    String ordinalSuffix,
    String suffix) {
  private static final int MAX_LENGTH = 100;

  /** Quoted text, and characters that start no pattern. */
  private static final String TEXT = "(?:\"(?:[^\"\\\\]|\\\\.)*+\"|[^\"\\\\09,.A-Za-z])*+";

  private static final Pattern SYNTAX =
      Pattern.compile(
          "(?s)(?<prefix>%1$s)(?:(?<fill>FM|fm)(?<infix>%1$s))?(?<leading>%2$s)?"
                  .formatted(TEXT, "SG|sg|MI|mi|PL|pl|[Ss](?![Gg])")
              + "(?<integer>[09][09,Gg]*)(?:[.Dd](?<fraction>[09]+))?"
              + "(?:(?<trailing>SG|sg|MI|mi|PL|pl|PR|pr|S|s)|(?<ordinal>TH|th))?(?<suffix>%s)"
                  .formatted(TEXT));

  static NumberTemplate parseTemplate(String template) {
    Matcher matcher = SYNTAX.matcher(template);
    if (template.length() > MAX_LENGTH
        || !matcher.matches()
        || (matcher.group("trailing") != null
            && (matcher.group("leading") != null
                || !Character.isDigit(template.charAt(matcher.start("trailing") - 1))))) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "numeric template \"%s\" is not of the supported form [\"text\"][FM][sign]9,990.09[sign|PR|TH][\"text\"]",
          template);
    }
    return new NumberTemplate(
        matcher.group("fill") != null,
        removeQuotes(getGroup(matcher, "prefix") + getGroup(matcher, "infix")),
        requireNonNull(matcher.group("integer")).replaceAll("[Gg]", ","),
        getGroup(matcher, "fraction"),
        Ascii.toUpperCase(getGroup(matcher, "leading") + getGroup(matcher, "trailing")),
        matcher.group("trailing") != null,
        getGroup(matcher, "ordinal"),
        removeQuotes(getGroup(matcher, "suffix")));
  }

  String formatNumeric(BigDecimal value) {
    BigDecimal rounded = value.setScale(fractionPattern.length(), RoundingMode.HALF_UP);
    return formatDigits(rounded.abs(), rounded.signum() < 0);
  }

  /** Omits the fraction digits beyond {@code significantDigits}. Keeps the sign of a zero. */
  String formatFloatingPoint(double value, int significantDigits) {
    if (!Double.isFinite(value)) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED, "cannot format %s with a numeric template", value);
    }
    BigDecimal magnitude = new BigDecimal(Math.abs(value));
    int integerDigits = magnitude.setScale(0, RoundingMode.HALF_EVEN).precision();
    int scale = Math.clamp((long) significantDigits - integerDigits, 0, fractionPattern.length());
    if (scale < fractionPattern.length()
        && (fillMode || isSignTrailing || !suffix.isEmpty() || scale == 0)) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the template asks for more than %d significant digits of %s; cast the value to numeric",
          significantDigits,
          value);
    }
    NumberTemplate shortened =
        new NumberTemplate(
            fillMode,
            prefix,
            integerPattern,
            fractionPattern.substring(0, scale),
            sign,
            isSignTrailing,
            ordinalSuffix,
            suffix);
    return shortened.formatDigits(
        magnitude.setScale(scale, RoundingMode.HALF_EVEN), Math.copySign(1, value) < 0);
  }

  /** {@code magnitude} has as many fraction digits as the template. */
  private String formatDigits(BigDecimal magnitude, boolean isNegative) {
    String pattern =
        fractionPattern.isEmpty() ? integerPattern : integerPattern + "." + fractionPattern;
    String number = fillPattern(pattern, magnitude.unscaledValue());
    String blank = fillMode ? "" : " ";
    String explicitSign = isNegative ? "-" : "+";
    // This sign moves with the first digit; the marker has a column of its own.
    String floatingSign =
        switch (sign) {
          case "S" -> isSignTrailing ? "" : explicitSign;
          case "PR" -> isNegative ? "<" : blank;
          case "MI", "SG" -> "";
          default -> isNegative ? "-" : blank;
        };
    String marker =
        switch (sign) {
          case "S" -> isSignTrailing ? explicitSign : "";
          case "PR" -> isNegative ? ">" : blank;
          case "MI" -> isNegative ? "-" : blank;
          case "PL" -> isNegative ? blank : "+";
          case "SG" -> explicitSign;
          default -> "";
        };
    String padded =
        Strings.padStart(
            floatingSign + number, fillMode ? 0 : pattern.length() + floatingSign.length(), ' ');
    boolean isOrdinal =
        !ordinalSuffix.isEmpty()
            && !isNegative
            && fractionPattern.isEmpty()
            && !number.contains("#");
    return prefix
        + (isSignTrailing ? padded + marker : marker + padded)
        + (isOrdinal
            ? DateTimeTemplate.formatOrdinalSuffix(
                magnitude.remainder(BigDecimal.valueOf(100)).longValue(), ordinalSuffix)
            : "")
        + suffix;
  }

  /** Returns the number without sign and padding, or with # for each digit if it does not fit. */
  private String fillPattern(String pattern, BigInteger unscaledValue) {
    String digits = unscaledValue.toString();
    char[] output = pattern.toCharArray();
    int remaining = digits.length();
    int start =
        integerPattern.contains("0") ? integerPattern.indexOf('0') : integerPattern.length();
    for (int i = output.length - 1; i >= 0; i--) {
      if (Character.isDigit(output[i])) {
        start = remaining > 0 ? Math.min(start, i) : start;
        output[i] = remaining > 0 ? digits.charAt(--remaining) : '0';
      }
    }
    if (remaining > 0) {
      return pattern.replace('9', '#').replace('0', '#');
    }
    int end = output.length;
    while (fillMode
        && end > integerPattern.length()
        && output[end - 1] == '0'
        && pattern.charAt(end - 1) == '9') {
      end--;
    }
    String number = new String(output, start, end - start);
    return number.equals(".") ? "0." : number;
  }

  private static String getGroup(Matcher matcher, String name) {
    return requireNonNullElse(matcher.group(name), "");
  }

  private static String removeQuotes(String text) {
    StringBuilder output = new StringBuilder();
    int position = 0;
    while (position < text.length()) {
      char character = text.charAt(position++);
      if (character == '"') {
        position = DateTimeTemplate.readQuotedText(text, position, output);
      } else {
        output.append(character);
      }
    }
    return output.toString();
  }
}
