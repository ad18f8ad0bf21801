package dev.skipline.integration.differential;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.postgresql.core.Oid;
import org.postgresql.jdbc.PgResultSet;

/**
 * The rows or the error of one query. Values are compared as text, with two exceptions chosen by
 * the column name. In {@code key...} columns, values that SQL considers equal (0 and -0, 1.0 and
 * 1.00) match, since either may represent a group. {@code approximate...} columns match within a
 * relative tolerance, for floating-point results that depend on the order of summation or the math
 * library.
 */
record QueryOutcome(
    List<String> names, List<Integer> typeOids, List<List<String>> rows, SQLException error) {
  static QueryOutcome executeQuery(Connection connection, String sql) {
    List<String> names = new ArrayList<>();
    List<Integer> typeOids = new ArrayList<>();
    List<List<String>> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      PgResultSet result = statement.executeQuery(sql).unwrap(PgResultSet.class);
      for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
        names.add(result.getMetaData().getColumnLabel(column));
        typeOids.add(
            result.getColumnOID(column) == Oid.VARCHAR ? Oid.TEXT : result.getColumnOID(column));
      }
      while (result.next()) {
        List<String> row = new ArrayList<>();
        for (int i = 0; i < names.size(); i++) {
          String value = result.getString(i + 1);
          row.add(
              value != null && names.get(i).startsWith("key")
                  ? normalizeValue(value, typeOids.get(i))
                  : value);
        }
        rows.add(row);
      }
      return new QueryOutcome(names, typeOids, rows, null);
    } catch (SQLException error) {
      return new QueryOutcome(names, typeOids, rows, error);
    }
  }

  /** Includes 54000, which {@code chr(0)} raises. */
  boolean hasDataError() {
    return error != null && error.getSQLState().matches("22...|54000");
  }

  /** Describes the first difference from {@code expected}, if there is one. */
  Optional<String> findDifference(QueryOutcome expected, boolean isOrdered) {
    if (error != null || expected.error != null) {
      boolean matches =
          error != null
              && expected.error != null
              && error.getSQLState().equals(expected.error.getSQLState());
      return matches
          ? Optional.empty()
          : describeDifference("outcome", expected.summarize(), summarize());
    }
    if (!names.equals(expected.names)) {
      return describeDifference("column names", expected.names, names);
    }
    if (!typeOids.equals(expected.typeOids)) {
      return describeDifference("type OIDs", expected.typeOids, typeOids);
    }
    List<List<String>> expectedRows = isOrdered ? expected.rows : expected.sortRows();
    List<List<String>> actualRows = isOrdered ? rows : sortRows();
    for (int row = 0; row < Math.min(expectedRows.size(), actualRows.size()); row++) {
      for (int column = 0; column < names.size(); column++) {
        if (!valuesMatch(
            column, expectedRows.get(row).get(column), actualRows.get(row).get(column))) {
          return describeDifference("row " + row, expectedRows.get(row), actualRows.get(row));
        }
      }
    }
    return rows.size() == expected.rows.size()
        ? Optional.empty()
        : describeDifference("row count", expected.summarize(), summarize());
  }

  private static String normalizeValue(String value, int typeOid) {
    return switch (typeOid) {
      case Oid.NUMERIC -> new BigDecimal(value).stripTrailingZeros().toPlainString();
      case Oid.FLOAT4, Oid.FLOAT8 -> value.equals("-0") ? "0" : value;
      default -> value;
    };
  }

  private boolean isApproximate(int column) {
    return names.get(column).startsWith("approximate");
  }

  private boolean valuesMatch(int column, String expected, String actual) {
    if (Objects.equals(expected, actual)) {
      return true;
    }
    double tolerance = typeOids.get(column) == Oid.FLOAT4 ? 1e-3 : 1e-9;
    return expected != null
        && actual != null
        && isApproximate(column)
        && Math.abs(Double.parseDouble(actual) / Double.parseDouble(expected) - 1) <= tolerance;
  }

  private List<List<String>> sortRows() {
    Comparator<List<String>> order = (_, _) -> 0;
    for (int column :
        IntStream.range(0, names.size()).filter(index -> !isApproximate(index)).toArray()) {
      order =
          order.thenComparing(
              row -> row.get(column), Comparator.nullsLast(Comparator.naturalOrder()));
    }
    return rows.stream().sorted(order).toList();
  }

  private String summarize() {
    return error != null
        ? error.getSQLState() + " " + error.getMessage()
        : rows.size() + " rows " + rows.subList(0, Math.min(3, rows.size()));
  }

  private static Optional<String> describeDifference(
      String subject, Object expected, Object actual) {
    return Optional.of("%s%n    expected %s%n    actual   %s".formatted(subject, expected, actual));
  }
}
