package dev.skipline.ingest.worker;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.ingest.worker.WriteProtocol.DayRange;
import dev.skipline.ingest.worker.WriteProtocol.RunId;
import dev.skipline.ingest.worker.WriteProtocol.RunLocation;
import dev.skipline.ingest.worker.WriteProtocol.RunSummary;
import dev.skipline.ingest.worker.WriteProtocol.Sample;
import dev.skipline.rpc.NodeAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What a coordinator knows of one projection's runs: their nodes, days and key samples. */
final class RunSet {
  private static final int MAX_DAY_COUNT = 20_000;
  private static final int MAX_SAMPLE_COUNT = 1 << 18;

  private final List<RunLocation> locations = new ArrayList<>();
  private final NavigableMap<Integer, DayRange> days = new TreeMap<>();
  private final List<Sample> samples = new ArrayList<>();
  private long rowCount;
  private WriteProtocol.@Nullable RollupError error;

  /**
   * A lighter sample is kept with a probability proportional to its weight, and gets this weight.
   */
  private long minSampleWeight = 1;

  static void checkDayCount(int dayCount) {
    if (dayCount > MAX_DAY_COUNT) {
      throw SqlException.of(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the time column of one load may have at most %d distinct days; split the load by time",
          MAX_DAY_COUNT);
    }
  }

  RunSummary createSummary(int projectionId) {
    return new RunSummary(
        projectionId, rowCount, locations, List.copyOf(days.values()), samples, error);
  }

  void addRuns(RunSummary run) {
    error = error == null ? run.error() : error;
    locations.addAll(run.locations());
    run.days().forEach(range -> days.merge(range.day(), range, DayRange::merge));
    checkDayCount(days.size());
    rowCount += run.rowCount();
    run.samples().forEach(this::offerSample);
    while (samples.size() > MAX_SAMPLE_COUNT) {
      List<Sample> previous = List.copyOf(samples);
      minSampleWeight = 2 * previous.stream().mapToLong(Sample::weight).sum() / previous.size();
      samples.clear();
      previous.forEach(this::offerSample);
    }
  }

  private void offerSample(Sample sample) {
    if (sample.weight() >= minSampleWeight) {
      samples.add(sample);
    } else if (ThreadLocalRandom.current().nextLong(minSampleWeight) < sample.weight()) {
      samples.add(new Sample(sample.slot(), sample.key(), minSampleWeight));
    }
  }

  NavigableMap<Integer, DayRange> getDays() {
    return days;
  }

  List<Sample> getSamples() {
    return samples;
  }

  /** Returns an estimate of the rows of the largest day. */
  long estimateMaxDayRows() {
    LongSummaryStatistics weights =
        samples.stream()
            .collect(
                Collectors.groupingBy(
                    sample -> TimeSlots.toDay(sample.slot()),
                    Collectors.summingLong(Sample::weight)))
            .values()
            .stream()
            .mapToLong(Long::longValue)
            .summaryStatistics();
    return weights.getSum() == 0
        ? 0
        : (long) ((double) rowCount * weights.getMax() / weights.getSum());
  }

  WriteProtocol.@Nullable RollupError getError() {
    return error;
  }

  long getRowCount() {
    return rowCount;
  }

  /** Takes the new locations of those runs that are among the {@code moved}. */
  synchronized void relocateRuns(Map<RunId, RunLocation> moved) {
    locations.replaceAll(run -> moved.getOrDefault(run.id(), run));
  }

  /** Returns the runs that may have rows of these days with keys in {@code [lowKey, highKey)}. */
  synchronized Map<NodeAddress, List<RunId>> findRuns(
      int firstDay, int lastDay, byte @Nullable [] lowKey, byte @Nullable [] highKey) {
    return locations.stream()
        .filter(run -> run.firstDay() <= lastDay && run.lastDay() >= firstDay)
        .filter(run -> highKey == null || Arrays.compareUnsigned(run.minKey(), highKey) < 0)
        .filter(run -> lowKey == null || Arrays.compareUnsigned(run.maxKey(), lowKey) >= 0)
        .collect(
            Collectors.groupingBy(
                RunLocation::node, Collectors.mapping(RunLocation::id, Collectors.toList())));
  }
}
