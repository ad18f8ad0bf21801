package dev.skipline.planner.binder;

import com.google.common.base.Ascii;
import dev.skipline.sql.Node;
import dev.skipline.sql.Query;
import dev.skipline.sql.QueryBody;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's names for result columns that have no alias. */
final class OutputNames {
  private OutputNames() {}

  static String deriveName(Node node) {
    String name = findDefiniteName(node);
    if (name != null) {
      return name;
    }
    return switch (node) {
      case Node.Cast cast -> cast.target().name();
      case Node.Collate collate -> deriveName(collate.operand());
      case Node.Shorthand shorthand -> deriveName(shorthand.expansion());
      case Node.Operation operation when operation.name().equals("case") -> "case";
      default -> "?column?";
    };
  }

  /** Returns a name that survives an enclosing cast or CASE, if {@code node} has one. */
  private static @Nullable String findDefiniteName(Node node) {
    return switch (node) {
      case Node.ColumnName column -> column.name();
      case Node.FunctionCall call -> call.name();
      case Node.FieldAccess access -> access.field();
      case Node.Cast cast -> findDefiniteName(cast.operand());
      case Node.Collate collate -> findDefiniteName(collate.operand());
      case Node.Shorthand shorthand -> findDefiniteName(shorthand.expansion());
      case Node.Operation operation ->
          switch (operation.name()) {
            case "array" -> "array";
            case "case" -> findDefiniteName(operation.operands().getLast());
            case "subscript" -> findDefiniteName(operation.operands().getFirst());
            default -> null;
          };
      case Node.Subquery subquery ->
          subquery.kind() == Node.SubqueryKind.SCALAR
              ? deriveFirstName(subquery.query())
              : Ascii.toLowerCase(subquery.kind().name());
      default -> null;
    };
  }

  private static String deriveFirstName(Query query) {
    return switch (query.body()) {
      case QueryBody.Select select -> {
        QueryBody.SelectItem item = select.items().getFirst();
        yield item.alias() != null ? item.alias() : deriveName(item.expression());
      }
      case QueryBody.SetOperation operation -> deriveFirstName(operation.operands().getFirst());
      case QueryBody.Values _ -> "column1";
    };
  }
}
