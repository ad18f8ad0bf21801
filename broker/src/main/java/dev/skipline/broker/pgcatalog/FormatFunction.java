package dev.skipline.broker.pgcatalog;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TextFormat;
import dev.skipline.engine.plan.BrokerFunction;
import dev.skipline.sql.Identifiers;
import dev.skipline.sql.SqlLimits;
import java.util.Collections;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** {@code format(template, values...)}, whose values arrive in their text output form. */
final class FormatFunction {
  private static final int MAX_ARGUMENTS = 100;
  private static final int MAX_LENGTH = 1 << 24;

  /** {@code %[position$][-][width | *[position$]]type} */
  private static final Pattern SPECIFIER =
      Pattern.compile("%(?:%|(?:(\\d++)\\$)?(-*+)(?:(\\d++)|(\\*)(?:(\\d++)\\$)?)?([sIL]))?");

  static final BrokerFunction DEFINITION =
      new BrokerFunction(
          Collections.nCopies(MAX_ARGUMENTS, DataType.TEXT),
          1,
          DataType.TEXT,
          false,
          false,
          arguments ->
              arguments.hasValue(0) ? new FormatFunction(arguments).expandTemplate() : null);

  private final BrokerFunction.Arguments arguments;
  private int position;

  private FormatFunction(BrokerFunction.Arguments arguments) {
    this.arguments = arguments;
  }

  private String expandTemplate() {
    StringBuilder output = new StringBuilder();
    Matcher specifier = SPECIFIER.matcher(arguments.getText(0));
    while (specifier.find()) {
      specifier.appendReplacement(output, "");
      output.append(specifier.group().equals("%%") ? "%" : expandSpecifier(specifier));
      checkLength(output.length());
    }
    TaskMemory.chargeBytes(output.length());
    return specifier.appendTail(output).toString();
  }

  private String expandSpecifier(Matcher specifier) {
    if (specifier.group(6) == null) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "a format() specifier must end in s, I or L; use %% for a percent sign");
    }
    String widthText =
        specifier.group(4) == null ? specifier.group(3) : readArgument(specifier.group(5));
    long width = widthText == null ? 0 : parseInteger(widthText);
    String value = readArgument(specifier.group(1));
    String text =
        switch (specifier.group(6)) {
          case "s" -> value == null ? "" : value;
          case "L" -> value == null ? "NULL" : quoteLiteral(value);
          default -> {
            if (value == null) {
              throw new SqlException(
                  SqlState.NULL_VALUE_NOT_ALLOWED,
                  "null values cannot be formatted as an SQL identifier");
            }
            yield Identifiers.quoteIdentifier(value);
          }
        };
    checkLength(Math.abs(width));
    String padding =
        " ".repeat((int) Math.max(0, Math.abs(width) - text.codePointCount(0, text.length())));
    return width < 0 || !specifier.group(2).isEmpty() ? text + padding : padding + text;
  }

  /** Returns the argument at {@code explicitPosition}, or else the one after the last read. */
  private @Nullable String readArgument(@Nullable String explicitPosition) {
    position = explicitPosition == null ? position + 1 : (int) parseInteger(explicitPosition);
    if (position < 1 || position >= arguments.values().size()) {
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE, "format() has no argument %d", position);
    }
    return (String) arguments.values().get(position);
  }

  private static long parseInteger(String text) {
    return (Long) TextFormat.UTC.parseValue(DataType.INTEGER, text);
  }

  static String quoteLiteral(String text) {
    return (text.contains("\\") ? "E'" : "'") + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  private static void checkLength(long length) {
    SqlLimits.checkCount(length, MAX_LENGTH, "characters in the result of format()");
  }
}
