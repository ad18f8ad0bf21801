package dev.skipline.server.client;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs SQL from the command line. */
@Command(name = "sql", description = "Runs SQL statements.")
public final class SqlCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connectionOptions;

  @Option(
      names = {"-c", "--command"},
      required = true,
      paramLabel = "SQL",
      description = "The statements to run.")
  private String command;

  @Override
  public Integer call() throws SQLException {
    try (Connection connection = connectionOptions.getUrl().connect();
        Statement statement = connection.createStatement()) {
      if (statement.execute(command)) {
        ResultSet rows = statement.getResultSet();
        while (rows.next()) {
          StringJoiner line = new StringJoiner(" | ");
          for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
            line.add(rows.getString(column));
          }
          System.out.println(line);
        }
      }
    }
    return 0;
  }
}
