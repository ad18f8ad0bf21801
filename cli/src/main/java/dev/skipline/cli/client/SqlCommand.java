package dev.skipline.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.cli.client.ResultPrinter.ResultColumn;
import dev.skipline.cli.client.ResultPrinter.ValueKind;
import dev.skipline.cli.client.StatementSplitter.SplitStatement;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TextFormat;
import java.io.BufferedOutputStream;
import java.io.Console;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs SQL from the command line, a file, standard input or a prompt. */
@Command(
    name = "sql",
    description =
        "Runs SQL statements, and stops at the first error. Outside BEGIN and COMMIT, each commits on its own. Without -c or -f, reads standard input.")
public final class SqlCommand implements Callable<Integer> {
  private static final int FETCH_ROW_COUNT = 10_000;
  private static final Pattern QUERY = Pattern.compile("(SELECT|WITH|TABLE|VALUES)\\b");
  private static final Pattern COMMIT = Pattern.compile("(COMMIT|END)\\b");
  private static final Pattern COPY_OUT = Pattern.compile("COPY\\b.* TO STDOUT\\b");

  enum OutputFormat {
    TABLE,
    CSV,
    JSON
  }

  @Mixin private ConnectionOptions connectionOptions;

  @Option(
      names = {"-c", "--command"},
      paramLabel = "SQL",
      description = "Statements to run. Repeatable.")
  private final List<String> commands = new ArrayList<>();

  @Option(
      names = {"-f", "--file"},
      paramLabel = "FILE",
      description = "A file of statements to run after those of -c.")
  private @Nullable Path scriptFile;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      defaultValue = "table",
      description = "table (default), csv or json.")
  private OutputFormat format;

  @Option(
      names = "--no-escape-formulas",
      description =
          "By default, CSV text that a spreadsheet could run as a function or link gets a leading apostrophe. This prints it unchanged.")
  private boolean keepsFormulas;

  /** Unlike System.out, reports a full disk or a closed pipe. */
  private final OutputStream output =
      new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 16);

  private final StatementSplitter splitter = new StatementSplitter();

  @Override
  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again when there is no terminal.
  public Integer call() throws SQLException, IOException {
    List<String> scripts = new ArrayList<>(commands);
    if (scriptFile != null) {
      scripts.add(decodeScript(Files.readAllBytes(scriptFile)));
    }
    Properties properties = new Properties();
    properties.setProperty("binaryTransfer", "false");
    try (Connection opened = connectionOptions.getUrl().connectWithResetZone(properties)) {
      BaseConnection connection = opened.unwrap(BaseConnection.class);
      if (scripts.isEmpty()) {
        Console console = System.console();
        if (console != null && console.isTerminal()) {
          runPrompt(connection, console);
        } else {
          scripts.add(decodeScript(System.in.readAllBytes()));
        }
      }
      List<SplitStatement> statements = new ArrayList<>();
      for (String script : scripts) {
        statements.addAll(splitter.appendLine(script));
        statements.addAll(splitter.finishInput());
      }
      CopyInput.checkScript(statements);
      runStatements(connection, statements);
      if (connection.getTransactionState() != TransactionState.IDLE) {
        throw new SQLException(
            "the input ended after BEGIN without COMMIT, so the transaction was rolled back",
            SqlState.ACTIVE_SQL_TRANSACTION.getCode());
      }
    }
    return 0;
  }

  private void runPrompt(BaseConnection connection, Console console)
      throws SQLException, IOException {
    console.printf("End each statement with a semicolon. Exit with \\q or Ctrl-D.%n");
    while (true) {
      String line = console.readLine(splitter.hasPendingText() ? "skipline-> " : "skipline=> ");
      if (line == null || line.strip().equals("\\q")) {
        return;
      }
      try {
        runStatements(connection, splitter.appendLine(line));
      } catch (SQLException error) {
        if (connection.isClosed()) {
          throw error;
        }
        console.printf(
            "%s%n", TerminalText.escapeControlCharacters(String.valueOf(error.getMessage())));
      }
    }
  }

  private void runStatements(BaseConnection connection, List<SplitStatement> statements)
      throws SQLException, IOException {
    for (SplitStatement statement : statements) {
      try {
        runStatement(connection, statement);
      } finally {
        output.flush();
      }
    }
  }

  private void runStatement(BaseConnection connection, SplitStatement statement)
      throws SQLException, IOException {
    if (CopyInput.readsInput(statement)) {
      if (commands.isEmpty() && scriptFile == null) {
        throw new SQLException(
            "COPY FROM STDIN must be given with -c or -f",
            SqlState.FEATURE_NOT_SUPPORTED.getCode());
      }
      System.err.println("COPY " + CopyInput.copyRows(connection, statement.text()));
    } else if (COPY_OUT.matcher(statement.keywords()).lookingAt()) {
      copyToOutput(connection, statement.text());
    } else {
      // pgjdbc fetches rows in batches only inside a transaction that it began itself.
      boolean beginsTransaction =
          QUERY.matcher(statement.keywords()).lookingAt()
              && connection.getTransactionState() == TransactionState.IDLE;
      boolean isFailedCommit =
          COMMIT.matcher(statement.keywords()).lookingAt()
              && connection.getTransactionState() == TransactionState.FAILED;
      connection.setAutoCommit(!beginsTransaction);
      try (Statement jdbcStatement = connection.createStatement()) {
        jdbcStatement.setEscapeProcessing(false);
        jdbcStatement.setFetchSize(FETCH_ROW_COUNT);
        if (jdbcStatement.execute(statement.text())) {
          printResult(jdbcStatement.getResultSet());
        } else if (isFailedCommit) {
          throw new SQLException(
              "the transaction was rolled back because one of its statements failed",
              SqlState.IN_FAILED_SQL_TRANSACTION.getCode());
        } else if (format == OutputFormat.TABLE && !statement.keywords().isEmpty()) {
          System.err.println("OK");
        }
      } finally {
        if (beginsTransaction && !connection.isClosed()) {
          endTransaction(connection);
        }
      }
    }
  }

  private static void endTransaction(BaseConnection connection) throws SQLException {
    if (connection.getTransactionState() == TransactionState.FAILED) {
      connection.rollback();
    }
    connection.setAutoCommit(true);
  }

  private void copyToOutput(BaseConnection connection, String sql)
      throws SQLException, IOException {
    try {
      connection.getCopyAPI().copyOut(sql, output);
    } catch (SQLException failure) {
      output.write(CsvPrinter.FAILURE_MARKER.getBytes(UTF_8));
      throw failure;
    }
  }

  private void printResult(ResultSet rows) throws SQLException, IOException {
    List<ResultColumn> columns = readColumns(rows.getMetaData());
    ResultPrinter printer =
        switch (format) {
          case TABLE -> new TablePrinter(output, columns);
          case CSV -> new CsvPrinter(output, columns, !keepsFormulas);
          case JSON -> new JsonPrinter(output, columns);
        };
    byte[] @Nullable [] values = new byte[columns.size()][];
    try {
      while (rows.next()) {

        for (int column = 1; column <= columns.size(); column++) {
          // Without binary transfer, getBytes returns the text of the value.
          values[column - 1] = rows.getBytes(column);
        }
        printer.printRow(values);
      }
    } catch (SQLException failure) {
      printer.abortResult();
      throw failure;
    }
    printer.finishResult();
  }

  private static List<ResultColumn> readColumns(ResultSetMetaData metadata) throws SQLException {
    List<ResultColumn> columns = new ArrayList<>();
    for (int column = 1; column <= metadata.getColumnCount(); column++) {
      ValueKind kind =
          switch (metadata.getColumnType(column)) {
            case Types.SMALLINT,
                Types.INTEGER,
                Types.BIGINT,
                Types.NUMERIC,
                Types.REAL,
                Types.DOUBLE ->
                ValueKind.NUMBER;
            case Types.BIT, Types.BOOLEAN -> ValueKind.BOOLEAN;
            case Types.CHAR, Types.VARCHAR -> ValueKind.TEXT;
            default -> ValueKind.OTHER;
          };
      columns.add(new ResultColumn(metadata.getColumnLabel(column), kind));
    }
    return columns;
  }

  /** Rejects invalid UTF-8 and drops a byte order mark. */
  private static String decodeScript(byte[] bytes) {
    int length = TextFormat.checkText(DataType.TEXT, bytes, 0, bytes.length);
    return new String(bytes, 0, length, UTF_8).replaceFirst("\\A\\x{FEFF}", "");
  }
}
