package dev.skipline.benchmark.data;

import static dev.skipline.benchmark.data.Field.ofDimension;
import static dev.skipline.benchmark.data.Field.ofIdentifier;
import static dev.skipline.benchmark.data.Generators.deriveFrom;
import static dev.skipline.benchmark.data.Generators.samplePerKey;
import static dev.skipline.benchmark.data.Generators.sampleRows;
import static dev.skipline.benchmark.data.ValueDistribution.ofUniform;
import static dev.skipline.benchmark.data.ValueDistribution.ofWeights;
import static dev.skipline.benchmark.data.ValueDistribution.ofZipf;
import static dev.skipline.benchmark.data.ValueType.BIGINT;
import static dev.skipline.benchmark.data.ValueType.DATE;
import static dev.skipline.benchmark.data.ValueType.INTEGER;
import static dev.skipline.benchmark.data.ValueType.SMALLINT;
import static dev.skipline.benchmark.data.ValueType.TIMESTAMP;
import static dev.skipline.benchmark.data.ValueType.ofText;

import java.time.LocalDate;
import java.util.List;

/**
 * Page views with the 25 columns that ClickBench's queries name. As in its data, users, addresses
 * and texts are skewed and number 6 to 20% of the rows, most views have no search phrase, and the
 * texts are long and partly Cyrillic. The values themselves are synthetic.
 */
public final class HitsTable {
  private static final int VIEWS_PER_VISIT = 3;
  private static final int COUNTER_COUNT = 6500;

  /** The counter that the last seven queries read. */
  private static final int REPORTED_COUNTER = 62;

  private static final long FIRST_DAY = LocalDate.of(2013, 7, 1).toEpochDay();
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final List<String> SYLLABLES =
      List.of("ka ro mi tel san vo dur na pli ex or bus che lim ta gor".split(" ", -1));
  private static final List<String> CYRILLIC_SYLLABLES =
      List.of("ка ро ми тел сан во дур на пли ст ор бус че лим та гор".split(" ", -1));

  private HitsTable() {}

  /** Returns a table of 6 million rows per unit of {@code scaleFactor}. */
  public static GeneratedTable createTable(double scaleFactor, Dataset dataset) {
    int rowCount = Math.toIntExact((long) Math.ceil(6e6 * scaleFactor));
    Field row = ofIdentifier("row_number", BIGINT, (_, _) -> {});
    Field visit =
        ofIdentifier(
            "visit",
            BIGINT,
            deriveFrom(
                row, (index, _) -> RandomBits.mix(dataset.seed(), index / VIEWS_PER_VISIT) >>> 1));
    Field user =
        ofIdentifier("user", BIGINT, samplePerKey(visit, 1, ofSkewedRanks(rowCount * 0.3)));
    ValueDistribution counterRanks = ofZipf(COUNTER_COUNT, 1.25, 2);
    Field counter =
        ofDimension(
            "counter_id",
            INTEGER,
            samplePerKey(
                visit,
                2,
                bits ->
                    (counterRanks.sample(bits) * 613
                            + REPORTED_COUNTER
                            + 17 * (COUNTER_COUNT - 613))
                        % COUNTER_COUNT));
    Field day =
        ofDimension(
            "event_date", DATE, samplePerKey(visit, 3, ofUniform(FIRST_DAY, FIRST_DAY + 30)));
    Field page = createPage("url", counter, rowCount, 0);
    Field referer = createPage("referer", counter, rowCount, 0.19);
    Field phrase =
        ofIdentifier(
            "search_phrase",
            ofText(code ->
                code == 0 ? "" : formatWords(code, CYRILLIC_SYLLABLES, " ", 2 + (int) (code % 4))),
            sampleRows(ofMostlyZero(0.13, ofSkewedRanks(rowCount * 0.15))));
    Field phone =
        ofDimension(
            "mobile_phone",
            SMALLINT,
            samplePerKey(user, 4, ofMostlyZero(0.056, ofZipf(43, 1.6, 1))));
    ValueDistribution searchEngines = ofZipf(95, 2, 1);
    ValueDistribution phoneModels = ofZipf(4, 2, 1);
    Field width =
        ofDimension(
            "resolution_width",
            SMALLINT,
            samplePerKey(user, 5, scaleRanks(ofZipf(2000, 1.7, 1), 1368, 2560)));
    List<Field> fields =
        List.of(
            counter,
            day,
            ofIdentifier(
                "event_time",
                TIMESTAMP,
                deriveFrom(
                    day,
                    (epochDay, bits) ->
                        epochDay * Dataset.DAY_MILLIS + 1000 * RandomBits.toBounded(bits, 86_400))),
            ofIdentifier("watch_id", BIGINT, sampleRows(bits -> bits >>> 1)),
            createHash("user_id", user),
            ofIdentifier(
                "client_ip",
                INTEGER,
                deriveFrom(
                    user,
                    (rank, _) -> (int) ((rank / 2 * HASH_MULTIPLIER) >>> 33) + 3L - (1 << 30))),
            ofDimension("region_id", INTEGER, samplePerKey(user, 6, ofZipf(9000, 1.3, 1))),
            page,
            createHash("url_hash", page),
            ofIdentifier(
                "title", ofText(HitsTable::formatTitle), deriveFrom(page, (code, _) -> code & ~1L)),
            referer,
            createHash("referer_hash", referer),
            phrase,
            ofDimension(
                "search_engine_id",
                SMALLINT,
                deriveFrom(phrase, (code, bits) -> code == 0 ? 0 : 1 + searchEngines.sample(bits))),
            ofDimension(
                "adv_engine_id", SMALLINT, sampleRows(ofMostlyZero(0.0063, ofZipf(18, 1.8, 1)))),
            ofDimension(
                "traffic_source_id",
                SMALLINT,
                samplePerKey(
                    visit, 7, shiftRanks(ofWeights(40, 18, 10, 4, 16, 1, 5, 4, 1, 1), -1))),
            phone,
            ofDimension(
                "mobile_phone_model",
                ofText(code -> code == 0 ? "" : "Model " + code),
                deriveFrom(
                    phone, (code, bits) -> code == 0 ? 0 : 4 * code + phoneModels.sample(bits))),
            width,
            ofDimension(
                "window_client_width",
                SMALLINT,
                deriveFrom(width, (pixels, bits) -> pixels - pixels * (bits & 7) / 20)),
            ofDimension(
                "window_client_height",
                SMALLINT,
                samplePerKey(visit, 8, scaleRanks(ofZipf(1200, 0.9, 5), 600, 1400))),
            createFlag("is_refresh", 0.07),
            createFlag("is_link", 0.075),
            createFlag("is_download", 0.007),
            createFlag("dont_count_hits", 0.09));
    return GeneratedTable.ofConsecutiveKeys("hits", fields, dataset, row, 0, rowCount);
  }

  /** A URL, whose code is the counter above the rank of a page; 0 is the empty text. */
  private static Field createPage(String name, Field counter, int rowCount, double emptyShare) {
    ValueDistribution ranks = ofSkewedRanks(rowCount * 0.02);
    return ofIdentifier(
        name,
        ofText(code -> code == 0 ? "" : formatUrl(code)),
        deriveFrom(
            counter,
            (counterId, bits) ->
                RandomBits.toBernoulli(bits, emptyShare)
                    ? 0
                    : (counterId + 1) << 32 | ranks.sample(bits) * (1 + counterId % 7) / 64));
  }

  private static Field createHash(String name, Field source) {
    return ofIdentifier(
        name, BIGINT, deriveFrom(source, (code, _) -> (code * HASH_MULTIPLIER) >>> 1));
  }

  private static Field createFlag(String name, double share) {
    return ofDimension(name, SMALLINT, sampleRows(ofMostlyZero(share, _ -> 0)));
  }

  /** Ranks below {@code count}, whose frequency falls by a power law. */
  private static ValueDistribution ofSkewedRanks(double count) {
    return bits -> {
      double quantile = (bits >>> 20) * 0x1p-44;
      return (long) (count * quantile * quantile * quantile);
    };
  }

  /** One more than a rank in {@code share} of the rows, and else 0. */
  private static ValueDistribution ofMostlyZero(double share, ValueDistribution ranks) {
    return bits ->
        RandomBits.toBernoulli(bits, share) ? 1 + ranks.sample(RandomBits.mix(0, bits)) : 0;
  }

  private static ValueDistribution shiftRanks(ValueDistribution ranks, int offset) {
    return bits -> ranks.sample(bits) + offset;
  }

  /** Scatters ranks over the values below {@code limit}, with {@code mode} for rank 0. */
  private static ValueDistribution scaleRanks(ValueDistribution ranks, int mode, int limit) {
    return bits -> (mode + ranks.sample(bits) * 271) % limit;
  }

  private static String formatUrl(long code) {
    long bits = RandomBits.mix(1, code);
    String host = bits % 6000 == 0 ? "google" : formatWords(code >>> 32, SYLLABLES, "-", 1);
    return ((bits & 16) == 0 ? "http://" : "https://www.")
        + host
        + (bits % 24_000 == 0 ? ".google.com/" : ".example/")
        + formatWords(code, SYLLABLES, "/", 2 + (int) (bits >>> 61))
        + "?id="
        + (int) code;
  }

  private static String formatTitle(long code) {
    long bits = RandomBits.mix(2, code);
    return bits % 7 == 0
        ? ""
        : formatWords(code, CYRILLIC_SYLLABLES, " ", 2 + (int) (bits >>> 61))
            + (bits % 3001 == 0 ? " Google" : " - ")
            + formatWords(code >>> 32, SYLLABLES, " ", 1);
  }

  private static String formatWords(
      long code, List<String> syllables, String separator, int wordCount) {
    StringBuilder text = new StringBuilder();
    for (int word = 0; word < wordCount; word++) {
      long bits = RandomBits.mix(code, word);
      text.append(word == 0 ? "" : separator);
      for (long remaining = 2 + (bits >>> 63); remaining >= 0; remaining--, bits >>>= 4) {
        text.append(syllables.get((int) bits & 15));
      }
    }
    return text.toString();
  }
}
