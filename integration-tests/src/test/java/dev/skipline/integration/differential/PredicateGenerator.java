package dev.skipline.integration.differential;

import java.util.List;
import java.util.function.Supplier;

/** Generates WHERE clauses, most of them in the forms that pruning and indexes act on. */
record PredicateGenerator(RandomTable table, RandomSource random, ExpressionGenerator expressions) {
  String generatePredicate(int depth) {
    if (depth == 0 || random.drawBoolean(0.4)) {
      return switch (random.drawInt(0, 6)) {
        case 0 -> expressions.generateExpression(ValueType.BOOLEAN, 2);
        case 1 -> generateTimeRange();
        default -> generateColumnTest(random.chooseOne(table.columns));
      };
    }
    String operand = generatePredicate(depth - 1);
    return "("
        + switch (random.drawInt(0, 6)) {
          case 0 -> "NOT " + operand;
          case 1 -> operand + expand(" IS {not} {TRUE;FALSE}");
          default -> operand + expand(" {AND;AND;OR} ") + generatePredicate(depth - 1);
        }
        + ")";
  }

  String generateTimeRange() {
    RandomColumn column = table.timeColumn;
    List<String> bounds =
        random.drawList(2, 2, () -> ValueType.quoteValue(column.drawValue(0))).stream()
            .sorted()
            .toList();
    return "("
        + column.name
        + expand(" {>;>=} ")
        + bounds.get(0)
        + " AND "
        + column.name
        + expand(" {<;<=} ")
        + bounds.get(1)
        + ")";
  }

  /** Compares a function of {@code column} with the same function of values that it holds. */
  String generateColumnTest(RandomColumn column) {
    String function =
        random.drawBoolean(0.6) ? "$" : "(" + expand(getFunctionTemplate(column.type)) + ")";
    Supplier<String> constants =
        () -> {
          String value = random.drawBoolean(0.02) ? null : column.drawSearchValue();
          return function.equals("$") && random.drawBoolean(0.5)
              ? ValueType.quoteValue(value)
              : function.replace("$", column.type.formatLiteral(value));
        };
    return "("
        + function.replace("$", column.name)
        + switch (random.drawInt(0, 9)) {
          case 0 -> expand(" IS {not} NULL");
          case 1 -> expand(" IS {not} DISTINCT FROM ") + constants.get();
          case 2 -> expand(" {not} BETWEEN ") + constants.get() + " AND " + constants.get();
          case 3 ->
              expand(" {not} IN (")
                  + String.join(
                      ", ", random.drawList(1, random.drawBoolean(0.1) ? 80 : 4, constants))
                  + ")";
          case 4 -> " = " + constants.get();
          case 5, 6 -> generateMixedTypeTest(column, function, constants);
          default -> expand(" {comparison} ") + constants.get();
        }
        + ")";
  }

  private String generateMixedTypeTest(
      RandomColumn column, String function, Supplier<String> constants) {
    String value = column.drawSearchValue();
    if (!function.equals("$") || column.type == ValueType.BOOLEAN) {
      return " <> " + constants.get();
    }
    if (column.type == ValueType.TEXT) {
      int prefixEnd =
          value.offsetByCodePoints(0, random.drawInt(0, value.codePointCount(0, value.length())));
      return expand(" {not} LIKE ")
          + ValueType.quoteValue(
              value.substring(0, prefixEnd).replace("\\", "\\\\") + expand("{%;%;_%;%a;}"));
    }
    return expand(" {comparison} ")
        + column.type.formatLiteral(value)
        + expand(
            column.type.isDateTime()
                ? "::{date;timestamp;timestamptz}"
                : column.type.isExactNumber()
                    ? "{::numeric;::real;::float8; + 0.5; - 0.000001; + 4294967296.0}"
                    : "::float8");
  }

  /** Returns functions of {@code $}: monotonic ones, and others that resemble them. */
  private static String getFunctionTemplate(ValueType type) {
    return switch (type) {
      case BOOLEAN -> "{NOT $;$::integer;coalesce($, {true;false})}";
      case SMALLINT ->
          "{$ {+;-;*;/;%} {factor};{factor} - $;$ * {decimal};abs($::integer);$::text;coalesce($, 0)}";
      case INTEGER, BIGINT ->
          "{$ {/;%} {10;1000;(-7)};$::{numeric;real;float8;text};$ {+;*;/} {decimal};coalesce($, -1)}";
      case NUMERIC ->
          "{{floor;ceil;round;trunc;abs;-}($);round($, 1);$::{bigint;float8};$ {+;-;*;/} {factor};floor($ / 60)}";
      case REAL, DOUBLE -> "{{floor;abs;-}($);$::float8;$ + 1;coalesce($, 0)}";
      case TEXT -> "{{lower;length}($);left($, 2);$::varchar(2);coalesce($, '')}";
      case DATE ->
          "{$ + 7;$::{timestamp;timestamptz};date_trunc('{week;month}', $);extract({date_field} from $);$ - date '2000-01-01'}";
      default ->
          "{$::{date;date;timestamp;timestamptz};date_trunc('{unit}', $);date_bin({stride}, $, '2001-01-01');extract({{date_field};hour} from $)"
              + ";$ AT TIME ZONE {zone};($ AT TIME ZONE {zone})::date;$ + interval '1 {hour;day;month}';floor(extract(epoch from $) / 300) * 300}";
    };
  }

  private String expand(String template) {
    return expressions.expandTemplate(template, 0);
  }
}
