package dev.skipline.ingest.coordinator;

import dev.skipline.formats.InputOptions;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Which share of a load one transaction carries. A load has a shard per client, and a shard has a
 * stream per connection.
 *
 * @param streamGroup identifies one attempt of the shard, so that streams of two attempts, which
 *     may divide the files differently, are never combined
 * @param sortsLocally whether storage nodes on the broker's host sort the input, which saves its
 *     transfer. It is off by default because only those nodes then work on it; turn it on when
 *     every storage machine has a broker and a shard. See journal/load-streams.md.
 */
record LoadTopology(Position shard, Position stream, String streamGroup, boolean sortsLocally) {
  /** One per storage node of the largest cluster. */
  private static final int MAX_SHARD_COUNT = 1000;

  private static final int MAX_STREAM_COUNT = 256;

  static final LoadTopology SINGLE = removeOptions(new HashMap<>());

  /** One of {@code count} members. */
  record Position(int index, int count) {
    private static final Pattern FORMAT = Pattern.compile("(\\d{1,4})/(\\d{1,4})");

    static Position removeOption(Map<String, String> options, String name, int maxCount) {
      String value = InputOptions.removeText(options, name, "0/1");
      Matcher matcher = FORMAT.matcher(value);
      if (matcher.matches()) {
        Position position =
            new Position(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
        if (position.index < position.count && position.count <= maxCount) {
          return position;
        }
      }
      throw InputOptions.createValueError(name, value, "I/N with 0 <= I < N <= " + maxCount);
    }
  }

  /** Removes the topology's COPY options from {@code options} and validates them. */
  static LoadTopology removeOptions(Map<String, String> options) {
    LoadTopology topology =
        new LoadTopology(
            Position.removeOption(options, "shard", MAX_SHARD_COUNT),
            Position.removeOption(options, "stream", MAX_STREAM_COUNT),
            InputOptions.removeText(options, "stream_group", ""),
            InputOptions.removeBoolean(options, "local_sort"));
    if (topology.stream.count > 1 && !topology.streamGroup.matches(".{1,64}")) {
      throw InputOptions.createValueError(
          "stream_group",
          topology.streamGroup,
          "1 to 64 characters that are unique to the attempt");
    }
    return topology;
  }

  /** Returns the load's stream count, if the other shards have as many streams as this one. */
  int estimateStreamCount() {
    return shard.count * stream.count;
  }
}
