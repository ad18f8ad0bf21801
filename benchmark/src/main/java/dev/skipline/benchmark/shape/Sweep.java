package dev.skipline.benchmark.shape;

import com.google.common.base.Splitter;
import dev.skipline.benchmark.mix.SqlTemplate;
import dev.skipline.benchmark.query.PortableSql;
import java.util.ArrayList;
import java.util.List;

/** Each type, operator, function and aggregate as a filter, a key and an argument, on all rows. */
final class Sweep {
  private Sweep() {}

  static List<Shape> listShapes() {
    List<Shape> shapes = new ArrayList<>();
    for (List<String> entry : readEntries("expressions")) {
      String name = entry.get(0);
      String threshold = entry.get(1);
      String expression = entry.get(2);
      String predicate = threshold.isEmpty() ? expression : "(" + expression + ") > " + threshold;
      String aggregate =
          threshold.isEmpty()
              ? "count(*) FILTER (WHERE %s)"
              : threshold.contains("'") ? "max(%s)" : "sum(%s)";
      shapes.add(createShape(name + ".filter", "SELECT count(*) FROM calls WHERE " + predicate));
      shapes.add(
          createShape(
              name + ".key",
              "SELECT %s AS key_value, count(*) FROM calls GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10"
                  .formatted(expression)));
      shapes.add(
          createShape(
              name + ".argument", "SELECT " + aggregate.formatted(expression) + " FROM calls"));
    }
    for (List<String> entry : readEntries("aggregates")) {
      String name = entry.get(0);
      String aggregate = entry.get(2);
      shapes.add(
          createShape(
              name + ".filter",
              "SELECT count(*) FROM (SELECT tower_id FROM calls GROUP BY 1 HAVING %s > %s) selected"
                  .formatted(aggregate, entry.get(1))));
      shapes.add(
          createShape(
              name + ".key",
              "SELECT %s AS key_value FROM calls GROUP BY tower_id ORDER BY 1 DESC NULLS LAST LIMIT 10"
                  .formatted(aggregate)));
      shapes.add(
          createShape(
              name + ".result",
              "SELECT network_type, %s FROM calls GROUP BY 1".formatted(aggregate)));
    }
    return shapes;
  }

  private static Shape createShape(String name, String sql) {
    return new Shape("sweep." + name, List.of(new PortableSql(sql)), List.of());
  }

  private static List<List<String>> readEntries(String fileName) {
    return SqlTemplate.readResource("shapes/" + fileName + ".txt")
        .lines()
        .filter(line -> !line.isBlank() && !line.startsWith("#"))
        .map(Splitter.on(';').limit(3).trimResults()::splitToList)
        .toList();
  }
}
