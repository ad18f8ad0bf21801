package dev.skipline.planner.binder;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.DataType;
import dev.skipline.sql.Node;
import dev.skipline.sql.Query;
import dev.skipline.sql.QueryBody;
import dev.skipline.sql.TypeName;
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
  private final ExpressionFactory factory;
  private final IdentityHashMap<Object, Object> resolutions;
  private final IdentityHashMap<Expression, DataType> literalTypes;
  private final boolean ignoresCasts;
  private final IdentityHashMap<Object, Integer> idsBySyntax = new IdentityHashMap<>(2);
  private final Map<Object, Integer> idsByForm = new HashMap<>();
  private @Nullable CanonicalSyntax castlessView;
  private boolean hasZonedLiteral;

  CanonicalSyntax(ExpressionFactory factory) {
    this.factory = factory;
    resolutions = new IdentityHashMap<>(4);
    literalTypes = new IdentityHashMap<>(2);
    ignoresCasts = false;
  }

  private CanonicalSyntax(CanonicalSyntax source) {
    factory = source.factory;
    resolutions = source.resolutions;
    literalTypes = source.literalTypes;
    ignoresCasts = true;
  }

  /** Returns a view in which a cast equals its operand, so equal IDs imply no equal value. */
  CanonicalSyntax withoutCasts() {
    if (castlessView == null) {
      castlessView = new CanonicalSyntax(this);
    }
    return castlessView;
  }

  /** Records the type to which the untyped {@code literal} was coerced, so that '1' can equal 1. */
  void addCoercion(Expression literal, DataType type) {
    if (literal instanceof Constant(String _, _)) {
      literalTypes.putIfAbsent(literal, type);
      // An operand of a set operation is coerced twice, first to text.
      hasZonedLiteral |=
          Objects.requireNonNullElse(type.elementType(), type).equals(DataType.TIMESTAMPTZ);
    }
  }

  /** Whether a literal became a timestamptz, so that its value may depend on the time zone. */
  boolean hasZonedLiteral() {
    return hasZonedLiteral;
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
      if (meaning == null) {
        meaning = findSimplerForm(syntax);
      }
      id =
          meaning != null
              ? getId(meaning)
              : idsByForm.computeIfAbsent(createForm(syntax), _ -> idsByForm.size());
      idsBySyntax.put(syntax, id);
    }
    return id;
  }

  /**
   * Returns the typed constant of a literal, the operand of an ignored cast, the form to which
   * PostgreSQL's parser expands {@code syntax}, or null.
   */
  private @Nullable Object findSimplerForm(Object syntax) {
    return switch (syntax) {
      case Node.Literal(Constant value) ->
          factory.createCast(value, literalTypes.getOrDefault(value, value.type()));
      case Node.NumberLiteral(String text) -> {
        Constant value = factory.createNumericLiteral(text);
        yield factory.createCast(value, Parameters.removeModifiers(value.type()));
      }
      case Node.Cast cast when ignoresCasts -> cast.operand();
      // The string type of a cast decides how it compares, and the constant lacks that type.
      case Node.Cast(Node.Literal literal, TypeName target)
          when target.type().equals(literalTypes.get(literal.value()))
              && StringType.of(target.type()) == StringType.NONE
              && target.fractionDigits() == TypeName.ALL_FRACTION_DIGITS ->
          literal;
      case Node.Shorthand(_, Node.Operation expansion) when !expansion.name().equals("case") ->
          expansion;
      case Node.Operation(String name, List<Node> operands)
          when name.equals("in") && operands.size() == 2 ->
          new Node.Operation("=", operands);
      case Node.Operation(String name, List<Node> operands)
          when name.equals("not")
              && operands.getFirst() instanceof Node.Shorthand(_, Node.Operation test)
              && test.name().equals("in")
              && test.operands().size() == 2 ->
          new Node.Operation("<>", test.operands());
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
  static List<@Nullable Object> listComponents(Record tree) {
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
