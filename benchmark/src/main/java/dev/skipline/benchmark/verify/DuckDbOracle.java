package dev.skipline.benchmark.verify;

import static dev.skipline.benchmark.query.SqlRenderer.join;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.FluentIterable;
import com.google.common.io.MoreFiles;
import dev.skipline.benchmark.data.CallFields;
import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.DimensionTable;
import dev.skipline.benchmark.data.Field;
import dev.skipline.benchmark.data.GeneratedBlock;
import dev.skipline.benchmark.data.GeneratedTable;
import dev.skipline.benchmark.driver.ConnectionPool;
import dev.skipline.benchmark.driver.Workers;
import dev.skipline.benchmark.query.Dialect;
import dev.skipline.benchmark.query.GeneratedRowFilter;
import dev.skipline.benchmark.query.PortableSql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Answers SQL with an embedded DuckDB. For each query it regenerates the input rows' named columns
 * into temporary Parquet files, and reads nothing from the cluster. Not thread-safe.
 */
public final class DuckDbOracle implements AutoCloseable {
  private static final String URL = "jdbc:duckdb:";
  private static final Pattern ALL_COLUMNS = Pattern.compile("(SELECT |\\.)\\* FROM calls\\b");
  private static final int MIN_BLOCKS_PER_FILE = 64;

  private final Dataset dataset;
  private final Connection connection;
  private final Path directory;
  private final Set<DimensionTable> createdDimensions = EnumSet.noneOf(DimensionTable.class);

  private record BlockPosition(int loadIndex, int blockIndex) {}

  public DuckDbOracle(Dataset dataset) throws IOException, SQLException {
    this.dataset = dataset;
    connection = DriverManager.getConnection(URL);
    directory = Files.createTempDirectory("skipline-oracle-");
    for (String setting : Dialect.DUCKDB_SETTINGS) {
      executeSql(setting);
    }
    executeSql("SET temp_directory = " + quotePath(directory.resolve("spill")));
    // The cache would confuse successive files of the same name.
    executeSql("SET enable_external_file_cache = false");
  }

  /** Throws unless DuckDB's driver, which the distribution archive omits, is on the class path. */
  public static void checkDriver() {
    try {
      DriverManager.getDriver(URL);
    } catch (SQLException failure) {
      throw new IllegalArgumentException(
          "verifying this mix requires org.duckdb:duckdb_jdbc in lib/benchmark; add it, run from a checkout, or pass --verify 0",
          failure);
    }
  }

  /** Returns the answer to {@code sql} on the {@code inputRows} of loads [0, loadCount). */
  public List<List<@Nullable String>> evaluateQuery(
      PortableSql sql, GeneratedRowFilter inputRows, int loadCount)
      throws IOException, SQLException, InterruptedException {
    for (DimensionTable dimension : DimensionTable.values()) {
      if (sql.mentionsIdentifier(dimension.getName("calls")) && createdDimensions.add(dimension)) {
        GeneratedTable table = dimension.createTable(dataset, "calls");
        createView(table.name(), List.of(table.writeFile(directory)));
      }
    }
    boolean selectsAllColumns = ALL_COLUMNS.matcher(sql.text()).find();
    List<Field> fields =
        dataset.getFields().stream()
            .filter(field ->
                selectsAllColumns
                    || field.equals(CallFields.TOWER_ID)
                    || sql.mentionsIdentifier(field.name()))
            .toList();
    createView("calls", writeRows(fields, inputRows, loadCount));
    return ConnectionPool.executeSql(connection, sql.render(Dialect.DUCKDB));
  }

  private List<Path> writeRows(List<Field> fields, GeneratedRowFilter filter, int loadCount)
      throws IOException, SQLException, InterruptedException {
    List<BlockPosition> positions = new ArrayList<>();
    for (int load = 0; load < loadCount; load++) {
      int blockCount = filter.canMatchLoad(dataset, load) ? dataset.getBlockCount(load) : 0;
      for (int block = 0; block < blockCount; block++) {
        positions.add(new BlockPosition(load, block));
      }
    }
    int fileCount =
        Math.clamp(
            positions.size() / MIN_BLOCKS_PER_FILE, 1, Runtime.getRuntime().availableProcessors());
    Path[] files = new Path[fileCount];
    Workers.runTasks(
        fileCount,
        fileCount,
        fileIndex -> {
          FluentIterable<GeneratedBlock> blocks =
              FluentIterable.from(ContiguousSet.closedOpen(0, positions.size()))
                  .filter(index -> index % fileCount == fileIndex)
                  .transform(positions::get)
                  .transform(
                      position -> dataset.createBlock(position.loadIndex(), position.blockIndex()))
                  .transform(block -> block.selectRows(fields, filter.findMatches(block)))
                  .filter(block -> block.rowCount() > 0);
          files[fileIndex] =
              new GeneratedTable("calls-" + fileIndex, fields, blocks).writeFile(directory);
        });
    return List.of(files);
  }

  private void createView(String name, List<Path> files) throws SQLException {
    executeSql(
        "CREATE OR REPLACE VIEW %s AS FROM read_parquet([%s])"
            .formatted(name, join(files, DuckDbOracle::quotePath)));
  }

  @Override
  public void close() throws IOException, SQLException {
    connection.close();
    MoreFiles.deleteRecursively(directory);
  }

  private void executeSql(String sql) throws SQLException {
    ConnectionPool.executeSql(connection, sql);
  }

  private static String quotePath(Path path) {
    return "$path$" + path + "$path$";
  }
}
