package dev.skipline.benchmark.shape;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.DimensionTable;
import dev.skipline.benchmark.data.GeneratedTable;
import dev.skipline.benchmark.data.HitsTable;
import dev.skipline.benchmark.data.StarSchemaTables;
import dev.skipline.benchmark.data.TpchTables;
import dev.skipline.benchmark.mix.MixKind;
import dev.skipline.benchmark.mix.SqlTemplate;
import dev.skipline.benchmark.mix.TemplateMix;
import dev.skipline.benchmark.mix.TemplateSet;
import dev.skipline.benchmark.query.PortableSql;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The suites of query shapes. */
public final class Suites {
  /** A template's shape has up to this many queries, with different windows and literals. */
  private static final int INSTANCE_COUNT = 3;

  private Suites() {}

  /**
   * Returns the suites {@code sweep} and {@code relational}, those of {@link RandomAggregates}, and
   * one suite for each mix.
   */
  public static List<Shape> listShapes(
      Dataset dataset, int loadCount, TemplateSet templateSet, long seed) {
    List<GeneratedTable> dimensions =
        Stream.of(DimensionTable.values())
            .map(table -> table.createTable(dataset, "calls"))
            .toList();
    Map<String, TemplateMix> mixes = new LinkedHashMap<>();
    mixes.put(
        "relational",
        new TemplateMix(
            MixKind.BI, SqlTemplate.readTemplates("shapes/relational.sql"), dataset, seed, ""));
    for (MixKind kind : MixKind.listTemplateKinds()) {
      mixes.put(kind.toString(), TemplateMix.create(kind, templateSet, dataset, seed));
    }
    List<Shape> shapes = new ArrayList<>(Sweep.listShapes());
    shapes.addAll(new RandomAggregates(dataset, loadCount, seed).sampleShapes(dimensions));
    mixes.forEach((suiteName, mix) -> {
      for (SqlTemplate template : mix.templates()) {
        List<PortableSql> queries =
            IntStream.range(0, INSTANCE_COUNT)
                .mapToObj(index -> mix.createInstance(template, index, loadCount).sql())
                .distinct()
                .toList();
        shapes.add(new Shape(suiteName + "." + template.name(), queries, dimensions));
      }
    });
    return shapes;
  }

  /**
   * Returns the suites {@code ssb}, {@code tpch} and {@code clickbench}. Each query names {@code
   * scaleFactor}.
   */
  public static List<Shape> listStandardShapes(double scaleFactor, Dataset dataset) {
    return Stream.of(
            readShapes("ssb", scaleFactor, StarSchemaTables.createTables(scaleFactor, dataset)),
            readShapes("tpch", scaleFactor, TpchTables.createTables(scaleFactor)),
            readShapes(
                "clickbench", scaleFactor, List.of(HitsTable.createTable(scaleFactor, dataset))))
        .flatMap(shapes -> shapes)
        .toList();
  }

  private static Stream<Shape> readShapes(
      String suiteName, double scaleFactor, List<GeneratedTable> tables) {
    return SqlTemplate.readTemplates("shapes/" + suiteName + ".sql").stream()
        .map(template -> {
          String sql =
              ("/* scale factor SCALE_FACTOR */ " + template.text())
                  .replace("SCALE_FACTOR", BigDecimal.valueOf(scaleFactor).toPlainString());
          return new Shape(
              suiteName + "." + template.name(), List.of(new PortableSql(sql)), tables);
        });
  }
}
