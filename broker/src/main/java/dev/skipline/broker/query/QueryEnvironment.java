package dev.skipline.broker.query;

import dev.skipline.broker.pgcatalog.ComputedTable;
import dev.skipline.broker.statement.RunningStatement;
import dev.skipline.engine.plan.BrokerFunction;
import dev.skipline.engine.spill.SpillSpace;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SearchPath;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The tables, functions and spill space that a session gives its queries. */
public interface QueryEnvironment {
  SpillSpace getSpillSpace();

  LoadTargets getLoadTargets();

  Map<RelationName, ComputedTable> getComputedTables();

  /** Returns the function with {@code name} that reads or acts on sessions, if there is one. */
  @Nullable BrokerFunction findSessionFunction(
      String name, RunningStatement statement, SearchPath searchPath, Instant statementTime);
}
