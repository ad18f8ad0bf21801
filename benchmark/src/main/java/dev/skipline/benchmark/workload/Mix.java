package dev.skipline.benchmark.workload;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** A seeded, unbounded sequence of queries that the driver can send. Thread-safe. */
public interface Mix {
  long seed();

  /** Returns query {@code queryIndex} as sent when loads [0, loadCount) have been committed. */
  MixQuery createMixQuery(long queryIndex, int loadCount);

  /** Returns the mix of those queries whose label starts with {@code prefix}. */
  Mix selectLabel(String prefix);

  /** Only queries whose label starts with this are drawn. */
  String labelPrefix();

  /** Returns the classes, or the labels of the templates, that occur in this mix. */
  default List<String> listLabels(int loadCount, boolean listsTemplates) {
    return IntStream.range(0, labelPrefix().isEmpty() ? 5000 : 300)
        .mapToObj(index -> createMixQuery(index, loadCount))
        .sorted(Comparator.comparing(MixQuery::queryClass).thenComparing(MixQuery::getLabel))
        .map(query ->
            listsTemplates || labelPrefix().contains(".")
                ? query.getLabel()
                : query.getClassLabel())
        .distinct()
        .toList();
  }
}
