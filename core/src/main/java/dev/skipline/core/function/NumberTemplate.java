package dev.skipline.core.function;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A numeric {@code to_char} template of the form {@code [FM]9,990.09[%]}. */
record NumberTemplate(
    boolean fillMode, String integerPattern, @Nullable String fractionPattern, String suffix) {
  private static final Pattern SYNTAX = Pattern.compile("(FM)?([09][09,]*)(?:\\.([09]+))?( ?%?)");

  static NumberTemplate parseTemplate(String template) {
    Matcher matcher =
        SYNTAX.matcher(template.toUpperCase(Locale.ROOT).replace('G', ',').replace('D', '.'));
    if (template.length() > 100 || !matcher.matches()) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "numeric template \"%s\" is not of the supported form [FM]9,990.09[%%]",
          template);
    }
    return new NumberTemplate(
        matcher.group(1) != null,
        requireNonNull(matcher.group(2)),
        matcher.group(3),
        requireNonNull(matcher.group(4)));
  }

  String formatNumber(BigDecimal value) {
    int scale = fractionPattern == null ? 0 : fractionPattern.length();
    BigDecimal rounded = value.setScale(scale, RoundingMode.HALF_UP);
    String digits = rounded.unscaledValue().abs().toString();
    String pattern =
        fractionPattern == null ? integerPattern : integerPattern + "." + fractionPattern;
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
    int end = output.length;
    while (fillMode
        && end > integerPattern.length()
        && output[end - 1] == '0'
        && pattern.charAt(end - 1) == '9') {
      end--;
    }
    String number =
        remaining > 0
            ? pattern.replace('9', '#').replace('0', '#')
            : new String(output, start, end - start);
    String signed = (rounded.signum() < 0 ? "-" : "") + (number.equals(".") ? "0." : number);
    return (fillMode ? "" : " ".repeat(pattern.length() + 1 - signed.length())) + signed + suffix;
  }
}
