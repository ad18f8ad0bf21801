package dev.skipline.formats;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.formats.ValueOptions.DateOrder;
import dev.skipline.formats.ValueOptions.Unit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ValueOptions} that are given as lists of {@code COLUMN=VALUE}. The keys are
 * {@linkplain FieldLayout#normalizeName normalized} column names.
 *
 * @param listsEpochColumns whether no column but those of {@code epochUnits} counts from 1970
 */
public record ColumnOptions(
    Map<String, DateOrder> dateOrders,
    Map<String, String> decimalSeparators,
    Map<String, Unit> epochUnits,
    boolean listsEpochColumns) {
  static final ColumnOptions NONE = new ColumnOptions(Map.of(), Map.of(), Map.of(), false);

  /** A value may be a comma, which also separates the elements. */
  private static final Pattern ELEMENT = Pattern.compile("([^=,]+)=(,|[^=,]+)(?:,(?!$)|$)");

  /** Removes the options that are lists from {@code options}. Returns null if there are none. */
  static @Nullable ColumnOptions removeOptions(Map<String, String> options) {
    boolean hasNoEpochColumn = options.remove("epoch_unit", "none");
    Map<String, Unit> epochUnits =
        removeList(
            options, "epoch_unit", unit -> InputOptions.parseEnum("epoch_unit", unit, Unit.class));
    ColumnOptions result =
        new ColumnOptions(
            removeList(
                options,
                "date_order",
                order -> InputOptions.parseEnum("date_order", order, DateOrder.class)),
            removeList(options, "decimal_separator", InputOptions::checkDecimalSeparator),
            epochUnits,
            hasNoEpochColumn || !epochUnits.isEmpty());
    return result.equals(NONE) ? null : result;
  }

  private static <V> Map<String, V> removeList(
      Map<String, String> options, String name, Function<String, V> parseValue) {
    Map<String, V> values = new TreeMap<>();
    if (!options.getOrDefault(name, "").contains("=")) {
      return values;
    }
    String list = InputOptions.removeText(options, name, "");
    Matcher element = ELEMENT.matcher(list);
    for (int start = 0; start < list.length(); start = element.end()) {
      if (!element.region(start, list.length()).lookingAt()
          || values.put(
                  FieldLayout.normalizeName(element.group(1)), parseValue.apply(element.group(2)))
              != null) {
        throw InputOptions.createValueError(
            name, list, "one value, or a list of COLUMN=VALUE with distinct columns");
      }
    }
    return values;
  }

  /** Throws unless each name is that of exactly one of {@code columns}. */
  void checkNames(List<Column> columns) {
    for (String name :
        Stream.of(dateOrders.keySet(), decimalSeparators.keySet(), epochUnits.keySet())
            .flatMap(Set::stream)
            .toList()) {
      long columnCount =
          columns.stream()
              .filter(column -> FieldLayout.normalizeName(column.name()).equals(name))
              .count();
      if (columnCount != 1) {
        throw SqlException.of(
            SqlState.UNDEFINED_COLUMN,
            "an option names the column \"%s\", which matches %d columns of the load",
            name,
            columnCount);
      }
    }
  }
}
