package dev.skipline.ingest.coordinator;

import com.google.common.collect.Sets;
import com.google.common.math.IntMath;
import dev.skipline.catalog.state.LoadDigests;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.TimeZones;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.type.ZoneOffsets;
import dev.skipline.formats.InputOptions;
import dev.skipline.ingest.worker.WriteProtocol.ContentDigest;
import dev.skipline.ingest.worker.WriteProtocol.SortedInput;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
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

  /** A search for a legacy shard hashes every subset of the load's inputs, in each variant. */
  private static final int MAX_SEARCHED_SUBSET_COUNT = 1 << 21;

  private static final Set<TypeKind> ZONE_DEPENDENT_KINDS =
      Set.of(TypeKind.TIMESTAMPTZ, TypeKind.TIMESTAMP, TypeKind.DATE);

  private static final Pattern UTC_ALIAS =
      Pattern.compile("Z|(Etc/)?(UTC|UCT|Universal|Zulu|Greenwich|GMT([+-]?0)?)");

  private ContentDigests() {}

  /**
   * Returns the time zones that the digests of {@code record} may cover in place of UTC, because an
   * earlier {@code sql} command used its machine's. A live load is repeated only in a zone that
   * gives {@code columns} the same values. Each zone costs one more hash of the input.
   */
  static List<String> listLegacyClientZones(@Nullable LoadRecord record, List<Column> columns) {
    if (record == null || record.findLegacyDigest() == null) {
      return List.of();
    }
    boolean requiresUtc =
        !record.removed()
            && record.origin() == null
            && columns.stream()
                .anyMatch(column -> ZONE_DEPENDENT_KINDS.contains(column.type().kind()));
    return Stream.concat(
            ZoneId.getAvailableZoneIds().stream().sorted(),
            IntStream.rangeClosed(-12, 14).mapToObj(hours -> ZoneOffset.ofHours(hours).getId()))
        .filter(zone -> !requiresUtc || UTC_ALIAS.matcher(zone).matches())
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

  /**
   * Returns {@link #sumShards}, and the content digest of the legacy load of {@code record} if its
   * shards divided the same {@code inputs} differently. Throws UNIQUE_VIOLATION if that load was
   * removed and there are too many inputs to tell.
   */
  static List<String> listContentDigests(
      List<ContentDigest> shards,
      List<ContentDigest> inputs,
      @Nullable LoadRecord record,
      Runnable cancellationCheck) {
    List<String> digests = new ArrayList<>(sumShards(shards));
    String legacyDigest = record == null ? null : record.findLegacyDigest();
    if (record == null
        || legacyDigest == null
        || digests.contains(LoadDigests.computeContentDigest(record.digest()))
        || digests.contains(LoadDigests.computeContentDigest(legacyDigest))) {
      return digests;
    }
    List<String> legacyShards = LoadDigests.splitShards(legacyDigest);
    List<List<String>> variants =
        IntStream.range(1, digests.size())
            .mapToObj(index -> selectVariant(inputs, index))
            .distinct()
            .toList();
    int maxInputCount =
        IntMath.log2(MAX_SEARCHED_SUBSET_COUNT / Math.max(2, variants.size()), RoundingMode.FLOOR);
    if (legacyShards.size() == 1 || inputs.size() <= maxInputCount) {
      if (variants.stream()
          .anyMatch(variant -> canFormLegacyShards(variant, legacyShards, cancellationCheck))) {
        digests.add(LoadDigests.computeContentDigest(legacyDigest));
      }
    } else if (record.removed() || !record.digest().equals(legacyDigest)) {
      throw SqlException.of(
          SqlState.UNIQUE_VIOLATION,
          "load ID \"%s\" had a sharded load of an earlier release, which was removed or replaced and cannot be compared with over %d files; use another load ID",
          record.loadId(),
          maxInputCount);
    }
    return digests;
  }

  /** Returns whether some division of {@code inputDigests} gives {@code shardDigests}. */
  private static boolean canFormLegacyShards(
      List<String> inputDigests, List<String> shardDigests, Runnable cancellationCheck) {
    Set<Integer> remaining =
        new TreeSet<>(IntStream.range(0, inputDigests.size()).boxed().toList());
    for (int shard = 0; shard < shardDigests.size(); shard++) {
      String expected = shardDigests.get(shard);
      Set<Set<Integer>> candidates =
          shard == shardDigests.size() - 1
              ? Set.of(Set.copyOf(remaining))
              : Sets.powerSet(remaining);
      Optional<Set<Integer>> match =
          candidates.stream()
              .filter(indexes -> {
                cancellationCheck.run();
                return hashLegacyDigests(indexes.stream().map(inputDigests::get).toList())
                    .equals(expected);
              })
              .findFirst();
      if (match.isEmpty()) {
        return false;
      }
      remaining.removeAll(match.get());
    }
    return true;
  }

  static List<ContentDigest> listDigests(List<SortedInput> inputs) {
    return inputs.stream().flatMap(input -> input.digests().stream()).toList();
  }

  private static List<String> selectVariant(List<ContentDigest> digests, int index) {
    return digests.stream().map(digest -> digest.variants().get(index)).toList();
  }
}
