package dev.skipline.benchmark.data;

import static dev.skipline.benchmark.data.Field.ofDimension;
import static dev.skipline.benchmark.data.Field.ofIdentifier;
import static dev.skipline.benchmark.data.Field.ofMeasure;
import static dev.skipline.benchmark.data.Generators.deriveFrom;
import static dev.skipline.benchmark.data.Generators.sampleRows;
import static dev.skipline.benchmark.data.ValueDistribution.ofUniform;
import static dev.skipline.benchmark.data.ValueType.INTEGER;
import static dev.skipline.benchmark.data.ValueType.ofText;

import com.google.common.collect.ImmutableList;
import io.trino.tpch.Nation;
import io.trino.tpch.NationGenerator;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.function.LongBinaryOperator;
import java.util.function.ToLongFunction;

/**
 * The Star Schema Benchmark's tables, with the specification's cardinalities and distributions.
 * They have only the columns that its queries read, and each line is drawn independently.
 */
public final class StarSchemaTables {
  private static final LocalDate FIRST_DATE = LocalDate.of(1992, 1, 1);
  private static final int DATE_COUNT = 2556;

  /** Orders end on 1998-08-02. */
  private static final int ORDER_DATE_COUNT = 2406;

  /** Seeds the rows. */
  private final Dataset dataset;

  private StarSchemaTables(Dataset dataset) {
    this.dataset = dataset;
  }

  public static List<GeneratedTable> createTables(double scaleFactor, Dataset dataset) {
    return new StarSchemaTables(dataset).listTables(scaleFactor);
  }

  private List<GeneratedTable> listTables(double scaleFactor) {
    int customerCount = (int) Math.ceil(30_000 * scaleFactor);
    int supplierCount = (int) Math.ceil(2000 * scaleFactor);
    int partCount =
        scaleFactor < 1
            ? (int) Math.ceil(200_000 * scaleFactor)
            : 200_000 * (1 + Math.getExponent(scaleFactor));
    return List.of(
        createLineOrders(
            Math.toIntExact((long) Math.ceil(6e6 * scaleFactor)),
            customerCount,
            supplierCount,
            partCount),
        createParties("ssb_customer", "c_", "c_custkey", customerCount),
        createParties("ssb_supplier", "s_", "s_suppkey", supplierCount),
        createParts(partCount),
        createDates());
  }

  private GeneratedTable createLineOrders(
      int rowCount, int customerCount, int supplierCount, int partCount) {
    Field key = createKey("lo_orderkey");
    Field day = createUniform("day_number", 1, ORDER_DATE_COUNT);
    Field part = createUniform("lo_partkey", 1, partCount);
    Field quantity = createUniform("lo_quantity", 1, 50);
    Field discount = createUniform("lo_discount", 0, 10);
    Field price =
        combineFields(
            "lo_extendedprice", part, quantity, (partKey, count) -> getPrice(partKey) * count);
    List<Field> fields =
        List.of(
            deriveFromDate("lo_orderdate", INTEGER, day, StarSchemaTables::toDateKey),
            key,
            createUniform("lo_custkey", 1, customerCount),
            createUniform("lo_suppkey", 1, supplierCount),
            part,
            quantity,
            discount,
            price,
            combineFields(
                "lo_revenue", price, discount, (cents, percent) -> cents * (100 - percent) / 100),
            ofMeasure(
                "lo_supplycost",
                INTEGER,
                deriveFrom(part, (partKey, _) -> getPrice(partKey) * 6 / 10)));
    return createTable("ssb_lineorder", fields, key, rowCount);
  }

  /** A city is the first nine characters of its nation, padded, and a digit. */
  private GeneratedTable createParties(String name, String prefix, String keyName, int rowCount) {
    List<Nation> nations = ImmutableList.copyOf(new NationGenerator());
    List<String> regions = List.of("AFRICA", "AMERICA", "ASIA", "EUROPE", "MIDDLE EAST");
    Field key = createKey(keyName);
    Field city =
        ofDimension(
            prefix + "city",
            ofText(code -> "%-9.9s%d".formatted(nations.get((int) code / 10).name(), code % 10)),
            sampleRows(ofUniform(0, 249)));
    Field nation =
        ofDimension(
            prefix + "nation",
            ofText(code -> nations.get((int) code).name()),
            deriveFrom(city, (code, _) -> code / 10));
    Field region =
        ofDimension(
            prefix + "region",
            ofText(code -> regions.get((int) code)),
            deriveFrom(nation, (code, _) -> nations.get((int) code).regionKey()));
    return createTable(name, List.of(key, city, nation, region), key, rowCount);
  }

  /** Five manufacturers have five categories each, and a category has 40 brands. */
  private GeneratedTable createParts(int rowCount) {
    Field key = createKey("p_partkey");
    Field brand =
        ofDimension(
            "p_brand1",
            ofText(code -> formatCategory(code / 40) + (code % 40 + 1)),
            sampleRows(ofUniform(0, 999)));
    Field category =
        ofDimension(
            "p_category",
            ofText(StarSchemaTables::formatCategory),
            deriveFrom(brand, (code, _) -> code / 40));
    Field manufacturer =
        ofDimension(
            "p_mfgr",
            ofText(code -> "MFGR#" + (code + 1)),
            deriveFrom(category, (code, _) -> code / 5));
    return createTable("ssb_part", List.of(key, manufacturer, category, brand), key, rowCount);
  }

  private GeneratedTable createDates() {
    Field day = createKey("day_number");
    DateTimeFormatter monthFormat = DateTimeFormatter.ofPattern("MMMuuuu", Locale.US);
    List<Field> fields =
        List.of(
            deriveFromDate("d_datekey", INTEGER, day, StarSchemaTables::toDateKey),
            deriveFromDate("d_year", INTEGER, day, LocalDate::getYear),
            deriveFromDate("d_yearmonthnum", INTEGER, day, date -> toDateKey(date) / 100),
            deriveFromDate("d_weeknuminyear", INTEGER, day, date -> date.getDayOfYear() / 7 + 1),
            deriveFromDate(
                "d_yearmonth",
                ofText(code -> monthFormat.format(LocalDate.ofEpochDay(code))),
                day,
                date -> date.withDayOfMonth(1).toEpochDay()));
    return createTable("ssb_date", fields, day, DATE_COUNT);
  }

  private GeneratedTable createTable(String name, List<Field> fields, Field key, int rowCount) {
    return GeneratedTable.ofConsecutiveKeys(name, fields, dataset, key, 1, rowCount);
  }

  private static Field createKey(String name) {
    return ofIdentifier(name, INTEGER, (_, _) -> {});
  }

  private static Field createUniform(String name, int minimum, int maximum) {
    return ofMeasure(name, INTEGER, sampleRows(ofUniform(minimum, maximum)));
  }

  private static Field deriveFromDate(
      String name, ValueType type, Field dayNumber, ToLongFunction<LocalDate> function) {
    return ofDimension(
        name,
        type,
        deriveFrom(dayNumber, (day, _) -> function.applyAsLong(FIRST_DATE.plusDays(day - 1))));
  }

  private static Field combineFields(
      String name, Field left, Field right, LongBinaryOperator function) {
    return ofMeasure(
        name,
        INTEGER,
        (block, codes) -> {
          long[] leftCodes = block.getCodes(left);
          long[] rightCodes = block.getCodes(right);
          for (int row = 0; row < codes.length; row++) {
            codes[row] = function.applyAsLong(leftCodes[row], rightCodes[row]);
          }
        });
  }

  /** TPC-H's retail price of a part, in cents. */
  private static long getPrice(long partKey) {
    return 90_000 + partKey / 10 % 20_001 + 100 * (partKey % 1000);
  }

  private static long toDateKey(LocalDate date) {
    return date.getYear() * 10_000L + date.getMonthValue() * 100L + date.getDayOfMonth();
  }

  private static String formatCategory(long code) {
    return "MFGR#" + (code / 5 + 1) + (code % 5 + 1);
  }
}
