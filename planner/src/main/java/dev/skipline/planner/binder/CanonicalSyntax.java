package dev.skipline.planner.binder;

import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.task.Cancellation;
import dev.skipline.sql.Node;
import dev.skipline.sql.Query;
import dev.skipline.sql.QueryBody;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gives equal IDs to bound syntax trees that differ only in spelling, such as x and t.x. */
final class CanonicalSyntax {
  private final IdentityHashMap<Object, Object> resolutions;
  private final boolean ignoresLiteralTypes;
  private final IdentityHashMap<Object, Integer> idsBySyntax = new IdentityHashMap<>(2);
  private final Map<Object, Integer> idsByForm = new HashMap<>();

  CanonicalSyntax() {
    this(new IdentityHashMap<>(4), false);
  }

  private CanonicalSyntax(
      IdentityHashMap<Object, Object> resolutions, boolean ignoresLiteralTypes) {
    this.resolutions = resolutions;
    this.ignoresLiteralTypes = ignoresLiteralTypes;
  }

  /**
   * Returns a view in which 1, '1' and '1'::bigint are equal, so equal IDs imply no equal value.
   */
  CanonicalSyntax withoutLiteralTypes() {
    return new CanonicalSyntax(resolutions, true);
  }

  /** Records that {@code syntax} denotes {@code meaning}, which must be equal in all passes. */
  void addResolution(Object syntax, Object meaning) {
    resolutions.putIfAbsent(syntax, meaning);
  }

  int getId(@Nullable Object syntax) {
    if (syntax == null) {
      return -1;
    }
    // Shorthand shares its operands, so a traversal without this cache takes exponential time.
    Integer id = idsBySyntax.get(syntax);
    if (id == null) {
      Cancellation.checkCurrent();
      Object meaning = resolutions.get(syntax);
      if (meaning == null && ignoresLiteralTypes) {
        meaning = findLiteralText(syntax);
      }
      id =
          meaning != null
              ? getId(meaning)
              : idsByForm.computeIfAbsent(createForm(syntax), _ -> idsByForm.size());
      idsBySyntax.put(syntax, id);
    }
    return id;
  }

  private static @Nullable String findLiteralText(Object syntax) {
    return switch (syntax) {
      case Node.Literal(Constant(String text, _)) -> text;
      case Node.NumberLiteral(String text) -> text;
      case Node.Cast cast -> findLiteralText(cast.operand());
      default -> null;
    };
  }

  private Object createForm(Object syntax) {
    List<?> components =
        switch (syntax) {
          case List<?> list -> list;
          case Map<?, ?> map -> List.of(List.copyOf(map.keySet()), List.copyOf(map.values()));
          case QueryBody.SelectItem(Node expression, String alias) ->
              List.of(
                  expression,
                  Objects.requireNonNullElse(alias, OutputNames.deriveName(expression)));
          case Query.CommonTable(String name, var columnNames, var sharing, Query query) ->
              List.of(name, columnNames, sharing == Query.Sharing.RECURSIVE, query);
          case Node.Operation(String name, List<Node> operands) ->
              List.of(name.equals("!=") ? "<>" : name, operands);
          case Record tree
              when tree.getClass().getPackageName().equals(Node.class.getPackageName()) ->
              listComponents(tree);
          default -> null;
        };
    if (components == null) {
      return syntax;
    }
    List<Object> form = new ArrayList<>();
    form.add(syntax instanceof Record ? syntax.getClass() : List.class);
    for (Object component : components) {
      form.add(getId(component));
    }
    return form;
  }

  /** Reflection ensures that no clause is left out of the comparison. */
  private static List<@Nullable Object> listComponents(Record tree) {
    List<@Nullable Object> components = new ArrayList<>();
    for (RecordComponent component : tree.getClass().getRecordComponents()) {
      try {
        components.add(component.getAccessor().invoke(tree));
      } catch (ReflectiveOperationException failure) {
        throw new IllegalStateException("cannot read syntax component " + component, failure);
      }
    }
    return components;
  }
}
