package dev.skipline.benchmark.shape;

import dev.skipline.benchmark.data.GeneratedTable;
import dev.skipline.benchmark.query.PortableSql;
import java.util.List;

/**
 * Queries of one form that are timed together.
 *
 * @param label the suite's name, a dot, and a name within the suite
 * @param tables those that the queries may read besides the call records
 */
public record Shape(String label, List<PortableSql> queries, List<GeneratedTable> tables) {
  public String getSuiteName() {
    return label.substring(0, label.indexOf('.'));
  }
}
