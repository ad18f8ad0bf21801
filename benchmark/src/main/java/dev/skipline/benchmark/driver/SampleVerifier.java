package dev.skipline.benchmark.driver;

import static java.util.Objects.requireNonNull;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.driver.RunRecord.AnswerSample;
import dev.skipline.benchmark.query.StructuredQuery;
import dev.skipline.benchmark.verify.Answers;
import dev.skipline.benchmark.verify.DuckDbOracle;
import dev.skipline.benchmark.verify.ReferenceEvaluator;
import dev.skipline.benchmark.verify.TextAnswers;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Checks the sampled answers of a run against the reference evaluator, or else against DuckDB. */
final class SampleVerifier {
  private SampleVerifier() {}

  @FunctionalInterface
  private interface Oracle {
    /** Describes how {@code sample} differs from the answer on loads [0, loadCount). */
    Optional<String> findDifference(AnswerSample sample, int loadCount)
        throws IOException, SQLException, InterruptedException;
  }

  /**
   * An answer is right if it equals a full scan of a version that the query could have read: no
   * older than the loads known before it was sent, and no newer than the first poll after it.
   */
  static List<String> findWrongAnswers(Dataset dataset, RunRecord record)
      throws IOException, SQLException, InterruptedException {
    Map<Boolean, List<AnswerSample>> samplesByHasStructure =
        record.answerSamples().stream()
            .collect(Collectors.partitioningBy(sample -> sample.query().structure() != null));
    List<String> wrongAnswers =
        compareSamples(
            record,
            requireNonNull(samplesByHasStructure.get(true)),
            (sample, loadCount) -> {
              StructuredQuery query = requireNonNull(sample.query().structure());
              return Answers.findDifference(
                  query,
                  ReferenceEvaluator.evaluateQuery(dataset, query, loadCount),
                  Answers.parseRows(query, sample.rows()));
            });
    List<AnswerSample> templateSamples = requireNonNull(samplesByHasStructure.get(false));
    if (!templateSamples.isEmpty()) {
      try (var duckDb = new DuckDbOracle(dataset)) {
        wrongAnswers.addAll(
            compareSamples(
                record,
                templateSamples,
                (sample, loadCount) ->
                    TextAnswers.findDifference(
                        duckDb.evaluateQuery(
                            sample.query().sql(), sample.query().inputRows(), loadCount),
                        sample.rows(),
                        sample.query().sql().isOrdered())));
      }
    }
    return wrongAnswers;
  }

  private static List<String> compareSamples(
      RunRecord record, List<AnswerSample> samples, Oracle oracle)
      throws IOException, SQLException, InterruptedException {
    List<String> wrongAnswers = new ArrayList<>();
    for (AnswerSample sample : samples) {
      int maximumLoadCount =
          record.observations().stream()
              .filter(observation -> observation.startNanos() > sample.endNanos())
              .findFirst()
              .orElseThrow()
              .loadCount();
      int loadCount = sample.minimumLoadCount();
      Optional<String> difference = oracle.findDifference(sample, loadCount);
      boolean isWrong = difference.isPresent();
      while (isWrong && ++loadCount <= maximumLoadCount) {
        isWrong = oracle.findDifference(sample, loadCount).isPresent();
      }
      if (isWrong) {
        wrongAnswers.add(
            "%s%n    with %d loads: %s"
                .formatted(sample.sql(), sample.minimumLoadCount(), difference.orElseThrow()));
      }
    }
    return wrongAnswers;
  }
}
