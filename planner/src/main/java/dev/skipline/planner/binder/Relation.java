package dev.skipline.planner.binder;

import com.google.common.collect.Lists;
import dev.skipline.core.access.Securable;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.engine.plan.Plan;
import dev.skipline.sql.Node;
import dev.skipline.sql.RelationName;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A bound FROM item: its plan and the names under which its columns are visible. */
record Relation(Plan plan, List<NamedColumn> columns) {
  static final Relation SINGLE_ROW = new Relation(Plan.Values.SINGLE_ROW, List.of());

  /**
   * A visible column.
   *
   * @param qualifiedOnly whether USING merged it into another column, which owns the plain name
   * @param deniedRelation the relation of the column, if the reader may not select it
   */
  record NamedColumn(
      @Nullable RelationName relation,
      String name,
      Expression value,
      StringType stringType,
      boolean qualifiedOnly,
      @Nullable Securable deniedRelation) {
    /** The value becomes NULL, so that nothing can read it even without {@link #checkReadable}. */
    NamedColumn denyAccess(Securable source) {
      return new NamedColumn(
          relation,
          name,
          new Expression.Constant(null, value.type()),
          stringType,
          qualifiedOnly,
          source);
    }

    void checkReadable() {
      if (deniedRelation != null) {
        throw SqlException.of(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "permission denied for column \"%s\" of %s",
            name,
            deniedRelation);
      }
    }

    NamedColumn withName(RelationName newRelation, String newName) {
      return new NamedColumn(newRelation, newName, value, stringType, false, deniedRelation);
    }

    boolean matchesQualifier(@Nullable String qualifier) {
      if (qualifier == null) {
        return !qualifiedOnly;
      }
      return relation != null
          && (qualifier.equals(relation.name()) || qualifier.equals(relation.toString()));
    }
  }

  static Relation of(BoundQuery query, @Nullable RelationName name) {
    return of(query.plan(), name, query.names(), query.stringTypes());
  }

  static Relation of(Plan plan, @Nullable RelationName name, List<String> columnNames) {
    return of(
        plan,
        name,
        columnNames,
        Lists.transform(plan.outputs(), output -> StringType.of(output.type())));
  }

  static Relation of(
      Plan plan,
      @Nullable RelationName name,
      List<String> columnNames,
      List<StringType> stringTypes) {
    List<NamedColumn> columns = new ArrayList<>(columnNames.size());
    for (ColumnReference output : plan.outputs()) {
      int index = columns.size();
      columns.add(
          new NamedColumn(
              name, columnNames.get(index), output, stringTypes.get(index), false, null));
    }
    return new Relation(plan, columns);
  }

  /** Renames the relation and its leading columns. */
  Relation withAlias(String alias, List<String> columnNames) {
    List<NamedColumn> visible = expandStar(null);
    if (columnNames.size() > visible.size()) {
      throw SqlException.of(
          SqlState.INVALID_COLUMN_REFERENCE,
          "table \"%s\" has %d columns available but %d columns specified",
          alias,
          visible.size(),
          columnNames.size());
    }
    RelationName relation = new RelationName(null, alias);
    List<NamedColumn> renamed = new ArrayList<>(visible.size());
    for (NamedColumn column : visible) {
      String name =
          renamed.size() < columnNames.size() ? columnNames.get(renamed.size()) : column.name;
      renamed.add(column.withName(relation, name));
    }
    return new Relation(plan, renamed);
  }

  Set<RelationName> listNames() {
    return columns.stream()
        .map(NamedColumn::relation)
        .filter(Objects::nonNull)
        .collect(Collectors.toSet());
  }

  List<NamedColumn> expandStar(@Nullable String qualifier) {
    return columns.stream().filter(column -> column.matchesQualifier(qualifier)).toList();
  }

  /** Whether {@code syntax}, which has no subquery, names one of the columns. */
  boolean isReadBy(Node syntax) {
    return SyntaxNodes.listNodes(syntax, Node.ColumnName.class).stream()
        .anyMatch(name -> findNamedColumn(name) != null);
  }

  /** Implements {@link EnclosingScope.ColumnResolver} for a clause that allows no aggregate. */
  @Nullable Expression findColumn(Node node) {
    if (!(node instanceof Node.ColumnName name)) {
      if (isReadBy(node)) {
        throw new SqlException(
            SqlState.GROUPING_ERROR,
            "aggregate functions are not allowed in the FROM or WHERE clause of their own query");
      }
      return null;
    }
    NamedColumn column = findNamedColumn(name);
    return column == null ? null : column.value();
  }

  @Nullable NamedColumn findNamedColumn(Node.ColumnName name) {
    NamedColumn match = null;
    for (NamedColumn column : columns) {
      if (column.name.equals(name.name()) && column.matchesQualifier(name.qualifier())) {
        if (match != null) {
          throw SqlException.of(
              SqlState.AMBIGUOUS_COLUMN, "column reference \"%s\" is ambiguous", name.name());
        }
        match = column;
      }
    }
    if (match == null && name.qualifier() != null && !expandStar(name.qualifier()).isEmpty()) {
      throw SqlException.of(
          SqlState.UNDEFINED_COLUMN, "column %s.%s does not exist", name.qualifier(), name.name());
    }
    if (match != null) {
      match.checkReadable();
    }
    return match;
  }

  static SqlException createMissingTableError(String qualifier) {
    return SqlException.of(
        SqlState.UNDEFINED_TABLE, "missing FROM-clause entry for table \"%s\"", qualifier);
  }
}
