package dev.skipline.planner.session;

import static dev.skipline.core.type.DataType.BIGINT;
import static dev.skipline.core.type.DataType.BOOLEAN;
import static dev.skipline.core.type.DataType.DOUBLE;
import static dev.skipline.core.type.DataType.INTEGER;
import static dev.skipline.core.type.DataType.TEXT;

import dev.skipline.core.schema.User;
import dev.skipline.core.type.DataType;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.plan.BrokerFunction;
import dev.skipline.planner.sql.RelationName;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Functions that read or act on sessions and statements. */
final class SessionFunctions {
  private SessionFunctions() {}

  static @Nullable BrokerFunction findFunction(String name, RunningStatement statement) {
    return switch (name) {
      case "load_version" -> BrokerFunction.of(BIGINT, _ -> statement.getLoadVersion());
      case "version" ->
          BrokerFunction.of(TEXT, _ -> "PostgreSQL " + Setting.SERVER_VERSION.defaultValue);
      case "current_user", "current_role", "session_user", "user" ->
          BrokerFunction.of(TEXT, _ -> statement.session.loginUser.name());
      case "current_database", "current_catalog" ->
          BrokerFunction.of(TEXT, _ -> RelationName.DATABASE);
      case "current_schema" -> BrokerFunction.of(TEXT, _ -> RelationName.PUBLIC_SCHEMA);
      case "current_schemas" ->
          BrokerFunction.of(
              DataType.ofArray(TEXT),
              arguments ->
                  arguments.getLong(0) == 0
                      ? List.of(RelationName.PUBLIC_SCHEMA)
                      : List.of(RelationName.CATALOG_SCHEMA, RelationName.PUBLIC_SCHEMA),
              BOOLEAN);
      case "current_setting" ->
          BrokerFunction.of(
                  TEXT, arguments -> readSetting(arguments, statement.settings), TEXT, BOOLEAN)
              .withRequiredCount(1);
      case "pg_backend_pid" -> BrokerFunction.of(INTEGER, _ -> statement.session.getProcessId());
      case "pg_is_in_recovery" -> BrokerFunction.of(BOOLEAN, _ -> false);
      case "pg_cancel_backend" ->
          BrokerFunction.of(
                  BOOLEAN,
                  arguments -> cancelStatement((int) arguments.getLong(0), statement),
                  INTEGER)
              .asVolatile();
      case "pg_sleep" ->
          BrokerFunction.of(
                  TEXT, arguments -> sleep(arguments.getDouble(0), statement.context), DOUBLE)
              .asVolatile();
      case "random" ->
          BrokerFunction.of(DOUBLE, _ -> ThreadLocalRandom.current().nextDouble()).asVolatile();
      default -> null;
    };
  }

  private static @Nullable String readSetting(
      BrokerFunction.Arguments arguments, Settings settings) {
    boolean allowsMissing = arguments.hasValue(1) && arguments.getLong(1) != 0;
    String name = arguments.getText(0);
    return allowsMissing && Setting.findByName(name) == null
        ? null
        : settings.getValue(Setting.getByName(name));
  }

  private static boolean cancelStatement(int processId, RunningStatement caller) {
    SqlSession target = caller.session.manager.findSession(processId);
    if (target == null) {
      return false;
    }
    if (!target.loginUser.hasSameIdentity(caller.session.loginUser)) {
      caller.checkPrivilege(User.Privilege.ADMIN);
    }
    target.cancelStatement();
    return true;
  }

  private static String sleep(double seconds, QueryContext context) {
    CompletableFuture<String> wakeUp =
        new CompletableFuture<String>()
            .completeOnTimeout("", (long) (seconds * 1e6), TimeUnit.MICROSECONDS);
    try {
      return context.awaitResult(wakeUp);
    } finally {
      wakeUp.complete("");
    }
  }
}
