package dev.skipline.benchmark.mix;

import static com.google.common.base.Preconditions.checkArgument;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.RandomBits;
import dev.skipline.benchmark.data.ValueDistribution;
import dev.skipline.benchmark.workload.Mix;
import dev.skipline.benchmark.workload.MixQuery;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A mix of SQL templates. The kind adds the relations among its queries: repeated texts, sessions
 * and each team's popular columns.
 *
 * @param labelPrefix also selects the templates whose name starts with it
 */
public record TemplateMix(
    MixKind kind, List<SqlTemplate> templates, Dataset dataset, long seed, String labelPrefix)
    implements Mix {
  private static final int MAX_ATTEMPT_COUNT = 10_000;

  /** With the new BI queries that happen to be equal, about half of the texts repeat. */
  private static final double REPEAT_PROBABILITY = 0.38;

  /** A repeated BI query copies one of this many preceding queries. */
  private static final int REPEAT_DISTANCE = 100;

  private static final int CONCURRENT_SESSION_COUNT = 16;
  private static final int SESSION_QUERY_COUNT = 8;

  /** The popular columns of the drill-down mix change after this many queries. */
  private static final int POPULARITY_PERIOD = 1024;

  private static final ValueDistribution TEAM_INDEXES = ValueDistribution.ofZipf(12, 1, 1);

  /** Leaves out the templates that name a column which {@code dataset} lacks. */
  public static TemplateMix create(
      MixKind kind, TemplateSet templateSet, Dataset dataset, long seed) {
    checkArgument(
        dataset.columnCount() >= 40,
        "the %s mix requires --columns of at least 40: %s",
        kind,
        dataset.columnCount());
    List<SqlTemplate> templates =
        SqlTemplate.readTemplates(kind.toString(), templateSet).stream()
            .filter(template -> template.fitsDataset(dataset))
            .toList();
    return new TemplateMix(kind, templates, dataset, seed, "");
  }

  @Override
  public MixQuery createMixQuery(long queryIndex, int loadCount) {
    ValueDistribution templateIndexes =
        ValueDistribution.ofWeights(templates.stream().mapToDouble(SqlTemplate::weight).toArray());
    SplittableRandom random = new SplittableRandom(RandomBits.mix(~seed, findOrigin(queryIndex)));
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      SqlTemplate template = templates.get((int) templateIndexes.sample(random.nextLong()));
      MixQuery query = instantiateTemplate(template, queryIndex, loadCount, random);
      if (query.getLabel().startsWith(labelPrefix) || template.name().startsWith(labelPrefix)) {
        return query;
      }
    }
    throw new IllegalArgumentException(
        "no label or template name starts with \"%s\"; the classes are short and long, and the templates are %s"
            .formatted(labelPrefix, templates.stream().map(SqlTemplate::name).toList()));
  }

  /** Returns instance {@code instanceIndex} of {@code template}, independent of the others. */
  public MixQuery createInstance(SqlTemplate template, int instanceIndex, int loadCount) {
    SplittableRandom random =
        new SplittableRandom(RandomBits.mix(seed + template.name().hashCode(), instanceIndex));
    return instantiateTemplate(template, random.nextInt(1 << 20), loadCount, random);
  }

  @Override
  public TemplateMix selectLabel(String prefix) {
    return new TemplateMix(kind, templates, dataset, seed, prefix);
  }

  /** Returns the index that seeds a query: that of the query it repeats, or of its session. */
  private long findOrigin(long queryIndex) {
    if (kind == MixKind.DRILL_DOWN) {
      return queryIndex - (long) getSessionStep(queryIndex) * CONCURRENT_SESSION_COUNT;
    }
    long origin = queryIndex;
    while (kind == MixKind.BI) {
      SplittableRandom random = new SplittableRandom(RandomBits.mix(seed, origin));
      if (random.nextDouble() >= REPEAT_PROBABILITY) {
        break;
      }
      origin -= 1 + random.nextInt(REPEAT_DISTANCE);
    }
    return origin;
  }

  private MixQuery instantiateTemplate(
      SqlTemplate template, long queryIndex, int loadCount, SplittableRandom random) {
    long rankingSeed =
        switch (kind) {
          case DRILL_DOWN -> RandomBits.mix(seed, queryIndex / POPULARITY_PERIOD);
          case WIDE -> RandomBits.mix(dataset.seed(), TEAM_INDEXES.sample(random.nextLong()));
          default -> dataset.seed();
        };
    TemplateParameters parameters =
        new TemplateParameters(
            template, new ColumnPopularity(dataset, rankingSeed), loadCount, random.split());
    int refinementCount = kind == MixKind.DRILL_DOWN ? getSessionStep(queryIndex) : 0;
    for (int step = 0; step < refinementCount; step++) {
      parameters.refineQuery();
    }
    return parameters.createQuery();
  }

  private static int getSessionStep(long queryIndex) {
    return Math.floorMod(queryIndex / CONCURRENT_SESSION_COUNT, SESSION_QUERY_COUNT);
  }
}
