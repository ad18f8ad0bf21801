package dev.skipline.sql;

import com.google.common.collect.Lists;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.ArrayList;
import java.util.List;

/** Parses GROUP BY, and expands ROLLUP, CUBE and GROUPING SETS into a list of grouping sets. */
final class GroupByParser {
  private static final int MAX_SET_COUNT = 4096;
  private static final int MAX_CUBE_ELEMENTS = 12;

  private final TokenStream tokens;
  private final ExpressionParser expressions;
  private final List<Node> keyNodes = new ArrayList<>();

  GroupByParser(TokenStream tokens, ExpressionParser expressions) {
    this.tokens = tokens;
    this.expressions = expressions;
  }

  /** The sets of the clause are the cross product of the sets of its items. */
  QueryBody.GroupBy parseGroupBy() {
    boolean distinct = !tokens.accept("all") && tokens.accept("distinct");
    List<List<List<Node>>> items = tokens.readList(this::parseItem);
    long setCount = 1;
    long keyCount = 0;
    for (List<List<Node>> sets : items) {
      setCount *= sets.size();
      keyCount += sets.stream().mapToInt(List::size).max().orElse(0);
      checkSetCount(setCount);
    }
    SqlLimits.checkCount(keyCount, SqlLimits.MAX_COLUMNS, "GROUP BY items");
    return new QueryBody.GroupBy(
        keyNodes,
        Lists.cartesianProduct(items).stream().map(GroupByParser::concatenateKeys).toList(),
        distinct);
  }

  private List<List<Node>> parseItem() {
    if (tokens.accept("(", ")")) {
      return List.of(List.of());
    }
    List<List<Node>> sets = new ArrayList<>();
    if (tokens.accept("grouping", "sets", "(")) {
      tokens.enterNesting();
      do {
        sets.addAll(parseItem());
        checkSetCount(sets.size());
      } while (tokens.accept(","));
      tokens.exitNesting();
    } else if (tokens.accept("rollup", "(")) {
      List<List<Node>> elements = parseElements();
      for (int length = elements.size(); length >= 0; length--) {
        sets.add(concatenateKeys(elements.subList(0, length)));
      }
    } else if (tokens.accept("cube", "(")) {
      List<List<Node>> elements = parseElements();
      SqlLimits.checkCount(elements.size(), MAX_CUBE_ELEMENTS, "CUBE elements");
      Lists.cartesianProduct(elements.stream().map(keys -> List.of(keys, List.<Node>of())).toList())
          .forEach(subset -> sets.add(concatenateKeys(subset)));
    } else {
      return List.of(parseElement());
    }
    tokens.expect(")");
    return sets;
  }

  private List<List<Node>> parseElements() {
    List<List<Node>> elements = tokens.readList(this::parseElement);
    SqlLimits.checkCount(concatenateKeys(elements).size(), SqlLimits.MAX_COLUMNS, "GROUP BY items");
    return elements;
  }

  /** Parses one key, or several in parentheses. */
  private List<Node> parseElement() {
    Node key = expressions.parseExpression();
    List<Node> keys = key instanceof Node.RowConstructor row ? row.fields() : List.of(key);
    keyNodes.addAll(keys);
    return keys;
  }

  private static List<Node> concatenateKeys(List<List<Node>> elements) {
    return elements.stream().flatMap(List::stream).toList();
  }

  private static void checkSetCount(long setCount) {
    if (setCount > MAX_SET_COUNT) {
      throw SqlException.of(
          SqlState.STATEMENT_TOO_COMPLEX,
          "too many grouping sets present (maximum %d)",
          MAX_SET_COUNT);
    }
  }
}
