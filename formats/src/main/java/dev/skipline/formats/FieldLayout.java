package dev.skipline.formats;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Maps the fields of an input to table columns.
 *
 * @param fieldIndexes the field of each of {@code columns}
 * @param unnamedFields fields under an empty header cell, which must be empty too
 * @param trailingFieldCount the blank fields that follow {@code fieldCount} in a row of data
 */
public record FieldLayout(
    int fieldCount,
    List<Column> columns,
    List<Integer> fieldIndexes,
    List<Integer> unnamedFields,
    int trailingFieldCount) {
  private static final Pattern SEPARATORS = Pattern.compile("[\\s\\p{Z}_-]+");

  static FieldLayout matchByPosition(List<Column> columns) {
    return new FieldLayout(
        columns.size(), columns, IntStream.range(0, columns.size()).boxed().toList(), List.of(), 0);
  }

  /** Matches each name exactly, or else by its {@linkplain #normalizeName normalized form}. */
  static FieldLayout matchByName(
      List<String> names, List<Column> candidates, InputOptions options, InputReport report) {
    Map<String, List<Column>> columnsByName =
        candidates.stream().collect(Collectors.groupingBy(column -> normalizeName(column.name())));
    Map<Column, Integer> fields = new LinkedHashMap<>();
    List<Integer> unnamedFields = new ArrayList<>();
    List<String> unknownNames = new ArrayList<>();
    for (int field = 0; field < names.size(); field++) {
      String name = field == 0 ? resolveFirstName(names, columnsByName.keySet()) : names.get(field);
      List<Column> matches = columnsByName.getOrDefault(normalizeName(name), List.of());
      if (matches.size() > 1) {
        matches = matches.stream().filter(column -> column.name().equals(name)).toList();
      }
      if (!matches.isEmpty()) {
        if (fields.put(matches.getFirst(), field) != null) {
          throw SqlException.of(
              SqlState.DUPLICATE_COLUMN,
              "%s: column \"%s\" appears more than once",
              options.fileName(),
              matches.getFirst().name());
        }
      } else if (name.isBlank() && !options.ignoresExtraColumns()) {
        unnamedFields.add(field);
      } else {
        unknownNames.add(InputErrors.quoteValue(name));
      }
    }
    if (fields.isEmpty() || !(unknownNames.isEmpty() || options.ignoresExtraColumns())) {
      throw SqlException.of(
          SqlState.UNDEFINED_COLUMN,
          "%s: the table has no column %s%s",
          options.fileName(),
          unknownNames.stream().limit(10).collect(Collectors.joining(", ")),
          fields.isEmpty() ? "" : "; use --ignore-extra-columns to load the other columns");
    }
    if (!unknownNames.isEmpty()) {
      report.addNotice("skipped columns that the table lacks: " + String.join(", ", unknownNames));
    }
    return new FieldLayout(
        names.size(), List.copyOf(fields.keySet()), List.copyOf(fields.values()), unnamedFields, 0);
  }

  /** Returns the first name, without a # that marks the header as a comment. */
  private static String resolveFirstName(List<String> names, Set<String> columnNames) {
    String name = names.getFirst();
    if (!name.startsWith("#") || columnNames.contains(normalizeName(name))) {
      return name;
    }
    String unmarkedName = normalizeName(name.substring(1));
    return columnNames.contains(unmarkedName)
            && names.stream().map(FieldLayout::normalizeName).noneMatch(unmarkedName::equals)
        ? name.substring(1)
        : name;
  }

  FieldLayout withTrailingFieldCount(int count) {
    return new FieldLayout(fieldCount, columns, fieldIndexes, unnamedFields, count);
  }

  /** Drops letter case and word separators, so that "Tower ID" equals tower_id. */
  public static String normalizeName(String name) {
    return SEPARATORS.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
  }
}
