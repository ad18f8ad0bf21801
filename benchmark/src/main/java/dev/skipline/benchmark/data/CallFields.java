package dev.skipline.benchmark.data;

import static dev.skipline.benchmark.data.Field.ofDimension;
import static dev.skipline.benchmark.data.Field.ofIdentifier;
import static dev.skipline.benchmark.data.Field.ofMeasure;
import static dev.skipline.benchmark.data.Generators.deriveFrom;
import static dev.skipline.benchmark.data.Generators.samplePerKey;
import static dev.skipline.benchmark.data.Generators.sampleRows;
import static dev.skipline.benchmark.data.Generators.sampleSparse;
import static dev.skipline.benchmark.data.Generators.sampleWhere;
import static dev.skipline.benchmark.data.RandomBits.mix;
import static dev.skipline.benchmark.data.RandomBits.toBernoulli;
import static dev.skipline.benchmark.data.RandomBits.toBounded;
import static dev.skipline.benchmark.data.ValueDistribution.ofLogLogistic;
import static dev.skipline.benchmark.data.ValueDistribution.ofLogistic;
import static dev.skipline.benchmark.data.ValueDistribution.ofUniform;
import static dev.skipline.benchmark.data.ValueDistribution.ofWeights;
import static dev.skipline.benchmark.data.ValueDistribution.ofZipf;
import static dev.skipline.benchmark.data.ValueType.BIGINT;
import static dev.skipline.benchmark.data.ValueType.BOOLEAN;
import static dev.skipline.benchmark.data.ValueType.INTEGER;
import static dev.skipline.benchmark.data.ValueType.NULL;
import static dev.skipline.benchmark.data.ValueType.SMALLINT;
import static dev.skipline.benchmark.data.ValueType.ofLabels;
import static dev.skipline.benchmark.data.ValueType.ofText;

import dev.skipline.benchmark.data.ValueType.Kind;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The first 40 fields of a call record. All vendor and host names are invented. */
public final class CallFields {
  public static final int TOWER_COUNT = 50_000;
  static final long VOICE_CALL = 0;
  static final long DATA_SESSION = 1;
  static final long TEXT_MESSAGE = 2;

  static final int HANDSET_MODEL_COUNT = 3000;
  static final long FIRST_SUBSCRIBER_ID = 1_000_000_000L;
  private static final ValueDistribution TOWER_RANKS = ofZipf(TOWER_COUNT, 0.8, 20);
  private static final ValueDistribution VENDOR_RANKS = ofZipf(16, 1.1, 1);
  private static final ValueDistribution DURATIONS = ofLogLogistic(75, 1.8);
  private static final ValueDistribution DROP_CAUSES = ofZipf(7, 1.2, 1);
  private static final ValueType VENDORS =
      ofLabels(
          "Aurel Borealis Cygnet Dovetail Ember Fennec Galena Halcyon Iridia Juniper Kestrel Lumen Mistral Nimbus Orrery Pallas");
  private static final ValueType HOST_PREFIXES =
      ofLabels("www api cdn video mail static chat maps music ads login");

  // The random bits are a bijection of (load, row), which makes call IDs unique.
  public static final Field CALL_ID = ofIdentifier("call_id", BIGINT, (_, _) -> {});
  public static final Field START_TIME =
      ofIdentifier("start_time", ValueType.TIMESTAMP, CallFields::generateStartTimes);
  // The multiplier is coprime to TOWER_COUNT, so it permutes the ranks over the IDs.
  public static final Field TOWER_ID =
      ofDimension(
          "tower_id",
          INTEGER,
          sampleRows(bits -> (TOWER_RANKS.sample(bits) * 30_901 + 977) % TOWER_COUNT));
  public static final Field SUBSCRIBER_ID =
      ofIdentifier("subscriber_id", BIGINT, CallFields::generateSubscribers);
  public static final Field HANDSET_MODEL =
      ofDimension(
          "handset_model",
          ofText(CallFields::formatModel),
          samplePerKey(SUBSCRIBER_ID, 1, ofZipf(HANDSET_MODEL_COUNT, 1.1, 5)));
  public static final Field CALL_TYPE =
      ofDimension(
          "call_type",
          ofLabels("voice data sms video voicemail"),
          sampleRows(ofWeights(52, 28, 14, 4, 2)));
  public static final Field DURATION_SECONDS =
      ofMeasure(
          "duration_seconds",
          INTEGER,
          deriveFrom(CALL_TYPE, (type, bits) -> type == TEXT_MESSAGE ? 0 : DURATIONS.sample(bits)));

  /** Not a column: whether the row's tower is in an outage at the row's time. */
  private static final Field IN_OUTAGE =
      ofDimension("in_outage", BOOLEAN, CallFields::generateOutages);

  public static final Field DROPPED =
      ofDimension(
          "dropped",
          BOOLEAN,
          deriveFrom(
              IN_OUTAGE, (outage, bits) -> toBernoulli(bits, outage == 1 ? 0.45 : 0.018) ? 1 : 0));
  public static final Field REGION =
      ofDimension(
          "region",
          ofLabels(
              "north northeast east southeast south southwest west northwest capital midlands coast highlands"),
          deriveFrom(TOWER_ID, (tower, _) -> tower * 12 / TOWER_COUNT));
  public static final Field NETWORK_TYPE =
      ofDimension("network_type", ofLabels("4G 5G 3G 2G"), sampleRows(ofWeights(58, 30, 9, 3)));
  public static final Field CHARGE_AMOUNT =
      ofMeasure(
          "charge_amount",
          ValueType.of(Kind.DECIMAL, 10_000),
          deriveFrom(
              DURATION_SECONDS,
              (seconds, bits) ->
                  toBernoulli(bits, 0.6) ? 0 : 500 + seconds * (15 + 10 * toBounded(bits, 4))));
  public static final Field DROP_CAUSE =
      ofDimension(
          "drop_cause",
          ofLabels(
              "radio_link_failure handover_failure congestion interference core_timeout handset_fault authentication backhaul_outage"),
          CallFields::generateDropCauses);
  public static final Field IMEI = ofIdentifier("imei", BIGINT, CallFields::generateImeis);
  // Each subscriber calls 16 contacts.
  public static final Field CALLEE_NUMBER =
      ofIdentifier(
          "callee_number",
          ofText(code -> "+3538" + code),
          deriveFrom(
              SUBSCRIBER_ID,
              (subscriber, bits) ->
                  10_000_000 + toBounded(mix(subscriber, bits & 15), 90_000_000)));
  public static final Field SESSION_ID =
      ofIdentifier(
          "session_id",
          ofText(HexFormat.of()::toHexDigits),
          sampleWhere(CALL_TYPE, DATA_SESSION, bits -> bits >>> 1));
  public static final Field CITY =
      ofDimension(
          "city",
          ofText(code -> formatWord(code) + "ton"),
          deriveFrom(TOWER_ID, (tower, _) -> tower * 240 / TOWER_COUNT));
  public static final Field HANDSET_VENDOR =
      ofDimension(
          "handset_vendor", VENDORS, deriveFrom(HANDSET_MODEL, (model, _) -> getVendor(model)));
  public static final Field TARIFF_PLAN =
      ofDimension(
          "tariff_plan",
          ofText(code -> (code % 3 == 0 ? "prepaid_" : "contract_") + formatWord(code)),
          samplePerKey(SUBSCRIBER_ID, 2, ofZipf(40, 1.2, 2)));
  public static final Field CUSTOMER_SEGMENT =
      ofDimension(
          "customer_segment",
          ofLabels("consumer family business enterprise government"),
          samplePerKey(SUBSCRIBER_ID, 3, ofWeights(60, 20, 12, 6, 2)));
  public static final Field ROAMING = ofDimension("roaming", BOOLEAN, sampleRows(ofWeights(96, 4)));
  public static final Field SETUP_TIME_MS =
      ofMeasure("setup_time_ms", INTEGER, sampleRows(ofLogLogistic(320, 4)));
  public static final Field BYTES_DOWNLOADED =
      ofMeasure(
          "bytes_downloaded",
          BIGINT,
          sampleWhere(CALL_TYPE, DATA_SESSION, ofLogLogistic(400_000, 0.9)));
  public static final Field SIGNAL_DBM =
      ofMeasure("signal_dbm", SMALLINT, sampleRows(ofLogistic(-92, 5)));
  public static final Field SERVICE_HOST =
      ofDimension(
          "service_host",
          ofText(code ->
              HOST_PREFIXES.formatter().apply(code % 11) + "." + formatWord(code / 3) + ".example"),
          sampleWhere(CALL_TYPE, DATA_SESSION, ofZipf(60_000, 1.05, 2)));
  private static final Field LATITUDE =
      ofMeasure(
          "latitude",
          ValueType.of(Kind.DOUBLE, 10_000),
          deriveFrom(
              TOWER_ID,
              (tower, bits) ->
                  toBernoulli(bits, 0.25)
                      ? 515_000 + tower / 250 * 190 + toBounded(bits, 400)
                      : NULL));

  /** All 250 fields in column order. */
  public static final List<Field> ALL =
      Stream.concat(listLeadingFields(), new DetailFields().listFields()).toList();

  private CallFields() {}

  public static Optional<Field> findField(String name) {
    return ALL.stream().filter(field -> field.name().equals(name)).findFirst();
  }

  private static Stream<Field> listLeadingFields() {
    return Stream.of(
        CALL_ID,
        START_TIME,
        TOWER_ID,
        SUBSCRIBER_ID,
        HANDSET_MODEL,
        CALL_TYPE,
        DURATION_SECONDS,
        DROPPED,
        REGION,
        NETWORK_TYPE,
        CHARGE_AMOUNT,
        DROP_CAUSE,
        IMEI,
        CALLEE_NUMBER,
        SESSION_ID,
        CITY,
        HANDSET_VENDOR,
        TARIFF_PLAN,
        CUSTOMER_SEGMENT,
        ROAMING,
        SETUP_TIME_MS,
        BYTES_DOWNLOADED,
        SIGNAL_DBM,
        SERVICE_HOST,
        LATITUDE,
        ofMeasure("longitude", LATITUDE.type(), CallFields::generateLongitudes),
        ofDimension("sector", SMALLINT, sampleRows(ofUniform(1, 3))),
        ofDimension("switch_id", SMALLINT, deriveFrom(TOWER_ID, (tower, _) -> 100 + tower / 800)),
        ofDimension(
            "os_version",
            ofText(code -> (18 - code / 6) + "." + code % 6),
            samplePerKey(SUBSCRIBER_ID, 4, ofZipf(48, 1.3, 2))),
        ofDimension(
            "roaming_country",
            ofLabels("GB FR ES DE US IT PT NL PL BE CH SE AU CA BR IN"),
            sampleWhere(ROAMING, 1, ofZipf(16, 1, 1))),
        ofDimension(
            "direction", ofLabels("outgoing incoming forwarded"), sampleRows(ofWeights(55, 43, 2))),
        ofMeasure(
            "bytes_uploaded",
            BIGINT,
            deriveFrom(
                BYTES_DOWNLOADED, (bytes, bits) -> bytes * (20 + toBounded(bits, 200)) / 1000)),
        ofMeasure(
            "signal_quality_db",
            ValueType.of(Kind.REAL, 2),
            deriveFrom(SIGNAL_DBM, (signal, bits) -> signal / 3 + toBounded(bits, 12))),
        ofMeasure(
            "voice_quality_score",
            ValueType.of(Kind.REAL, 100),
            sampleWhere(CALL_TYPE, VOICE_CALL, ofLogistic(380, 13))),
        // The binary divisor gives values with long decimal expansions.
        ofMeasure(
            "packet_loss_ratio",
            ValueType.of(Kind.DOUBLE, (1 << 20) - 1),
            sampleSparse(0.12, ofLogLogistic(4000, 1.7))),
        ofMeasure("handover_count", SMALLINT, sampleRows(ofZipf(24, 2.4, 1))),
        ofDimension(
            "access_point_name",
            ofLabels("internet ims mms corporate tethering telemetry"),
            sampleWhere(CALL_TYPE, DATA_SESSION, ofZipf(6, 2, 1))),
        ofDimension(
            "termination_code",
            SMALLINT,
            deriveFrom(
                DROPPED,
                (dropped, bits) ->
                    dropped == 1
                        ? 34 + toBounded(bits, 14)
                        : toBernoulli(bits, 0.88) ? 16 : 17 + toBounded(bits, 5))),
        ofDimension(
            "billing_date",
            ValueType.DATE,
            deriveFrom(START_TIME, (millis, _) -> millis / Dataset.DAY_MILLIS + 1)),
        ofMeasure(
            "jitter_ms",
            ValueType.of(Kind.DOUBLE, 10),
            sampleWhere(CALL_TYPE, VOICE_CALL, ofLogLogistic(60, 2.5))));
  }

  /** Rows are in random order within their hour; 2% are late, most of them by a few hours. */
  private static void generateStartTimes(GeneratedBlock block, long[] codes) {
    long hourStart = block.dataset().getStartMillis(block.loadIndex());
    for (int row = 0; row < codes.length; row++) {
      long bits = codes[row];
      codes[row] =
          toBernoulli(bits, 0.02)
              ? hourStart
                  - 1
                  - toBounded(mix(0, bits), toBounded(bits, Dataset.MAX_LATENESS_MILLIS))
              : hourStart + toBounded(bits, Dataset.HOUR_MILLIS);
    }
  }

  /**
   * One subscriber in 10,000 is a machine, and machines make 2% of the records. For the rest, a
   * squared uniform variate gives Zipf ranks with exponent 0.5.
   */
  private static void generateSubscribers(GeneratedBlock block, long[] codes) {
    int subscriberCount = block.dataset().getSubscriberCount();
    for (int row = 0; row < codes.length; row++) {
      long bits = codes[row];
      long rank =
          toBernoulli(bits, 0.02)
              ? subscriberCount - 1 - toBounded(bits, subscriberCount / 10_000)
              : toBounded(Math.unsignedMultiplyHigh(bits, bits), subscriberCount);
      // The multiplier is a prime above every population size, so it permutes the ranks.
      codes[row] = FIRST_SUBSCRIBER_ID + (rank + 1) * 2_654_435_761L % subscriberCount;
    }
  }

  /** An outage affects 100 adjacent towers for three hours; about one is active at any time. */
  private static void generateOutages(GeneratedBlock block, long[] codes) {
    long[] towers = block.getCodes(TOWER_ID);
    long[] times = block.getCodes(START_TIME);
    long seed = block.dataset().seed();
    for (int row = 0; row < codes.length; row++) {
      long period = times[row] / (3 * Dataset.HOUR_MILLIS);
      codes[row] = toBernoulli(mix(seed, period * TOWER_COUNT + towers[row] / 100), 0.002) ? 1 : 0;
    }
  }

  private static void generateDropCauses(GeneratedBlock block, long[] codes) {
    long[] dropped = block.getCodes(DROPPED);
    long[] outages = block.getCodes(IN_OUTAGE);
    for (int row = 0; row < codes.length; row++) {
      codes[row] =
          dropped[row] == 0 ? NULL : outages[row] == 1 ? 7 : DROP_CAUSES.sample(codes[row]);
    }
  }

  /** Eight digits identify the handset model and seven the device. */
  private static void generateImeis(GeneratedBlock block, long[] codes) {
    long[] models = block.getCodes(HANDSET_MODEL);
    long[] subscribers = block.getCodes(SUBSCRIBER_ID);
    for (int row = 0; row < codes.length; row++) {
      codes[row] =
          (35_000_000 + models[row] * 271) * 10_000_000
              + toBounded(mix(5, subscribers[row]), 10_000_000);
    }
  }

  private static void generateLongitudes(GeneratedBlock block, long[] codes) {
    long[] towers = block.getCodes(TOWER_ID);
    long[] latitudes = block.getCodes(LATITUDE);
    for (int row = 0; row < codes.length; row++) {
      codes[row] =
          latitudes[row] == NULL
              ? NULL
              : -103_000 + towers[row] % 250 * 170 + toBounded(codes[row], 400);
    }
  }

  private static long getVendor(long model) {
    return VENDOR_RANKS.sample(mix(6, model));
  }

  private static String formatModel(long model) {
    return VENDORS.formatter().apply(getVendor(model))
        + " "
        + "SAXMZ".charAt((int) (model % 5))
        + (10 + model / 20)
        + List.of("", " Pro", " Lite", " Max").get((int) (model / 5 % 4));
  }

  /** Returns a distinct pronounceable word of at least two syllables for each code. */
  static String formatWord(long code) {
    StringBuilder word = new StringBuilder();
    for (long rest = code * 37 + 70; rest > 0; rest /= 70) {
      word.append("bcdfgklmnprstv".charAt((int) (rest % 14)));
      word.append("aeiou".charAt((int) (rest % 5)));
    }
    return word.toString();
  }
}
