package dev.skipline.benchmark.workload;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.RandomBits;
import dev.skipline.benchmark.data.ValueDistribution;
import dev.skipline.benchmark.query.GeneratedRowFilter;
import dev.skipline.benchmark.query.PortableSql;
import dev.skipline.benchmark.query.SqlRenderer;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * A seeded, unbounded sequence of queries. The saved dashboards and reports depend on the data
 * set's seed; windows, keys and the order of the queries depend on {@code seed}.
 *
 * @param incidentLoad if present, 80% of the queries ask about 81 towers in this load's hour
 * @param labelPrefix only queries whose label starts with this are drawn
 */
public record Workload(Dataset dataset, long seed, OptionalInt incidentLoad, String labelPrefix)
    implements Mix {
  private static final int MAX_ATTEMPT_COUNT = 100_000;
  private static final List<QueryClass> CLASSES =
      Stream.of(QueryClass.values()).filter(queryClass -> queryClass.percent() > 0).toList();
  private static final ValueDistribution CLASS_INDEXES =
      ValueDistribution.ofWeights(CLASSES.stream().mapToDouble(QueryClass::percent).toArray());

  /** The whole reference mix. */
  public Workload(Dataset dataset, long seed) {
    this(dataset, seed, OptionalInt.empty(), "");
  }

  /** Returns query {@code queryIndex} as sent when loads [0, loadCount) have been committed. */
  public WorkloadQuery createQuery(long queryIndex, int loadCount) {
    SplittableRandom random = new SplittableRandom(RandomBits.mix(~seed, queryIndex));
    QuerySampler sampler = new QuerySampler(dataset, loadCount, dataset.seed(), random);
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      WorkloadQuery query =
          incidentLoad.isPresent() && random.nextDouble() < 0.8
              ? sampler.sampleIncidentQuery(incidentLoad.getAsInt())
              : sampler.sampleQuery(CLASSES.get((int) CLASS_INDEXES.sample(random.nextLong())));
      if (query.getLabel().startsWith(labelPrefix)) {
        return query;
      }
    }
    throw new IllegalArgumentException(
        "no query's label starts with \"" + labelPrefix + "\"; the classes are " + CLASSES);
  }

  @Override
  public MixQuery createMixQuery(long queryIndex, int loadCount) {
    WorkloadQuery query = createQuery(queryIndex, loadCount);
    return new MixQuery(
        query.queryClass(),
        query.shape(),
        new PortableSql(new SqlRenderer().renderQuery(query.query(), "calls")),
        new GeneratedRowFilter(query.query().window(), query.query().conditions()),
        query.query());
  }

  @Override
  public Workload selectLabel(String prefix) {
    return new Workload(dataset, seed, incidentLoad, prefix);
  }
}
