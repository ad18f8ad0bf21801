package dev.skipline.benchmark.data;

import static dev.skipline.benchmark.data.CallFields.CALL_TYPE;
import static dev.skipline.benchmark.data.CallFields.DATA_SESSION;
import static dev.skipline.benchmark.data.CallFields.HANDSET_MODEL;
import static dev.skipline.benchmark.data.CallFields.START_TIME;
import static dev.skipline.benchmark.data.CallFields.SUBSCRIBER_ID;
import static dev.skipline.benchmark.data.CallFields.TEXT_MESSAGE;
import static dev.skipline.benchmark.data.CallFields.TOWER_ID;
import static dev.skipline.benchmark.data.CallFields.VOICE_CALL;
import static dev.skipline.benchmark.data.Generators.deriveFrom;
import static dev.skipline.benchmark.data.Generators.sampleRows;
import static dev.skipline.benchmark.data.Generators.sampleSparse;
import static dev.skipline.benchmark.data.Generators.sampleWhere;
import static dev.skipline.benchmark.data.Generators.sampleWith;
import static dev.skipline.benchmark.data.RandomBits.toBernoulli;
import static dev.skipline.benchmark.data.RandomBits.toBounded;
import static dev.skipline.benchmark.data.ValueDistribution.ofLogLogistic;
import static dev.skipline.benchmark.data.ValueDistribution.ofLogistic;
import static dev.skipline.benchmark.data.ValueDistribution.ofUniform;
import static dev.skipline.benchmark.data.ValueDistribution.ofWeights;
import static dev.skipline.benchmark.data.ValueDistribution.ofZipf;
import static dev.skipline.benchmark.data.ValueType.BIGINT;
import static dev.skipline.benchmark.data.ValueType.BOOLEAN;
import static dev.skipline.benchmark.data.ValueType.DATE;
import static dev.skipline.benchmark.data.ValueType.INTEGER;
import static dev.skipline.benchmark.data.ValueType.NULL;
import static dev.skipline.benchmark.data.ValueType.SMALLINT;
import static dev.skipline.benchmark.data.ValueType.TIMESTAMP;
import static dev.skipline.benchmark.data.ValueType.ofLabels;
import static dev.skipline.benchmark.data.ValueType.ofText;

import dev.skipline.benchmark.data.Field.Generator;
import dev.skipline.benchmark.data.ValueType.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** Fields 41 to 250: enrichment, radio measurements and the optional groups of a call record. */
final class DetailFields {
  private static final ValueType MONEY = ValueType.of(Kind.DECIMAL, 100);
  private static final ValueType DECIBELS = ValueType.of(Kind.REAL, 2);
  private static final ValueType TENTHS = ValueType.of(Kind.DOUBLE, 10);
  private static final ValueType RATIO = ValueType.of(Kind.DOUBLE, (1 << 20) - 1);
  private static final ValueType IP_ADDRESS =
      ofText(code ->
          "2001:db8:" + Long.toHexString(code >> 16) + "::" + Long.toHexString(code & 0xFFFF));

  private final List<Field> fields = new ArrayList<>();

  Stream<Field> listFields() {
    addSubscriberFields();
    addEquipmentFields();
    addRadioFields();
    addServiceFields();
    addMediationFields();
    for (int number = 1; number <= 6; number++) {
      addNeighborFields("neighbor" + number + "_", 0.9 / number);
    }
    for (int number = 1; number <= 4; number++) {
      addBearerFields("bearer" + number + "_", 0.8 / number);
      addChargeFields("charge" + number + "_", 0.8 / number);
      addHandoverFields("handover" + number + "_", 0.25 / number);
    }
    return fields.stream();
  }

  private void addSubscriberFields() {
    addIdentifier(
        "caller_number",
        CallFields.CALLEE_NUMBER.type(),
        deriveFrom(SUBSCRIBER_ID, (id, _) -> 10_000_000 + id * 7_368_787 % 90_000_000));
    addIdentifier(
        "imsi",
        BIGINT,
        deriveFrom(SUBSCRIBER_ID, (id, _) -> 272_090_000_000_000L + id * 48_271 % 1_000_000_007));
    addIdentifier("account_id", INTEGER, sampleAttribute(SUBSCRIBER_ID, ofUniform(1, 25_000_000)));
    addDimension(
        "contract_start_date", DATE, sampleAttribute(SUBSCRIBER_ID, ofLogistic(19_400, 140)));
    addDimension("billing_cycle_day", SMALLINT, sampleAttribute(SUBSCRIBER_ID, ofUniform(1, 28)));
    addDimension(
        "payment_method",
        ofLabels("direct_debit card voucher invoice"),
        sampleAttribute(SUBSCRIBER_ID, ofZipf(4, 1, 1)));
    addDimension(
        "credit_class", ofLabels("A B C D E"), sampleAttribute(SUBSCRIBER_ID, ofZipf(5, 1.3, 1)));
    addDimension(
        "home_city", CallFields.CITY.type(), sampleAttribute(SUBSCRIBER_ID, ofZipf(240, 1, 2)));
    addDimension(
        "age_band",
        ofLabels("25-34 35-44 45-54 18-24 55-64 65+"),
        sampleAttribute(SUBSCRIBER_ID, ofZipf(6, 0.5, 1)));
    addDimension(
        "sales_channel",
        ofLabels("retail online telesales dealer wholesale"),
        sampleAttribute(SUBSCRIBER_ID, ofZipf(5, 1, 1)));
    addDimension(
        "loyalty_tier",
        ofLabels("none bronze silver gold"),
        sampleAttribute(SUBSCRIBER_ID, ofZipf(4, 1.6, 1)));
    addDimension("number_ported", BOOLEAN, sampleAttribute(SUBSCRIBER_ID, ofWeights(78, 22)));
    addDimension("marketing_consent", BOOLEAN, sampleAttribute(SUBSCRIBER_ID, ofWeights(55, 45)));
    addMeasure(
        "churn_score",
        ValueType.of(Kind.REAL, 1000),
        sampleAttribute(SUBSCRIBER_ID, ofZipf(1000, 1, 30)));
    addMeasure("monthly_fee", MONEY, sampleAttribute(CallFields.TARIFF_PLAN, ofUniform(999, 7999)));
    addMeasure("balance_after", MONEY, sampleSparse(0.35, ofLogLogistic(1200, 2)));
  }

  private void addEquipmentFields() {
    addDimension(
        "handset_release_year", SMALLINT, sampleAttribute(HANDSET_MODEL, ofUniform(2018, 2026)));
    addDimension(
        "handset_class",
        ofLabels("smartphone feature_phone tablet router module watch"),
        sampleAttribute(HANDSET_MODEL, ofZipf(6, 2.5, 1)));
    addDimension(
        "handset_chipset", createNames("soc-"), sampleAttribute(HANDSET_MODEL, ofZipf(90, 1, 2)));
    addDimension(
        "handset_radio_category", SMALLINT, sampleAttribute(HANDSET_MODEL, ofUniform(4, 20)));
    addDimension("handset_dual_sim", BOOLEAN, sampleAttribute(HANDSET_MODEL, ofWeights(6, 4)));
    addDimension(
        "handset_firmware",
        createNames("build-"),
        sampleAttribute(SUBSCRIBER_ID, ofZipf(5000, 1.2, 4)));
    addDimension(
        "tower_vendor", createNames("ran-"), sampleAttribute(CallFields.CITY, ofZipf(4, 1, 1)));
    addDimension(
        "tower_class",
        ofLabels("macro micro pico indoor"),
        sampleAttribute(TOWER_ID, ofZipf(4, 1.5, 1)));
    addDimension(
        "tower_software", createNames("release-"), sampleAttribute(TOWER_ID, ofZipf(14, 1.5, 1)));
    addDimension(
        "backhaul_type",
        ofLabels("fiber microwave copper satellite"),
        sampleAttribute(TOWER_ID, ofZipf(4, 2, 1)));
    addDimension("tracking_area", INTEGER, deriveFrom(TOWER_ID, (tower, _) -> 40_000 + tower / 60));
    addDimension(
        "terrain",
        ofLabels("urban suburban rural motorway"),
        sampleAttribute(TOWER_ID, ofZipf(4, 1, 1)));
    addMeasure("antenna_height_m", DECIBELS, sampleAttribute(TOWER_ID, ofLogLogistic(50, 5)));
    addDimension(
        "core_gateway",
        createNames("gateway-"),
        sampleAttribute(CallFields.CITY, ofUniform(0, 23)));
  }

  private void addRadioFields() {
    addDimension(
        "frequency_band", ofLabels("B20 B3 n78 B1 B7 B28 n1 B8"), sampleRows(ofZipf(8, 1, 1)));
    addDimension("modulation", ofLabels("64QAM 16QAM 256QAM QPSK"), sampleRows(ofZipf(4, 0.8, 1)));
    addMeasure("timing_advance", SMALLINT, sampleRows(ofLogLogistic(12, 2.2)));
    addMeasure(
        "channel_quality",
        SMALLINT,
        deriveFrom(
            CallFields.SIGNAL_DBM, (signal, bits) -> (signal + 140) / 6 + toBounded(bits, 3)));
    addMeasure(
        "final_signal_dbm",
        SMALLINT,
        deriveFrom(CallFields.SIGNAL_DBM, (signal, bits) -> signal - 6 + toBounded(bits, 13)));
    addMeasure("cell_load_percent", SMALLINT, sampleRows(ofLogistic(48, 5)));
    addMeasure("paging_attempts", SMALLINT, sampleRows(ofZipf(5, 3, 1)));
    addDimension("carrier_aggregation", BOOLEAN, sampleRows(ofWeights(7, 3)));
    for (String link : List.of("uplink_", "downlink_")) {
      addMeasure(link + "sinr_db", DECIBELS, sampleRows(ofLogistic(24, 7)));
      addMeasure(link + "power_dbm", DECIBELS, sampleRows(ofLogistic(20, 4)));
      addMeasure(link + "block_error_ratio", RATIO, sampleSparse(0.3, ofLogLogistic(9000, 2)));
      addMeasure(
          link + "packets", INTEGER, sampleWhere(CALL_TYPE, DATA_SESSION, ofLogLogistic(500, 1)));
      addMeasure(
          link + "retransmissions",
          INTEGER,
          sampleWhere(CALL_TYPE, DATA_SESSION, ofLogLogistic(3, 1.2)));
      addMeasure(
          link + "peak_kbps",
          TENTHS,
          sampleWhere(CALL_TYPE, DATA_SESSION, ofLogLogistic(90_000, 2)));
    }
  }

  private void addServiceFields() {
    addDimension(
        "voice_codec",
        ofLabels("AMR-WB EVS AMR-NB G.711"),
        sampleWhere(CALL_TYPE, VOICE_CALL, ofZipf(4, 1.4, 1)));
    addMeasure("ring_time_ms", INTEGER, sampleWhere(CALL_TYPE, VOICE_CALL, ofLogLogistic(6000, 3)));
    addMeasure(
        "silence_ratio", RATIO, sampleWhere(CALL_TYPE, VOICE_CALL, ofLogistic(420_000, 40_000)));
    addDimension(
        "incoming_trunk",
        createNames("trunk-"),
        sampleWhere(CALL_TYPE, VOICE_CALL, ofZipf(800, 1, 5)));
    addDimension(
        "outgoing_trunk",
        createNames("trunk-"),
        sampleWhere(CALL_TYPE, VOICE_CALL, ofZipf(800, 1, 5)));
    addDimension("callee_operator", createNames("operator-"), sampleRows(ofZipf(300, 2, 1)));
    addIdentifier(
        "forwarded_number",
        CallFields.CALLEE_NUMBER.type(),
        sampleSparse(0.02, ofUniform(10_000_000, 99_999_999)));
    addDimension("emergency_call", BOOLEAN, sampleRows(ofWeights(9995, 5)));
    addMeasure(
        "message_length", SMALLINT, sampleWhere(CALL_TYPE, TEXT_MESSAGE, ofLogLogistic(45, 3)));
    addDimension(
        "message_encoding",
        ofLabels("gsm7 ucs2 binary"),
        sampleWhere(CALL_TYPE, TEXT_MESSAGE, ofZipf(3, 2, 1)));
    addMeasure(
        "message_delivery_ms",
        INTEGER,
        sampleWhere(CALL_TYPE, TEXT_MESSAGE, ofLogLogistic(1800, 1.3)));
    addIdentifier(
        "client_address",
        IP_ADDRESS,
        sampleWhere(CALL_TYPE, DATA_SESSION, ofUniform(0, (1L << 28) - 1)));
    addIdentifier(
        "server_address",
        IP_ADDRESS,
        sampleAttribute(CallFields.SERVICE_HOST, ofUniform(0, (1L << 32) - 1)));
    addDimension(
        "application",
        createNames("app-"),
        sampleAttribute(CallFields.SERVICE_HOST, ofZipf(1500, 1, 3)));
    addMeasure("dns_time_ms", TENTHS, sampleWhere(CALL_TYPE, DATA_SESSION, ofLogLogistic(180, 2)));
    addMeasure(
        "round_trip_ms", TENTHS, sampleWhere(CALL_TYPE, DATA_SESSION, ofLogLogistic(380, 3)));
  }

  private void addMediationFields() {
    addIdentifier(
        "correlation_id",
        ofText(code -> new UUID(RandomBits.mix(1, code), code).toString()),
        sampleRows(bits -> bits >>> 1));
    addIdentifier("charging_id", BIGINT, sampleRows(ofUniform(0, (1L << 32) - 1)));
    addIdentifier(
        "rated_time",
        TIMESTAMP,
        deriveFrom(
            START_TIME, (millis, bits) -> (millis / 1000 + 60 + toBounded(bits, 1800)) * 1000));
    addDimension("mediation_host", createNames("mediation-"), sampleRows(ofUniform(0, 15)));
    addDimension("record_version", SMALLINT, sampleAttribute(CallFields.CITY, ofUniform(15, 17)));
    addDimension(
        "closing_reason",
        ofLabels("normal time_limit volume_limit network_change intervention"),
        sampleRows(ofZipf(5, 3, 1)));
    addDimension(
        "validation_warning",
        ofText(code ->
            "field " + CallFields.formatWord(code) + " was out of range and has been reset"),
        sampleSparse(0.01, ofZipf(200, 1, 1)));
    addMeasure("fraud_score", RATIO, sampleSparse(0.2, ofLogLogistic(9000, 2)));
  }

  private void addNeighborFields(String prefix, double fraction) {
    Field tower = addDimension(prefix + "tower_id", INTEGER, sampleNearbyTower(fraction));
    addDimension(prefix + "sector", SMALLINT, sampleWith(tower, ofUniform(1, 3)));
    addDimension(prefix + "channel", INTEGER, sampleAttribute(tower, ofZipf(12, 1, 1)));
    addMeasure(prefix + "signal_dbm", SMALLINT, sampleWith(tower, ofLogistic(-104, 4)));
    addMeasure(prefix + "quality_db", DECIBELS, sampleWith(tower, ofLogistic(-28, 3)));
    addMeasure(prefix + "sinr_db", DECIBELS, sampleWith(tower, ofLogistic(8, 5)));
  }

  private void addBearerFields(String prefix, double fraction) {
    Field qosClass =
        addDimension(prefix + "qos_class", SMALLINT, sampleSparse(fraction, ofZipf(9, 1.5, 1)));
    addDimension(prefix + "priority", SMALLINT, sampleAttribute(qosClass, ofUniform(1, 15)));
    addDimension(prefix + "preemptible", BOOLEAN, sampleWith(qosClass, ofWeights(1, 4)));
    addDimension(
        prefix + "release_cause",
        ofLabels("normal inactivity preempted radio_loss"),
        sampleWith(qosClass, ofZipf(4, 2, 1)));
    addIdentifier(prefix + "tunnel_id", BIGINT, sampleWith(qosClass, ofUniform(0, (1L << 32) - 1)));
    addMeasure(prefix + "bytes", BIGINT, sampleWith(qosClass, ofLogLogistic(150_000, 1)));
    addMeasure(prefix + "active_seconds", INTEGER, sampleWith(qosClass, ofLogLogistic(50, 1.8)));
    addMeasure(prefix + "delay_ms", TENTHS, sampleWith(qosClass, ofLogLogistic(220, 3)));
    addMeasure(prefix + "discarded_packets", INTEGER, sampleWith(qosClass, ofLogLogistic(0.5, 1)));
  }

  private void addChargeFields(String prefix, double fraction) {
    Field group =
        addDimension(prefix + "rating_group", INTEGER, sampleSparse(fraction, ofZipf(120, 1.3, 1)));
    addDimension(
        prefix + "product", createNames("product-"), sampleAttribute(group, ofUniform(0, 59)));
    addDimension(
        prefix + "unit",
        ofLabels("second kilobyte event"),
        sampleAttribute(group, ofUniform(0, 2)));
    addDimension(prefix + "in_bundle", BOOLEAN, sampleWith(group, ofWeights(3, 7)));
    addDimension(
        prefix + "ledger_code", INTEGER, sampleAttribute(group, ofUniform(410_000, 410_040)));
    Field units = addMeasure(prefix + "units", INTEGER, sampleWith(group, ofLogLogistic(90, 1.4)));
    Field amount =
        addMeasure(
            prefix + "net_amount",
            MONEY,
            deriveFrom(units, (count, bits) -> count * (1 + toBounded(bits, 4)) / 6));
    addMeasure(prefix + "tax_amount", MONEY, deriveFrom(amount, (cents, _) -> cents * 23 / 100));
    addMeasure(
        prefix + "discount_amount",
        MONEY,
        deriveFrom(amount, (cents, bits) -> toBernoulli(bits, 0.15) ? cents / 5 : NULL));
  }

  private void addHandoverFields(String prefix, double fraction) {
    Field tower = addDimension(prefix + "target_tower_id", INTEGER, sampleNearbyTower(fraction));
    addDimension(
        prefix + "kind",
        ofLabels("intra_frequency inter_frequency inter_system"),
        sampleWith(tower, ofZipf(3, 2, 1)));
    addDimension(
        prefix + "trigger",
        ofLabels("coverage quality load speed"),
        sampleWith(tower, ofZipf(4, 1.5, 1)));
    addDimension(prefix + "succeeded", BOOLEAN, sampleWith(tower, ofWeights(3, 97)));
    addMeasure(prefix + "offset_ms", INTEGER, sampleWith(tower, ofLogLogistic(30_000, 1.8)));
    addMeasure(prefix + "interruption_ms", TENTHS, sampleWith(tower, ofLogLogistic(450, 4)));
    addMeasure(prefix + "signal_dbm", SMALLINT, sampleWith(tower, ofLogistic(-101, 4)));
  }

  private static Generator sampleNearbyTower(double fraction) {
    return deriveFrom(
        TOWER_ID,
        (tower, bits) ->
            toBernoulli(bits, fraction)
                ? (tower + 1 + toBounded(bits, 8)) % CallFields.TOWER_COUNT
                : NULL);
  }

  private Generator sampleAttribute(Field key, ValueDistribution distribution) {
    return Generators.samplePerKey(key, 100 + fields.size(), distribution);
  }

  private static ValueType createNames(String prefix) {
    return ofText(code -> prefix + CallFields.formatWord(code));
  }

  private Field addDimension(String name, ValueType type, Generator generator) {
    fields.add(Field.ofDimension(name, type, generator));
    return fields.getLast();
  }

  private Field addMeasure(String name, ValueType type, Generator generator) {
    fields.add(Field.ofMeasure(name, type, generator));
    return fields.getLast();
  }

  private void addIdentifier(String name, ValueType type, Generator generator) {
    fields.add(Field.ofIdentifier(name, type, generator));
  }
}
