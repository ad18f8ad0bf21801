package dev.skipline.planner.binder;

import com.google.common.collect.Sets;
import dev.skipline.core.task.Cancellation;
import dev.skipline.sql.Node;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Searches syntax trees. It follows record components, so that no clause can be missed. */
final class SyntaxNodes {
  private SyntaxNodes() {}

  /** Returns the nodes of {@code type} in {@code syntax}, which is a record or a collection. */
  static <T extends Node> List<T> listNodes(Object syntax, Class<T> type) {
    List<T> nodes = new ArrayList<>();
    // Shorthand shares its operands.
    Set<Object> visited = Sets.newIdentityHashSet();
    Deque<Object> pending = new ArrayDeque<>(List.of(syntax));
    while (!pending.isEmpty()) {
      Object value = pending.pop();
      if (value instanceof Record && !visited.add(value)) {
        continue;
      }
      if (type.isInstance(value)) {
        nodes.add(type.cast(value));
      }
      Collection<?> children =
          switch (value) {
            case Node.Literal _ -> List.of();
            case Record tree -> CanonicalSyntax.listComponents(tree);
            case Collection<?> items -> items;
            case Map<?, ?> entries -> entries.values();
            default -> List.of();
          };
      Cancellation.checkCurrent();
      children.stream().filter(Objects::nonNull).forEach(pending::add);
    }
    return nodes;
  }

  static boolean containsSubquery(Object syntax) {
    return !listNodes(syntax, Node.Subquery.class).isEmpty();
  }
}
