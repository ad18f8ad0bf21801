package dev.skipline.catalog.state;

import com.google.common.collect.Maps;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.View;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The dependencies of views on other relations, in the working copy of a state. */
final class ViewGraph {
  private static final int MAX_DEPTH = 50;

  private final StateEditor editor;

  ViewGraph(StateEditor editor) {
    this.editor = editor;
  }

  /** Returns the names of the views that pass {@code test}. */
  List<String> selectViews(Predicate<View> test) {
    return List.copyOf(Maps.filterValues(editor.namespace.views(), test::test).keySet());
  }

  /** Returns the views that read any of {@code relationNames} directly and are not among them. */
  List<String> listReaders(Collection<String> relationNames) {
    Set<String> names = Set.copyOf(relationNames);
    return selectViews(view -> streamSourceNames(view).anyMatch(names::contains)).stream()
        .filter(name -> !names.contains(name))
        .toList();
  }

  /** Returns {@code viewNames} and the views that read them, directly or not. */
  Set<String> collectDependents(Collection<String> viewNames) {
    Set<String> names = new HashSet<>(viewNames);
    for (List<String> readers = listReaders(names);
        !readers.isEmpty();
        readers = listReaders(names)) {
      names.addAll(readers);
    }
    return names;
  }

  /** Drops {@code viewNames} and their dependents. */
  void dropViews(Collection<String> viewNames) {
    if (!viewNames.isEmpty()) {
      Set<String> names = collectDependents(viewNames);
      editor.namespace = editor.namespace.copyWith(copy -> copy.views.keySet().removeAll(names));
    }
  }

  /** Drops {@code dependents} if it {@code cascades}, and otherwise throws unless there is none. */
  void dropDependents(List<String> dependents, boolean cascades, String droppedObject) {
    if (!cascades && !dependents.isEmpty()) {
      throw TableRules.createDependencyError(droppedObject, "view", dependents.getFirst());
    }
    dropViews(dependents);
  }

  /** Returns the names of the projections that views read. */
  Set<String> collectReadProjections() {
    Map<String, View> views = editor.namespace.views();
    return views.values().stream()
        .flatMap(ViewGraph::streamSourceNames)
        .filter(name -> !views.containsKey(name) && !editor.tables.containsKey(name))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Throws if a view still reads one of {@code projectionNames} that no longer exists. */
  void checkSourcesRemain(Set<String> projectionNames) {
    for (String name : projectionNames) {
      if (!TableRules.hasRelation(editor, name)) {
        dropDependents(listReaders(List.of(name)), false, "materialized view \"" + name + "\"");
      }
    }
  }

  /** Makes the views follow a renamed relation. */
  void renameSources(String name, String newName) {
    editor.namespace =
        editor.namespace.copyWith(copy ->
            copy.views.replaceAll((_, view) ->
                view.readsRelation(name)
                    ? view.withSources(
                        view.sources().stream()
                            .map(source ->
                                source.denotesRelation(name) ? source.withName(newName) : source)
                            .toList())
                    : view));
  }

  /** The views must have no cycle. */
  void checkDepth() {
    Map<String, Integer> depths = new HashMap<>();
    for (String name : editor.namespace.views().keySet()) {
      if (computeDepth(name, depths) > MAX_DEPTH) {
        throw SqlException.of(
            SqlState.STATEMENT_TOO_COMPLEX,
            "view \"%s\" would have more than %d levels of views",
            name,
            MAX_DEPTH);
      }
    }
  }

  private int computeDepth(String name, Map<String, Integer> depths) {
    View view = editor.namespace.views().get(name);
    if (view == null) {
      return 0;
    }
    Integer depth = depths.get(name);
    if (depth == null) {
      depth =
          1
              + streamSourceNames(view)
                  .mapToInt(source -> computeDepth(source, depths))
                  .max()
                  .orElse(0);
      depths.put(name, depth);
    }
    return depth;
  }

  private static Stream<String> streamSourceNames(View view) {
    return view.sources().stream()
        .filter(source -> !source.isSystemRelation())
        .map(View.Source::name);
  }
}
