package dev.skipline.cluster.write;

import dev.skipline.cluster.rpc.NodeAddress;
import dev.skipline.cluster.write.WriteProtocol.DayRange;
import dev.skipline.cluster.write.WriteProtocol.RunId;
import dev.skipline.cluster.write.WriteProtocol.RunLocation;
import dev.skipline.cluster.write.WriteProtocol.RunSummary;
import dev.skipline.cluster.write.WriteProtocol.Sample;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
    return new RunSummary(projectionId, rowCount, locations, List.copyOf(days.values()), samples);
  }

  void addRuns(RunSummary run) {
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

  long getRowCount() {
    return rowCount;
  }

  /** Returns the runs that may have rows of these days with keys in {@code [lowKey, highKey)}. */
  Map<NodeAddress, List<RunId>> findRuns(
      int firstDay, int lastDay, byte @Nullable [] lowKey, byte @Nullable [] highKey) {
    return locations.stream()
        .filter(run -> run.firstDay() <= lastDay && run.lastDay() >= firstDay)
        .filter(run -> highKey == null || Arrays.compareUnsigned(run.minKey(), highKey) < 0)
        .filter(run ->
            lowKey == null
                || run.maxKey() == null
                || Arrays.compareUnsigned(run.maxKey(), lowKey) >= 0)
        .collect(
            Collectors.groupingBy(
                RunLocation::node, Collectors.mapping(RunLocation::id, Collectors.toList())));
  }
}
