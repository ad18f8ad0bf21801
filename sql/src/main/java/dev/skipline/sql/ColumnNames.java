package dev.skipline.sql;

import com.google.common.collect.Sets;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the column names in an expression, including those of its subqueries. */
public final class ColumnNames {
  /** Stands for {@code alias.*}. */
  public static final String ALL = "*";

  private final Set<String> names = new HashSet<>();
  private final Set<Object> visited = Sets.newIdentityHashSet();

  private boolean hasSubquery;

  private ColumnNames() {}

  public static ColumnNames collectNames(Node node) {
    ColumnNames collector = new ColumnNames();
    collector.visitValue(node);
    return collector;
  }

  public Set<String> getNames() {
    return names;
  }

  public boolean hasSubquery() {
    return hasSubquery;
  }

  /** Follows record components, so that no clause that the syntax tree gains can be missed. */
  private void visitValue(@Nullable Object value) {
    hasSubquery |= value instanceof Node.Subquery;
    switch (value) {
      case Node.ColumnName column -> names.add(column.name());
      case Node.Star star when star.qualifier() != null -> names.add(ALL);
      case Node.Literal _ -> {}
      case Collection<?> elements -> elements.forEach(this::visitValue);
      case Map<?, ?> entries -> visitValue(entries.values());
      case Record record when visited.add(record) -> {
        for (RecordComponent component : record.getClass().getRecordComponents()) {
          try {
            visitValue(component.getAccessor().invoke(record));
          } catch (ReflectiveOperationException failure) {
            throw new LinkageError(failure.getMessage(), failure);
          }
        }
      }
      case null, default -> {}
    }
  }
}
