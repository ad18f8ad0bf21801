package dev.skipline.benchmark.workload;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.Distribution;
import dev.skipline.benchmark.data.RandomBits;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A seeded, unbounded sequence of queries. The saved dashboards and reports depend on the data
 * set's seed; windows, keys and the order of the queries depend on {@code seed}.
 *
 * @param incidentLoad if present, 80% of the queries ask about 81 towers in this load's hour
 * @param labelPrefix only queries whose label starts with this are drawn
 */
public record Workload(Dataset dataset, long seed, OptionalInt incidentLoad, String labelPrefix) {
  private static final int MAX_ATTEMPT_COUNT = 100_000;
  private static final List<QueryClass> CLASSES = List.of(QueryClass.values());
  private static final Distribution CLASS_INDEXES =
      Distribution.ofWeights(CLASSES.stream().mapToDouble(QueryClass::percent).toArray());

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

  public Workload selectLabel(String prefix) {
    return new Workload(dataset, seed, incidentLoad, prefix);
  }

  /** Returns the classes, or the labels of the templates, that occur in this workload. */
  public List<String> listLabels(int loadCount, boolean listsTemplates) {
    return IntStream.range(0, labelPrefix.isEmpty() ? 5000 : 300)
        .mapToObj(index -> createQuery(index, loadCount))
        .sorted(Comparator.comparing(WorkloadQuery::queryClass).thenComparing(WorkloadQuery::shape))
        .map(query ->
            listsTemplates || labelPrefix.contains(".")
                ? query.getLabel()
                : query.queryClass().toString())
        .distinct()
        .toList();
  }
}
