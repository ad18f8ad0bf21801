package dev.skipline.benchmark.shape;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.benchmark.data.GeneratedTable;
import dev.skipline.benchmark.data.TpcdsTables;
import dev.skipline.benchmark.query.PortableSql;
import dev.skipline.sql.FromItem;
import dev.skipline.sql.Node;
import dev.skipline.sql.Query;
import dev.skipline.sql.QueryBody;
import dev.skipline.sql.SqlParser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/**
 * Reads the TPC-DS queries from Spark SQL's test archive, and converts them to PostgreSQL's
 * dialect.
 */
public final class TpcdsQueries {
  private static final Pattern ENTRY_NAME = Pattern.compile("tpcds/q(\\d+)([ab]?)\\.sql");
  private static final Pattern HIERARCHY_LEVEL =
      Pattern.compile("(?i)(grouping\\(\\w+\\) \\+ grouping\\(\\w+\\)) AS lochierarchy");

  private TpcdsQueries() {}

  /** Returns 103 shapes, as four of the 99 queries have two parts. */
  public static List<Shape> readShapes(Path archive, double scaleFactor) throws IOException {
    List<GeneratedTable> tables = TpcdsTables.createTables(scaleFactor);
    List<Shape> shapes = new ArrayList<>();
    try (ZipFile zip = new ZipFile(archive.toFile())) {
      for (ZipEntry entry : Collections.list(zip.entries())) {
        Matcher name = ENTRY_NAME.matcher(entry.getName());
        if (name.matches()) {
          String sql =
              addTieBreakers(
                  convertDialect(new String(zip.getInputStream(entry).readAllBytes(), UTF_8)));
          shapes.add(
              new Shape(
                  "tpcds.q%02d%s".formatted(Integer.parseInt(name.group(1)), name.group(2)),
                  List.of(new PortableSql("/* scale factor " + scaleFactor + " */ " + sql)),
                  tables));
        }
      }
    }
    checkArgument(!shapes.isEmpty(), "%s has no file tpcds/q*.sql", archive);
    shapes.sort(Comparator.comparing(Shape::label));
    return shapes;
  }

  private static String convertDialect(String sparkSql) {
    String sql =
        sparkSql
            .replaceAll("--.*", "")
            .replaceAll("\\s+", " ")
            .replace('`', '"')
            .replaceAll("(?i)interval (\\d+) days?", "INTERVAL '$1 days'")
            .replaceAll("\\bcustomer\\b", TpcdsTables.CUSTOMER_TABLE)
            .replaceAll("(?i)\\b(returns|at)\\b", "$1_")
            .replaceAll("\\bc_last_review_date\\b", "c_last_review_date_sk")
            .strip();
    // An expression in ORDER BY cannot name an output column.
    Matcher level = HIERARCHY_LEVEL.matcher(sql);
    return level.find() ? sql.replace("WHEN lochierarchy", "WHEN " + level.group(1)) : sql;
  }

  /**
   * Appends every output column to the outermost ORDER BY, so that engines return the same rows.
   */
  private static String addTieBreakers(String sql) {
    if (!new PortableSql(sql).isOrdered()) {
      return sql;
    }
    int columnCount = countColumns(SqlParser.parseQuery(sql), List.of());
    String positions =
        IntStream.rangeClosed(1, columnCount)
            .mapToObj(position -> ", " + position)
            .collect(Collectors.joining());
    return sql.replaceFirst("(?i)( LIMIT \\d+)?$", positions + "$1");
  }

  /** A star counts the columns of the first subquery or CTE in FROM. */
  private static int countColumns(Query query, List<Query.CommonTable> outerTables) {
    List<Query.CommonTable> tables =
        Stream.concat(query.commonTables().stream(), outerTables.stream()).toList();
    return switch (query.body()) {
      case QueryBody.SetOperation operation ->
          countColumns(operation.operands().getFirst(), tables);
      case QueryBody.Values values -> values.rows().getFirst().size();
      case QueryBody.Select select ->
          select.items().getFirst().expression() instanceof Node.Star
              ? countColumns(select.from(), tables)
              : select.items().size();
    };
  }

  private static int countColumns(@Nullable FromItem item, List<Query.CommonTable> tables) {
    return switch (item) {
      case FromItem.Aliased aliased -> countColumns(aliased.item(), tables);
      case FromItem.Derived derived -> countColumns(derived.query(), tables);
      case FromItem.Named named ->
          tables.stream()
              .filter(table -> table.name().equals(named.name().name()))
              .mapToInt(table -> countColumns(table.query(), tables))
              .sum();
      case null, default -> 0;
    };
  }
}
