package dev.skipline.benchmark.driver;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.verify.Answers;
import dev.skipline.benchmark.verify.ReferenceEvaluator;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Checks the sampled answers of a run against the reference evaluator. */
final class SampleVerifier {
  private SampleVerifier() {}

  /**
   * An answer is right if it equals a full scan of a version that the query could have read: no
   * older than the loads known before it was sent, and no newer than the first poll after it.
   */
  static List<String> findWrongAnswers(Dataset dataset, RunRecord record) {
    List<String> wrongAnswers = new ArrayList<>();
    for (RunRecord.AnswerSample sample : record.answerSamples()) {
      int maximumLoadCount =
          record.observations().stream()
              .filter(observation -> observation.startNanos() > sample.endNanos())
              .findFirst()
              .orElseThrow()
              .loadCount();
      var actual = Answers.parseRows(sample.query(), sample.rows());
      IntFunction<Optional<String>> comparison =
          loadCount ->
              Answers.findDifference(
                  sample.query(),
                  ReferenceEvaluator.evaluateQuery(dataset, sample.query(), loadCount),
                  actual);
      Optional<String> difference = comparison.apply(sample.minimumLoadCount());
      if (difference.isPresent()
          && IntStream.rangeClosed(sample.minimumLoadCount() + 1, maximumLoadCount)
              .mapToObj(comparison)
              .allMatch(Optional::isPresent)) {
        wrongAnswers.add(
            "%s%n    with %d loads: %s"
                .formatted(sample.sql(), sample.minimumLoadCount(), difference.get()));
      }
    }
    return wrongAnswers;
  }
}
