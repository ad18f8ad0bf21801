package dev.skipline.integration;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.postgresql.PGConnection;

/** Exports results as Parquet files, and queries those with DuckDB. */
public final class ParquetFiles {
  private ParquetFiles() {}

  /** Returns the row count of the command tag. */
  public static long exportQuery(TestCluster cluster, String query, Path file)
      throws IOException, SQLException {
    try (Connection connection = cluster.connect();
        OutputStream output = Files.newOutputStream(file)) {
      return connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyOut("COPY (" + query + ") TO STDOUT (FORMAT parquet)", output);
    }
  }

  /** Runs {@code sql}, in which the view {@code exported} stands for {@code file}. */
  public static List<String> queryFile(Path file, String sql) throws SQLException {
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:")) {
      TestCluster.executeSql(duckDb, "CREATE VIEW exported AS FROM read_parquet('" + file + "')");
      return TestCluster.queryRows(duckDb, sql);
    }
  }
}
