package dev.skipline.ingest.coordinator;

import java.time.ZoneId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Enumerates the options with which an earlier load may have read the same bytes. The digest of a
 * load without file entries covers its options, so it can be compared only under a guess of them.
 *
 * @param options those of the new input that its digest covers
 * @param suffix follows the options in an interpretation of {@link DigestingStream}
 */
record OptionVariants(Map<String, String> options, String suffix) {
  private static final String TIME_ZONE = "timezone";
  private static final List<String> SKIPPED_ROW_COUNTS =
      IntStream.rangeClosed(0, 5).mapToObj(Integer::toString).toList();

  /** The usual values of the options that change the row count or the event times. */
  private static final Map<String, List<String>> USUAL_VALUES =
      new TreeMap<>(
          Map.of(
              "header", List.of("true", "false", "match"),
              "skip_rows", SKIPPED_ROW_COUNTS,
              "skip_after_header", SKIPPED_ROW_COUNTS,
              "null", List.of("\\N", "NULL", "null", "NA"),
              "date_order", List.of("dmy", "mdy", "DMY", "MDY"),
              "epoch_unit", List.of("s", "ms", "us", "ns")));

  /**
   * Returns the interpretation with the defaults of those options, and the ones that differ in one
   * option, with other time zones last.
   */
  List<String> listInterpretations() {
    Set<Map<String, String>> variants = new LinkedHashSet<>();
    Map<String, String> defaults = new TreeMap<>(options);
    defaults.keySet().removeAll(USUAL_VALUES.keySet());
    defaults.put(TIME_ZONE, "UTC");
    variants.add(defaults);
    for (String name : options.keySet()) {
      Map<String, String> variant = new TreeMap<>(options);
      variant.remove(name);
      variants.add(variant);
    }
    USUAL_VALUES.forEach(
        (name, values) -> values.forEach(value -> variants.add(copyWithOption(name, value))));
    variants.add(copyWithOption(TIME_ZONE, "UTC"));
    new TreeSet<>(ZoneId.getAvailableZoneIds())
        .forEach(zone -> variants.add(copyWithOption(TIME_ZONE, zone)));
    variants.remove(options);
    return variants.stream().map(variant -> variant + suffix).toList();
  }

  private Map<String, String> copyWithOption(String name, String value) {
    Map<String, String> variant = new TreeMap<>(options);
    variant.put(name, value);
    return variant;
  }
}
