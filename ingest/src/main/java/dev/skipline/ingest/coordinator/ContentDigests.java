package dev.skipline.ingest.coordinator;

import dev.skipline.catalog.state.LoadDigests;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.core.type.TimeZones;
import dev.skipline.core.type.ZoneOffsets;
import dev.skipline.formats.InputOptions;
import dev.skipline.ingest.worker.WriteProtocol.ContentDigest;
import dev.skipline.ingest.worker.WriteProtocol.SortedInput;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the digests of shards and loads. The legacy variants reproduce the digests of earlier
 * releases, so that their loads are recognized. None of them equals a digest of this release.
 */
final class ContentDigests {
  /** Earlier {@code load} commands sent these for CSV only. */
  private static final Set<String> LEGACY_CSV_OPTIONS =
      Set.of("null", "date_order", "decimal_separator");

  private ContentDigests() {}

  /**
   * Returns the time zones that the digests of {@code record} may cover in place of UTC, because an
   * earlier {@code sql} command used its machine's. Each zone costs one more hash of the input.
   */
  static List<String> listLegacyClientZones(@Nullable LoadRecord record) {
    if (record == null) {
      return List.of();
    }
    if (record.origin() != null) {
      return record.supersededDigests().isEmpty() ? List.of() : List.of("Etc/UTC");
    }
    return Stream.concat(
            ZoneId.getAvailableZoneIds().stream().sorted(),
            IntStream.rangeClosed(-12, 14).mapToObj(hours -> ZoneOffset.ofHours(hours).getId()))
        .toList();
  }

  /**
   * Returns the options that an earlier release hashed for the same command: if the statement named
   * the time zone, if the session supplied it, and if a UTC session had one of {@code clientZones}.
   */
  static List<Map<String, String>> listLegacyOptions(
      Map<String, String> options, InputOptions.Format format, List<String> clientZones) {
    Map<String, String> withNamedZone = new TreeMap<>(options);
    if (format == InputOptions.Format.PARQUET) {
      withNamedZone.keySet().removeAll(LEGACY_CSV_OPTIONS);
    }
    Map<String, String> withSessionZone = new TreeMap<>(withNamedZone);
    withSessionZone.computeIfPresent("timezone", (_, name) -> formatLegacyZone(name));
    List<Map<String, String>> variants = new ArrayList<>(List.of(withNamedZone, withSessionZone));
    for (String zone : clientZones) {
      Map<String, String> withClientZone = new TreeMap<>(withSessionZone);
      withClientZone.replace("timezone", "UTC", zone);
      variants.add(withClientZone);
    }
    return variants;
  }

  private static String formatLegacyZone(String name) {
    if (name.startsWith(":") && ZoneId.getAvailableZoneIds().contains(name.substring(1))) {
      // A region whose name is also an abbreviation.
      return name.substring(1);
    }
    if (name.equals("Europe/Moscow")) {
      // MSK was a fixed offset.
      return "+03:00";
    }
    ZoneOffsets zone = TimeZones.parseLoadOption(name);
    if (name.startsWith("<") && zone.isUtc()) {
      return "UTC";
    }
    return !zone.isFixed() || zone.isUtc()
        ? name
        : ZoneOffset.ofTotalSeconds((int) TimeUnit.MICROSECONDS.toSeconds(zone.getOffset(0)))
            .getId();
  }

  /** Returns the digest of a shard, which does not depend on the order of its {@code inputs}. */
  static ContentDigest combineInputs(List<ContentDigest> inputs) {
    return new ContentDigest(
        IntStream.range(0, inputs.getFirst().variants().size())
            .mapToObj(index ->
                index == 0
                    ? LoadDigests.sumDigests(selectVariant(inputs, index))
                    : hashLegacyDigests(selectVariant(inputs, index)))
            .toList());
  }

  private static String hashLegacyDigests(List<String> digests) {
    return DigestingStream.hashStrings(digests.stream().sorted().toList());
  }

  /** Returns the digest to store for a load of {@code shards}. */
  static String formatLoadDigest(List<ContentDigest> shards) {
    return LoadDigests.joinShards(selectVariant(shards, 0));
  }

  /** Returns each variant of the content digest of a load of {@code shards}. */
  static List<String> sumShards(List<ContentDigest> shards) {
    return IntStream.range(0, shards.getFirst().variants().size())
        .mapToObj(index -> LoadDigests.sumDigests(selectVariant(shards, index)))
        .toList();
  }

  static List<ContentDigest> listDigests(List<SortedInput> inputs) {
    return inputs.stream().flatMap(input -> input.digests().stream()).toList();
  }

  private static List<String> selectVariant(List<ContentDigest> digests, int index) {
    return digests.stream().map(digest -> digest.variants().get(index)).toList();
  }
}
