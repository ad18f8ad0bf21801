package dev.skipline.benchmark.compare;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.skipline.benchmark.data.GeneratedTable;
import dev.skipline.benchmark.mix.TemplateSet;
import dev.skipline.benchmark.query.Dialect;
import dev.skipline.benchmark.shape.Shape;
import dev.skipline.benchmark.shape.Suites;
import dev.skipline.benchmark.shape.TpcdsQueries;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/** The exit status is 1 if the first engine fails, or if all other answers to a shape differ. */
@Command(
    name = "shapes",
    description =
        "Compares the CPU time of many query shapes, with caches off and no index or rollup. The peers need Node.js and npm.")
public final class ShapesCommand implements Callable<Integer> {
  private static final int LOAD_CLIENT_COUNT = 8;

  @Mixin private EngineOptions engineOptions;

  @Option(
      names = "--shape",
      paramLabel = "REGEX",
      defaultValue = "",
      description =
          "Runs the shapes whose label contains a match, such as '^bi[.]' or 'regex|to_char.*key'.")
  private Pattern labelPattern;

  @Option(
      names = "--templates",
      paramLabel = "SET",
      defaultValue = "tuning",
      description = "The mixes' templates: one of ${COMPLETION-CANDIDATES}.")
  private TemplateSet templateSet;

  @Option(
      names = "--scale-factor",
      paramLabel = "N",
      defaultValue = "1",
      description = "The size of SSB, TPC-H and ClickBench; 1 gives 6 million fact rows each.")
  private double scaleFactor;

  @Option(
      names = "--tpcds-queries",
      paramLabel = "FILE",
      description = "Adds the suite tpcds, with the queries in this test archive of Spark SQL.")
  private @Nullable Path tpcdsArchive;

  @Option(
      names = "--runs",
      paramLabel = "N",
      defaultValue = "3",
      description =
          "Alternating timed runs of each shape, after one unmeasured run. 0 compares only the answers.")
  private int runCount;

  @Option(
      names = "--warmup-passes",
      paramLabel = "N",
      defaultValue = "1",
      description =
          "Unmeasured passes of Skipline over all shapes, in which the JVM compiles its code.")
  private int warmupPassCount;

  @Option(
      names = "--query-seed",
      paramLabel = "N",
      defaultValue = "1",
      description = "Determines the random shapes, and the templates' windows and literals.")
  private long querySeed;

  @Option(
      names = "--reuse-results",
      paramLabel = "NAME",
      split = ",",
      description =
          "Takes these engines' answers and times from their last timed run of the same SQL, if there is one.")
  private List<String> reusedEngineNames = new ArrayList<>();

  @Option(names = "--list", description = "Prints each shape's label and SQL, and runs nothing.")
  private boolean listsShapes;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    checkArgument(runCount >= 0, "--runs must not be negative: %s", runCount);
    checkArgument(engineOptions.getLoadCount() > 0, "--loads must be positive");
    checkArgument(scaleFactor >= 0.01, "--scale-factor must be at least 0.01: %s", scaleFactor);
    List<Shape> shapes =
        Stream.of(
                Suites.listShapes(
                    engineOptions.getDataset(),
                    engineOptions.getLoadCount(),
                    templateSet,
                    querySeed),
                Suites.listStandardShapes(scaleFactor, engineOptions.getDataset()),
                tpcdsArchive == null
                    ? List.<Shape>of()
                    : TpcdsQueries.readShapes(tpcdsArchive, scaleFactor))
            .flatMap(List::stream)
            .filter(shape -> labelPattern.matcher(shape.label()).find())
            .toList();
    checkArgument(!shapes.isEmpty(), "--shape matches no label: %s", labelPattern);
    if (listsShapes) {
      for (Shape shape : shapes) {
        shape
            .queries()
            .forEach(sql ->
                System.out.println(sql.render(Dialect.POSTGRESQL) + "; -- " + shape.label()));
      }
      return 0;
    }
    return engineOptions.runComparison(
        Engine.Design.MINIMAL, LOAD_CLIENT_COUNT, engines -> compareShapes(engines, shapes));
  }

  private boolean compareShapes(Map<String, Engine> engines, List<Shape> shapes)
      throws IOException, SQLException, InterruptedException {
    for (GeneratedTable table :
        shapes.stream().flatMap(shape -> shape.tables().stream()).distinct().toList()) {
      loadTable(engines, table);
    }
    warmUpEngines(engines, shapes);
    ShapeReport report = new ShapeReport(List.copyOf(engines.keySet()), System.out);
    report.printHeader();
    for (Shape shape : shapes) {
      report.printShape(shape, measureShape(engines, shape));
    }
    return report.printSummary();
  }

  /** Runs all shapes unmeasured, so that the timed runs hold little of a JVM's compilation. */
  private void warmUpEngines(Map<String, Engine> engines, List<Shape> shapes)
      throws IOException, InterruptedException {
    for (int pass = 0; runCount > 0 && pass < warmupPassCount; pass++) {
      for (Engine engine : engines.values()) {
        for (Shape shape : engine instanceof SkiplineEngine ? shapes : List.<Shape>of()) {
          var _ = ShapeMeasurement.collectAnswers(engine, renderShape(engine, shape));
        }
      }
    }
  }

  /** Loads {@code table} into the engines that have no marker file for it at this scale factor. */
  private void loadTable(Map<String, Engine> engines, GeneratedTable table)
      throws IOException, SQLException, InterruptedException {
    Path directory = Files.createTempDirectory(engineOptions.getDatasetDirectory(), table.name());
    try {
      Path file = null;
      for (Map.Entry<String, Engine> engine : engines.entrySet()) {
        Path marker = getEngineDirectory(engine.getKey()).resolve(table.name() + ".loaded");
        String content = Double.toString(scaleFactor);
        if (!Files.exists(marker) || !Files.readString(marker).equals(content)) {
          Files.deleteIfExists(marker);
          file = file == null ? table.writeFile(directory) : file;
          engine.getValue().loadTable(table, file);
          Files.writeString(marker, content);
        }
      }
    } finally {
      MoreFiles.deleteRecursively(directory);
    }
  }

  private List<ShapeMeasurement> measureShape(Map<String, Engine> engines, Shape shape)
      throws IOException, InterruptedException {
    Map<String, ShapeMeasurement> measurements = new LinkedHashMap<>();
    List<String> timedNames = new ArrayList<>();
    for (Map.Entry<String, Engine> engine : engines.entrySet()) {
      String name = engine.getKey();
      List<String> statements = renderShape(engine.getValue(), shape);
      Path file = resolveResultFile(name, statements);
      if (reusedEngineNames.contains(name) && Files.exists(file)) {
        measurements.put(name, JsonMapper.shared().readValue(file, ShapeMeasurement.class));
      } else {
        measurements.put(name, ShapeMeasurement.collectAnswers(engine.getValue(), statements));
        timedNames.add(name);
      }
    }
    for (int run = 0; run < runCount; run++) {
      for (String name : timedNames) {
        Engine engine = requireNonNull(engines.get(name));
        List<String> statements = renderShape(engine, shape);
        ShapeMeasurement measurement =
            requireNonNull(measurements.get(name)).addRun(engine, statements);
        measurements.put(name, measurement);
        Path file = resolveResultFile(name, statements);
        Files.createDirectories(file.getParent());
        JsonMapper.shared().writeValue(file, measurement);
      }
    }
    return List.copyOf(measurements.values());
  }

  private static List<String> renderShape(Engine engine, Shape shape) {
    return shape.queries().stream().map(engine::renderSql).toList();
  }

  private Path resolveResultFile(String engineName, List<String> statements) {
    return getEngineDirectory(engineName)
        .resolve("results")
        .resolve(Hashing.sha256().hashString(statements.toString(), UTF_8) + ".json");
  }

  private Path getEngineDirectory(String engineName) {
    return engineOptions.getEngineDirectory(engineName, Engine.Design.MINIMAL);
  }
}
