package dev.skipline.planner.database;

import dev.skipline.core.access.Rights;
import dev.skipline.core.schema.Column;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table computed on the broker, such as a system table. Rows hold boxed values. */
public record VirtualTable(String schemaName, String name, List<Column> columns, RowSource source) {
  /** Produces the rows that {@code rights} allow. */
  public interface RowSource {
    Stream<List<@Nullable Object>> streamRows(Snapshot snapshot, Rights rights);
  }
}
