package dev.skipline.sql;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A parsed query: WITH, a body, ORDER BY, LIMIT and OFFSET. */
public record Query(
    List<CommonTable> commonTables,
    QueryBody body,
    List<OrderItem> order,
    @Nullable Node limit,
    @Nullable Node offset)
    implements SqlStatement {
  /** One query of a WITH clause. */
  public record CommonTable(String name, List<String> columnNames, Sharing sharing, Query query) {
    /** Ignores any {@code sharing} but RECURSIVE, since it depends on the rest of the statement. */
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof CommonTable table
          && name.equals(table.name)
          && columnNames.equals(table.columnNames)
          && (sharing == Sharing.RECURSIVE) == (table.sharing == Sharing.RECURSIVE)
          && query.equals(table.query);
    }

    @Override
    public int hashCode() {
      return query.hashCode();
    }
  }

  /** Whether the references to a CTE share one execution of it. */
  public enum Sharing {
    /** The text has at most one reference. */
    SINGLE_REFERENCE,
    /** NOT MATERIALIZED. */
    IF_VOLATILE,
    IF_NEEDED,
    /** MATERIALIZED. */
    ALWAYS,
    /** The query refers to itself, and runs once. */
    RECURSIVE
  }

  static Query of(QueryBody body) {
    return new Query(List.of(), body, List.of(), null, null);
  }

  /**
   * Returns a query for {@code columnNames} of {@code table}, or for all columns if it is empty.
   */
  public static Query ofTable(RelationName table, List<String> columnNames) {
    return of(QueryBody.Select.ofColumns(new FromItem.Named(table), columnNames));
  }
}
