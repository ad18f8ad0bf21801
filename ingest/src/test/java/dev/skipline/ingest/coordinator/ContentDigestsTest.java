package dev.skipline.ingest.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.base.Splitter;
import dev.skipline.formats.InputOptions;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ContentDigestsTest {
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
                    ContentDigests.listLegacyClientZones(LegacyLoadIdsTest.createLegacyRecord("x")))
                .stream()
                .map(Object::toString)
                .toList());
    List<String> variants =
        ContentDigests.combineInputs(
                List.of(stream.finishDigests(List.of("2=north")).interpreted()))
            .variants();
    assertThat(variants).contains(expected).first().isNotEqualTo(expected);
  }

  private static String formatDigest(HashStream128 hash) {
    return HexFormat.of().formatHex(hash.get().toByteArray());
  }
}
