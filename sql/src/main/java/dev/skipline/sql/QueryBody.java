package dev.skipline.sql;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The part of a query that produces rows. */
public sealed interface QueryBody {
  /** A SELECT. */
  record Select(
      boolean distinct,
      List<Node> distinctOn,
      List<SelectItem> items,
      @Nullable FromItem from,
      @Nullable Node where,
      @Nullable GroupBy groupBy,
      @Nullable Node having,
      Map<String, WindowDefinition> windows)
      implements QueryBody {
    /** Returns a SELECT of {@code columnNames}, or of all columns if it is empty. */
    public static Select ofColumns(@Nullable FromItem from, List<String> columnNames) {
      List<SelectItem> items =
          columnNames.isEmpty()
              ? List.of(new SelectItem(new Node.Star(null), null))
              : columnNames.stream()
                  .map(name -> new SelectItem(new Node.ColumnName(null, name), null))
                  .toList();
      return new Select(false, List.of(), items, from, null, null, null, Map.of());
    }
  }

  /**
   * The grouping sets of a GROUP BY; a plain list of keys is one set.
   *
   * @param keys the nodes of the sets, each once and in the order of the text
   * @param distinct whether repeated sets count once
   */
  record GroupBy(List<Node> keys, List<List<Node>> sets, boolean distinct) {}

  record SelectItem(Node expression, @Nullable String alias) {}

  record Values(List<List<Node>> rows) implements QueryBody {}

  /** A left-associative chain of one set operator. */
  record SetOperation(SetOperator operator, List<Query> operands) implements QueryBody {}

  /** The operators without ALL remove duplicates. */
  enum SetOperator {
    UNION_ALL,
    UNION,
    INTERSECT_ALL,
    INTERSECT,
    EXCEPT_ALL,
    EXCEPT
  }
}
