package dev.skipline.cli.client;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.cli.client.StatementSplitter.SplitStatement;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.sql.SqlParser;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Feeds standard input to a COPY FROM STDIN statement. */
final class CopyInput {
  private static final Pattern COPY_IN = Pattern.compile("COPY\\b.* FROM STDIN\\b");
  private static final int MESSAGE_BYTES = 1 << 16;

  /**
   * The delay between the end of the input and the commit. A supervisor signals the processes of a
   * pipeline one by one, so the producer can die just before this process does.
   */
  private static final Duration COMMIT_DELAY = Duration.ofMillis(200);

  private CopyInput() {}

  static boolean readsInput(SplitStatement statement) {
    return COPY_IN.matcher(statement.keywords()).lookingAt();
  }

  /** Throws if a COPY among {@code statements} would commit without the rows meant for it. */
  static void checkScript(List<SplitStatement> statements) throws SQLException {
    for (SplitStatement statement :
        statements.stream().dropWhile(other -> !readsInput(other)).skip(1).toList()) {
      try {
        SqlParser.parseStatements(statement.text(), (_, tree, _, _) -> tree);
      } catch (SqlException failure) {
        throw new SQLException(
            "after COPY FROM STDIN: "
                + failure.getMessage()
                + "; the rows of a COPY must come from standard input, not from the script",
            failure.getState().getCode(),
            failure);
      }
      if (readsInput(statement)) {
        throw new SQLException(
            "a run can have only one COPY FROM STDIN, which reads all of standard input",
            SqlState.FEATURE_NOT_SUPPORTED.getCode());
      }
    }
  }

  /** Returns the row count. After an exception, the caller must close {@code connection}. */
  static long copyRows(PGConnection connection, String sql) throws SQLException, IOException {
    CopyIn copy = connection.getCopyAPI().copyIn(sql);
    byte[] buffer = new byte[MESSAGE_BYTES];
    for (int count = System.in.read(buffer); count >= 0; count = System.in.read(buffer)) {
      copy.writeToCopy(buffer, 0, count);
    }
    Uninterruptibles.sleepUninterruptibly(COMMIT_DELAY);
    return copy.endCopy();
  }
}
