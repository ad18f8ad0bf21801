package dev.skipline.broker.session;

import static java.util.Objects.requireNonNull;

import dev.skipline.broker.copy.DeleteExecutor;
import dev.skipline.broker.copy.InsertExecutor;
import dev.skipline.broker.query.QueryProcessor;
import dev.skipline.planner.binder.BindContext;
import dev.skipline.planner.binder.BoundQuery;
import dev.skipline.sql.Query;
import dev.skipline.sql.SqlStatement;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the query that a statement runs. */
final class StatementQueries {
  private StatementQueries() {}

  static boolean hasQuery(SqlStatement statement) {
    return statement instanceof SqlStatement.Delete delete
        ? delete.readsRows()
        : findQuery(statement) != null;
  }

  static boolean mayReadTables(SqlStatement statement) {
    return statement instanceof SqlStatement.Insert insert
        ? insert.readsRelations()
        : hasQuery(statement);
  }

  static Function<BindContext, BoundQuery> createBinder(
      SqlStatement statement, QueryProcessor processor) {
    if (statement instanceof SqlStatement.Delete delete) {
      return new DeleteExecutor(delete, processor).createBinder();
    }
    Query query = requireNonNull(findQuery(statement));
    return statement instanceof SqlStatement.Insert insert
        ? InsertExecutor.createBinder(insert, processor)
        : pass -> pass.bindQuery(query);
  }

  private static @Nullable Query findQuery(SqlStatement statement) {
    return switch (statement) {
      case Query query -> query;
      case SqlStatement.DeclareCursor declare -> declare.query();
      case SqlStatement.CopyTo copy -> copy.query();
      case SqlStatement.Explain explain -> explain.query();
      case SqlStatement.Insert insert -> insert.query();
      case SqlStatement.CreateTableAs create -> create.query();
      default -> null;
    };
  }
}
