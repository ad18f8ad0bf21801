package dev.skipline.benchmark.data;

import static dev.skipline.benchmark.data.Field.ofDimension;
import static dev.skipline.benchmark.data.Field.ofIdentifier;
import static dev.skipline.benchmark.data.Field.ofMeasure;
import static dev.skipline.benchmark.data.Generators.deriveFrom;
import static dev.skipline.benchmark.data.Generators.samplePerKey;
import static dev.skipline.benchmark.data.ValueDistribution.ofUniform;
import static dev.skipline.benchmark.data.ValueDistribution.ofWeights;

import dev.skipline.benchmark.data.ValueType.Kind;
import java.util.List;
import java.util.Locale;

/** Tables with one row for each value of a key of the call records, and consistent with them. */
public enum DimensionTable {
  TOWERS,
  HANDSETS,
  SUBSCRIBERS;

  /** The first field is the unique key. */
  public List<Field> listFields() {
    return switch (this) {
      case TOWERS -> listTowerFields(CallFields.TOWER_ID);
      case HANDSETS -> listHandsetFields(CallFields.HANDSET_MODEL);
      case SUBSCRIBERS ->
          List.of(
              CallFields.SUBSCRIBER_ID,
              CallFields.TARIFF_PLAN,
              CallFields.CUSTOMER_SEGMENT,
              CallFields.HANDSET_MODEL,
              renameField("caller_number", "phone_number"),
              renameField("account_id", "account_number"),
              renameField("contract_start_date", "activated_on"),
              renameField("home_city", "residence_city"),
              renameField("age_band", "age_group"),
              renameField("credit_class", "credit_rating"),
              renameField("churn_score", "churn_risk"),
              renameField("monthly_fee", "plan_fee"));
    };
  }

  public int getRowCount(Dataset dataset) {
    return switch (this) {
      case TOWERS -> CallFields.TOWER_COUNT;
      case HANDSETS -> CallFields.HANDSET_MODEL_COUNT;
      case SUBSCRIBERS -> dataset.getSubscriberCount();
    };
  }

  /** The name is prefixed with {@code callTable} unless that is {@code calls}. */
  public String getName(String callTable) {
    return (callTable.equals("calls") ? "" : callTable + "_") + name().toLowerCase(Locale.ROOT);
  }

  public GeneratedTable createTable(Dataset dataset, String callTable) {
    List<Field> fields = listFields();
    long firstKey = this == SUBSCRIBERS ? CallFields.FIRST_SUBSCRIBER_ID : 0;
    return GeneratedTable.ofConsecutiveKeys(
        getName(callTable), fields, dataset, fields.getFirst(), firstKey, getRowCount(dataset));
  }

  private static List<Field> listTowerFields(Field key) {
    List<String> zones =
        List.of("Europe/Dublin", "Europe/Paris", "Atlantic/Azores", "Europe/Helsinki");
    ValueType degrees = ValueType.of(Kind.DOUBLE, 10_000);
    return List.of(
        key,
        ofIdentifier(
            "tower_name",
            ValueType.ofText(code -> CallFields.formatWord(code) + "-" + code % 97),
            deriveFrom(key, (tower, _) -> tower)),
        CallFields.REGION,
        CallFields.CITY,
        renameField("tower_class", "site_class"),
        renameField("tower_vendor", "site_vendor"),
        renameField("backhaul_type", "site_backhaul"),
        renameField("terrain", "site_terrain"),
        ofMeasure(
            "site_latitude", degrees, deriveFrom(key, (tower, _) -> 515_200 + tower / 250 * 190)),
        ofMeasure(
            "site_longitude", degrees, deriveFrom(key, (tower, _) -> -102_800 + tower % 250 * 170)),
        ofDimension(
            "time_zone",
            ValueType.ofText(code -> zones.get((int) code)),
            deriveFrom(CallFields.REGION, (region, _) -> region % zones.size())),
        ofDimension(
            "commissioned_on", ValueType.DATE, samplePerKey(key, 101, ofUniform(12_000, 20_500))),
        ofMeasure("capacity", ValueType.INTEGER, samplePerKey(key, 102, ofUniform(50, 2000))));
  }

  private static List<Field> listHandsetFields(Field key) {
    return List.of(
        key,
        CallFields.HANDSET_VENDOR,
        renameField("handset_release_year", "release_year"),
        renameField("handset_class", "device_class"),
        renameField("handset_chipset", "chipset"),
        ofDimension("supports_5g", ValueType.BOOLEAN, samplePerKey(key, 103, ofWeights(4, 6))),
        ofMeasure(
            "list_price",
            ValueType.of(Kind.DECIMAL, 100),
            samplePerKey(key, 104, ofUniform(4900, 159_900))));
  }

  private static Field renameField(String sourceName, String name) {
    Field source = CallFields.findField(sourceName).orElseThrow();
    return source.usage() == Field.Usage.IDENTIFIER
        ? ofIdentifier(name, source.type(), deriveFrom(source, (code, _) -> code))
        : ofDimension(name, source.type(), deriveFrom(source, (code, _) -> code));
  }
}
