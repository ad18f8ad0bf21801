package dev.skipline.benchmark.compare;

import dev.skipline.benchmark.data.GeneratedTable;
import dev.skipline.benchmark.query.PortableSql;
import dev.skipline.benchmark.query.StructuredQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A database under comparison, with its data in one directory. The table is named calls. */
interface Engine extends AutoCloseable {
  enum Design {
    /** The call table alone. */
    MINIMAL,
    /** Also the rollups and the subscriber index, or their equivalents. */
    FULL
  }

  /** Creates the schema and loads {@code files}, where file i holds load i. */
  void loadFiles(List<Path> files, Design design)
      throws IOException, SQLException, InterruptedException;

  /**
   * Creates or replaces {@code table}, which contains no NULL, from the Parquet {@code file}, and
   * returns once it has its final layout.
   */
  void loadTable(GeneratedTable table, Path file)
      throws IOException, SQLException, InterruptedException;

  /** Returns once the engine has merged the loaded data into its final layout. */
  void finishCompaction() throws IOException, SQLException, InterruptedException;

  /** Returns the SQL that answers {@code query} best on this engine. */
  String renderQuery(StructuredQuery query);

  /** Returns {@code sql} in this engine's dialect. */
  String renderSql(PortableSql sql);

  /** Thread-safe. With {@code useCache}, the engine may reuse earlier queries' results. */
  List<List<@Nullable String>> executeQuery(String sql, boolean useCache)
      throws IOException, SQLException, InterruptedException;

  /**
   * Returns those of {@code warmup} whose cache entries can affect the {@code measured} queries.
   */
  default List<StructuredQuery> selectCacheWarmup(
      List<StructuredQuery> warmup, List<StructuredQuery> measured) {
    return warmup;
  }

  /** Returns the user and system CPU time of all the engine's processes. */
  double getCpuSeconds() throws IOException;

  /** Returns the size of one replica of the table with its indexes and rollups. */
  long getStoredBytes() throws IOException, SQLException, InterruptedException;

  @Override
  void close() throws IOException, SQLException;

  static double getCpuSeconds(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
  }
}
