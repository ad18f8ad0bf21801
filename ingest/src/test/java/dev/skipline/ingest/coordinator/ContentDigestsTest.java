package dev.skipline.ingest.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.base.Splitter;
import dev.skipline.catalog.state.LoadDigests;
import dev.skipline.catalog.state.LoadOrigin;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.formats.InputOptions;
import dev.skipline.ingest.worker.WriteProtocol.ContentDigest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ContentDigestsTest {
  private static final List<Column> TIME_COLUMNS =
      List.of(new Column(1, "ts", DataType.TIMESTAMPTZ));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          format=csv null=NA timezone=UTC | {format=csv, null=NA, timezone=UTC}
          format=parquet null=NA date_order=dmy timezone=UTC | {format=parquet, timezone=UTC}
          timezone=Europe/Dublin | {timezone=Europe/Dublin}
          timezone=EST | {timezone=EST}
          timezone=EST | {timezone=-05:00}
          timezone=<UTC>+03:00 | {timezone=-03:00}
          timezone=:EST | {timezone=-05:00}
          timezone=:CET | {timezone=CET}
          timezone=Europe/Moscow | {timezone=+03:00}
          timezone=<+00>0 | {timezone=UTC}
          timezone=UTC | {timezone=Etc/UTC}
          timezone=UTC | {timezone=GMT}
          timezone=UTC | {timezone=Europe/Berlin}
          timezone=UTC | {timezone=-05:00}
          """)
  void reproducesTheDigestOfEarlierReleases(String optionText, String legacyText)
      throws IOException {
    byte[] bytes = "1".getBytes(UTF_8);
    String inputDigest =
        formatDigest(Hashing.xxh3_128().hashStream().putString(legacyText).putBytes(bytes));
    String expected = formatDigest(Hashing.xxh3_128().hashStream().putString(inputDigest));

    Map<String, String> options = Splitter.on(' ').withKeyValueSeparator('=').split(optionText);
    DigestingStream stream =
        new DigestingStream(
            new ByteArrayInputStream(bytes),
            options.toString(),
            ContentDigests.listLegacyOptions(
                    options,
                    InputOptions.parse(options).format(),
                    ContentDigests.listLegacyClientZones(
                        LegacyLoadIdsTest.createLegacyRecord("x"), List.of()))
                .stream()
                .map(Object::toString)
                .toList());
    List<String> variants =
        ContentDigests.combineInputs(
                List.of(stream.finishDigests(List.of("2=north")).interpreted()))
            .variants();
    assertThat(variants).contains(expected).first().isNotEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "ab cd, ac bd, true",
    "ab cd, dcba, true",
    "abcd, a b cd, true",
    "a ab c, aa bc, true",
    "ab cd, ac be, false",
    "ab cd, ac b, false",
    "ab cd, ac bde, false"
  })
  void recognizesAnotherDivisionOfLegacyLoad(String legacyShards, String shards, boolean expected) {
    assertThat(matchesOverwrittenLoad(legacyShards, shards)).isEqualTo(expected);
  }

  @Test
  void refusesLoadWithTooManyInputsToCompare() {
    assertThat(matchesOverwrittenLoad("abcdefghij klmnopqrstu", "abcdefghij klmnopqrstu")).isTrue();
    assertThatThrownBy(
            () -> matchesOverwrittenLoad("abcdefghij klmnopqrstu", "abcdefghijk lmnopqrstu"))
        .hasMessageContaining("use another load ID");
  }

  @Test
  void searchCountsEachZoneAndCanBeCanceled() {
    assertThatThrownBy(() -> searchAllZones(11)).hasMessageContaining("canceled");
    assertThatThrownBy(() -> searchAllZones(12)).hasMessageContaining("over 11 files");
  }

  private static void searchAllZones(int inputCount) {
    var inputs =
        Collections.nCopies(
            inputCount,
            new ContentDigest(IntStream.range(0, 630).mapToObj("%064x"::formatted).toList()));
    String legacyDigest = LoadDigests.joinShards(List.of("a".repeat(64), "b".repeat(64)));
    ContentDigests.listContentDigests(
        List.of(ContentDigests.combineInputs(inputs)),
        inputs,
        createOverwrittenRecord(legacyDigest),
        () -> {
          throw new IllegalStateException("canceled");
        });
  }

  @Test
  void overwrittenIdKeepsItsLegacyClientZones() {
    assertThat(ContentDigests.listLegacyClientZones(createOverwrittenRecord("1"), TIME_COLUMNS))
        .contains("Europe/Berlin");
  }

  @Test
  void liveLoadWithTimesIsNotRepeatedInAnotherZone() {
    assertThat(
            ContentDigests.listLegacyClientZones(
                LegacyLoadIdsTest.createLegacyRecord("x"), TIME_COLUMNS))
        .contains("Etc/UTC", "GMT")
        .doesNotContain("Asia/Tokyo", "Europe/London", "+01:00");
  }

  /** Each word of the parameters is a shard, and each letter an input. */
  private static boolean matchesOverwrittenLoad(String legacyShards, String shards) {
    String legacyDigest =
        LoadDigests.joinShards(
            createShards(legacyShards).stream().map(shard -> shard.variants().get(1)).toList());
    return ContentDigests.listContentDigests(
            createShards(shards),
            createInputs(shards.replace(" ", "")),
            createOverwrittenRecord(legacyDigest),
            () -> {})
        .contains(LoadDigests.computeContentDigest(legacyDigest));
  }

  private static List<ContentDigest> createShards(String words) {
    return Splitter.on(' ')
        .splitToStream(words)
        .map(word -> ContentDigests.combineInputs(createInputs(word)))
        .toList();
  }

  private static List<ContentDigest> createInputs(String letters) {
    return letters
        .chars()
        .mapToObj(letter -> new ContentDigest(List.of("1" + letter, "2" + letter)))
        .toList();
  }

  private static LoadRecord createOverwrittenRecord(String legacyDigest) {
    return new LoadRecord(
        "x",
        1,
        "0",
        1,
        1,
        1,
        0,
        List.of(),
        false,
        1,
        List.of(legacyDigest),
        false,
        null,
        LoadOrigin.of(null, null, null, List.of()),
        0,
        legacyDigest,
        List.of(),
        Map.of(),
        null,
        null);
  }

  private static String formatDigest(HashStream128 hash) {
    return HexFormat.of().formatHex(hash.get().toByteArray());
  }
}
