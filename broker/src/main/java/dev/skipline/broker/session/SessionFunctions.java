package dev.skipline.broker.session;

import static dev.skipline.core.type.DataType.BIGINT;
import static dev.skipline.core.type.DataType.BOOLEAN;
import static dev.skipline.core.type.DataType.DOUBLE;
import static dev.skipline.core.type.DataType.INTEGER;
import static dev.skipline.core.type.DataType.TEXT;

import com.google.common.collect.Iterables;
import dev.skipline.broker.settings.Setting;
import dev.skipline.broker.settings.Settings;
import dev.skipline.broker.statement.RunningStatement;
import dev.skipline.core.schema.User;
import dev.skipline.core.type.DataType;
import dev.skipline.engine.plan.BrokerFunction;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SearchPath;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Functions that read or act on sessions and statements. */
final class SessionFunctions {
  private SessionFunctions() {}

  static @Nullable BrokerFunction findFunction(
      String name,
      SqlSession session,
      RunningStatement statement,
      SearchPath searchPath,
      Instant statementTime) {
    return switch (name) {
      case "load_version" -> BrokerFunction.of(BIGINT, _ -> statement.getLoadVersion());
      case "version" ->
          BrokerFunction.of(TEXT, _ -> "PostgreSQL " + Setting.SERVER_VERSION.getDefaultValue());
      case "current_user", "current_role", "user" ->
          BrokerFunction.of(TEXT, _ -> statement.getUser().name());
      case "session_user" -> BrokerFunction.of(TEXT, _ -> statement.getSessionUserName());
      case "current_database", "current_catalog" ->
          BrokerFunction.of(TEXT, _ -> RelationName.DATABASE);
      case "current_schema" ->
          BrokerFunction.of(TEXT, _ -> Iterables.getFirst(searchPath.schemas(), null));
      case "current_schemas" ->
          BrokerFunction.of(
              DataType.ofArray(TEXT),
              arguments -> listSchemas(searchPath, arguments.getLong(0) != 0),
              BOOLEAN);
      case "set_config" ->
          BrokerFunction.of(
                  TEXT,
                  arguments -> changeSetting(arguments, session, statement),
                  TEXT,
                  TEXT,
                  BOOLEAN)
              .asVolatile();
      // No function takes an advisory lock.
      case "pg_advisory_unlock_all" -> BrokerFunction.of(TEXT, _ -> "");
      case "current_setting" ->
          BrokerFunction.of(
                  TEXT, arguments -> readSetting(arguments, statement.getSettings()), TEXT, BOOLEAN)
              .withRequiredCount(1);
      case "pg_backend_pid" -> BrokerFunction.of(INTEGER, _ -> session.getProcessId());
      case "statement_timestamp" ->
          BrokerFunction.of(DataType.TIMESTAMPTZ, _ -> toMicros(statementTime));
      case "clock_timestamp" ->
          BrokerFunction.of(DataType.TIMESTAMPTZ, _ -> toMicros(Instant.now())).asVolatile();
      case "pg_is_in_recovery" -> BrokerFunction.of(BOOLEAN, _ -> false);
      case "pg_cancel_backend" ->
          BrokerFunction.of(
                  BOOLEAN,
                  arguments ->
                      signalSession(arguments, session, statement, ClusterSessions.Signal.CANCEL),
                  INTEGER)
              .asVolatile();
      case "pg_terminate_backend" ->
          BrokerFunction.of(
                  BOOLEAN,
                  arguments ->
                      signalSession(
                          arguments, session, statement, ClusterSessions.Signal.TERMINATE),
                  INTEGER)
              .asVolatile();
      case "pg_sleep" ->
          BrokerFunction.of(
                  TEXT, arguments -> sleep(arguments.getDouble(0), statement.getContext()), DOUBLE)
              .asVolatile();
      case "random" ->
          BrokerFunction.of(DOUBLE, _ -> ThreadLocalRandom.current().nextDouble()).asVolatile();
      default -> null;
    };
  }

  private static String changeSetting(
      BrokerFunction.Arguments arguments, SqlSession session, RunningStatement statement) {
    String name = arguments.getText(0);
    String value = arguments.getText(1);
    Setting setting = Setting.getByName(name);
    if (setting.selectsRole()) {
      statement.checkRoleSettings(statement.getSettings().withValue(setting, value));
    }
    return session.changeSetting(name, value, arguments.getLong(2) != 0);
  }

  private static List<String> listSchemas(SearchPath searchPath, boolean includesImplicit) {
    List<String> schemas = new ArrayList<>(searchPath.schemas());
    if (includesImplicit && !schemas.contains(RelationName.CATALOG_SCHEMA)) {
      schemas.addFirst(RelationName.CATALOG_SCHEMA);
    }
    return schemas;
  }

  private static long toMicros(Instant instant) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, instant);
  }

  private static @Nullable String readSetting(
      BrokerFunction.Arguments arguments, Settings settings) {
    boolean allowsMissing = arguments.hasValue(1) && arguments.getLong(1) != 0;
    String name = arguments.getText(0);
    return allowsMissing && Setting.findByName(name) == null
        ? null
        : settings.getValue(Setting.getByName(name));
  }

  private static boolean signalSession(
      BrokerFunction.Arguments arguments,
      SqlSession session,
      RunningStatement caller,
      ClusterSessions.Signal signal) {
    ClusterSessions.SignalResult result =
        session.manager.cluster.signalSession(
            new ClusterSessions.SignalRequest(
                (int) arguments.getLong(0),
                signal,
                ClusterSessions.Caller.of(caller.getUser()),
                0));
    if (result.isFound() && !result.isPermitted()) {
      caller.getUser().checkPrivilege(User.Privilege.ADMIN);
    }
    return result.isPermitted();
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
