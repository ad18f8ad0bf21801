package dev.skipline.integration.differential;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * A table, in both systems, with a unique {@code id}, the {@code load_index} of each row, and
 * random columns that include every storable type.
 */
final class RandomTable {
  static final List<ValueType> COLUMN_TYPES =
      List.copyOf(EnumSet.complementOf(EnumSet.of(ValueType.INTERVAL)));

  final String name;
  final List<RandomColumn> columns = new ArrayList<>();
  final Instant center;

  /** The declared time column or, if the table has none, some other date or timestamp column. */
  final RandomColumn timeColumn;

  private final DifferentialSession session;
  private final RandomSource random;
  private int rowCount;

  RandomTable(
      String name, boolean declaresTimeColumn, DifferentialSession session, RandomSource random)
      throws SQLException {
    this.name = name;
    this.session = session;
    this.random = random;
    center = ValueType.drawNotableInstant(random);
    Collections.nCopies(2, COLUMN_TYPES).forEach(types -> types.forEach(this::defineColumn));
    timeColumn =
        chooseColumn(
            random.chooseOne(
                List.of(
                    ValueType.TIMESTAMPTZ,
                    ValueType.TIMESTAMPTZ,
                    ValueType.TIMESTAMP,
                    ValueType.DATE)));
    StringJoiner options = new StringJoiner(", ");
    if (declaresTimeColumn) {
      options.add("time_column = '" + timeColumn.name + "'");
    }
    if (random.drawBoolean(0.8)) {
      options.add("cluster_by = '" + chooseColumnNames(2) + "'");
    }
    session.createTable(
        name,
        "id integer, load_index integer, "
            + columns.stream().map(RandomColumn::getDefinition).collect(Collectors.joining(", ")),
        options.toString());
  }

  int getRowCount() {
    return rowCount;
  }

  RandomColumn chooseColumn(ValueType type) {
    return chooseColumn(column -> column.type == type);
  }

  RandomColumn chooseColumn(Predicate<RandomColumn> condition) {
    return random.chooseOne(columns.stream().filter(condition).toList());
  }

  /** Returns a comma-separated list of 1 to {@code maxCount} distinct columns. */
  String chooseColumnNames(int maxCount) {
    return String.join(
        ", ",
        new LinkedHashSet<>(random.drawList(1, maxCount, () -> random.chooseOne(columns).name)));
  }

  /** Returns a column, with probability {@code columnProbability}, or else a literal. */
  String generateLeaf(ValueType type, double columnProbability) {
    if (type == ValueType.INTERVAL) {
      return type.formatLiteral(
          random.drawBoolean(0.5) ? type.drawEdgeValue(random) : type.drawValue(random, center));
    }
    RandomColumn column = chooseColumn(type);
    return random.drawBoolean(columnProbability)
        ? column.name
        : type.formatLiteral(random.drawBoolean(0.03) ? null : column.drawSearchValue());
  }

  void addColumn() throws SQLException {
    session.executeOnBoth(
        "ALTER TABLE "
            + name
            + " ADD COLUMN "
            + defineColumn(random.chooseOne(COLUMN_TYPES)).getDefinition());
  }

  /** Adds load {@code loadIndex} of {@code loadCount}, with each column's own distribution. */
  void addLoad(int loadIndex, int loadCount, int loadRowCount) throws IOException, SQLException {
    columns.forEach(RandomColumn::startLoad);
    addLoad(
        loadIndex,
        loadRowCount,
        (column, row) ->
            column.generateValue((loadIndex + (double) row / loadRowCount) / loadCount));
  }

  void addLoad(
      int loadIndex, int loadRowCount, BiFunction<RandomColumn, Integer, String> valueGenerator)
      throws IOException, SQLException {
    StringBuilder csv = new StringBuilder();
    for (int row = 0; row < loadRowCount; row++) {
      csv.append(rowCount++).append(',').append(loadIndex);
      for (RandomColumn column : columns) {
        String value = valueGenerator.apply(column, row);
        csv.append(value == null ? "," : ",\"" + value.replace("\"", "\"\"") + '"');
      }
      csv.append('\n');
    }
    session.executeOnSkipline("SET skipline.load_id = '" + name + "-" + loadIndex + "'");
    session.loadCsv(name, csv.toString());
  }

  /** Makes the next load replace load {@code loadIndex}. */
  void replaceWithNextLoad(int loadIndex) throws SQLException {
    session.executeOnPostgres("DELETE FROM " + name + " WHERE load_index = " + loadIndex);
    session.executeOnSkipline("SET skipline.replace_load_id = '" + name + "-" + loadIndex + "'");
  }

  void removeLoad(int loadIndex) throws SQLException {
    session.executeOnPostgres("DELETE FROM " + name + " WHERE load_index = " + loadIndex);
    session.executeOnSkipline(
        "ALTER TABLE " + name + " DROP LOAD '" + name + "-" + loadIndex + "'");
  }

  private RandomColumn defineColumn(ValueType type) {
    columns.add(new RandomColumn(type.getSymbol() + "_" + columns.size(), type, random, center));
    return columns.getLast();
  }
}
