package dev.skipline.integration.differential;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Compares columns of uuid, inet, cidr and wide numeric, whose values are held as strings. */
class EncodedTypeDifferentialTest extends DifferentialTestBase {
  private static final String COLUMNS =
      "id int, call uuid, address inet, subnet cidr, iccid numeric(20, 0), amount numeric(38, 6)";
  private static final int ROW_COUNT = 400;
  private static final List<String> COMPARISONS =
      List.of("=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM");

  private final RandomSource random = new RandomSource(SEED, 1);

  @BeforeAll
  static void createTables() throws Exception {
    RandomSource random = new RandomSource(SEED, 0);
    try (DifferentialSession session = openSession()) {
      session.createTable("flows", COLUMNS, "cluster_by = 'address'");
      for (String column : List.of("call", "address", "iccid")) {
        session.executeOnSkipline("CREATE INDEX ON flows (%s)".formatted(column));
      }
      session.executeOnSkipline(
          "CREATE MATERIALIZED VIEW per_subnet AS SELECT subnet, count(*), max(iccid) FROM flows GROUP BY 1");
      session.createTable("hosts", "id int, address inet", "");
      StringBuilder csv = new StringBuilder();
      for (int id = 0; id < ROW_COUNT; id++) {
        csv.append(id).append(',').append(id % 9 == 0 ? "" : drawAddress(random)).append('\n');
      }
      session.loadCsv("hosts", csv.toString());
      for (int load = 0; load < 2; load++) {
        session.loadQueryResult(
            "flows",
            """
            SELECT id, md5(nullif(id %% 150, 3)::text)::uuid, address, network(set_masklen(address, least(masklen(address), 8 * (id %% 4)))),
              nullif(id %% 40 - 9, 5) * 10::numeric ^ (id %% 19) + CASE id %% 5 WHEN 0 THEN 18446744073709551615 ELSE 0 END,
              nullif(id %% 77 - 38, 7) * 2.6315 * 10::numeric ^ (id %% 37 - 6)
            FROM hosts WHERE id %% 2 = %d
            """
                .formatted(load));
      }
    }
  }

  /** Few distinct octets and words make equal values, nested networks and runs of zeros. */
  private static String drawAddress(RandomSource random) {
    boolean isIpv6 = random.drawBoolean(0.4);
    String host =
        isIpv6
            ? String.join(
                ":",
                random.drawList(
                    8, 8, () -> random.chooseOne("0", "0", "0", "0", "0", "1", "FFFF", "0db8")))
            : String.join(
                ".", random.drawList(4, 4, () -> random.chooseOne("0", "10", "10", "128", "255")));
    return random.drawBoolean(0.5) ? host : host + "/" + random.drawInt(0, isIpv6 ? 128 : 32);
  }

  private String drawLiteral(DifferentialSession session, String column) throws SQLException {
    return "'%s'"
        .formatted(
            random.chooseOne(
                session.querySkipline(
                    "SELECT %1$s FROM flows WHERE %1$s IS NOT NULL ORDER BY id"
                        .formatted(column))));
  }

  @Test
  void orderGroupsAndJoinsMatch() throws Exception {
    try (DifferentialSession session = openSession()) {
      session.compareRows("SELECT * FROM flows");
      for (String column : List.of("call", "address", "subnet", "iccid", "amount")) {
        for (String template :
            List.of(
                "SELECT @, id FROM flows ORDER BY 1, 2",
                "SELECT @, id FROM flows ORDER BY 1 DESC NULLS LAST, 2 LIMIT 7",
                "SELECT @, count(*) FROM flows GROUP BY 1",
                "SELECT count(DISTINCT @), percentile_disc(0.3) WITHIN GROUP (ORDER BY @), mode() WITHIN GROUP (ORDER BY @) FROM flows",
                "SELECT id % 50, array_agg(@ ORDER BY id) FROM flows GROUP BY 1",
                "SELECT @::text, concat(@, '!'), 'x' || @, format('%s', @), @::varchar(5), ARRAY[@]::text FROM flows",
                "SELECT a.id, b.id FROM flows a JOIN flows b USING (@) WHERE a.id < 40",
                "SELECT id FROM flows WHERE @ IN (SELECT @ FROM flows WHERE id % 3 = 0)",
                "SELECT id, (SELECT b.@ FROM flows b WHERE b.id = a.id + 1) FROM flows a",
                "SELECT id, lag(@) OVER (ORDER BY id), rank() OVER (ORDER BY @) FROM flows",
                "SELECT @ FROM flows WHERE id < 50 UNION SELECT @ FROM flows WHERE id < 90",
                "SELECT id, coalesce(@, #), nullif(@, #), greatest(@, #), CASE WHEN @ < # THEN @ END FROM flows",
                "SELECT id FROM flows WHERE @ IN (#, #, #) OR @::text = #",
                "SELECT id FROM flows WHERE @ NOT IN (#, #)",
                "SELECT id FROM flows WHERE @ = ANY (ARRAY(SELECT @ FROM flows WHERE id < 20))")) {
          String sql = template.replace("@", column);
          while (sql.contains("#")) {
            sql = sql.replaceFirst("#", drawLiteral(session, column));
          }
          session.compareRows(sql);
        }
        for (String operator : COMPARISONS) {
          session.compareRows(
              "SELECT id FROM flows WHERE %s %s %s"
                  .formatted(column, operator, drawLiteral(session, column)));
        }
        for (String misuse :
            List.of(
                "length(%s)",
                "%s LIKE '1%%'", "string_agg(%s, ',')", "%s = 'a'::text", "%1$s || %1$s")) {
          session.compareOutcomes(
              "SELECT " + misuse.formatted(column) + " FROM flows",
              DifferentialSession.Mode.UNCACHED);
        }
      }
      session.assertUsesProjections(
          "SELECT subnet, count(*), max(iccid) FROM flows GROUP BY 1", "per_subnet");
    }
  }

  @Test
  void wideNumbersComputeLikeNumeric() throws Exception {
    try (DifferentialSession session = openSession()) {
      for (String sql :
          List.of(
              "SELECT id, iccid + amount, iccid - 1, -amount, iccid * iccid, amount / 7, iccid % 10, abs(amount), round(amount, 2), amount::float8, amount::numeric(40, 1), coalesce(iccid, amount, 0.5) FROM flows",
              "SELECT id % 3, sum(iccid), avg(amount), min(amount), max(iccid), var_pop(iccid), sum(DISTINCT amount), percentile_cont(0.5) WITHIN GROUP (ORDER BY iccid) FROM flows GROUP BY 1",
              "SELECT min(iccid), max(amount), min(address), max(address) FROM flows",
              "SELECT id, count(*) OVER (ORDER BY iccid RANGE BETWEEN 1000 PRECEDING AND '5' FOLLOWING), sum(amount) OVER (ORDER BY id ROWS 2 PRECEDING) FROM flows",
              "SELECT a.id, b.id FROM flows a JOIN flows b ON a.iccid = b.id OR a.iccid = b.amount",
              "SELECT a.id, b.id FROM flows a JOIN flows b ON a.iccid = b.id",
              "SELECT id FROM flows WHERE id IN (SELECT iccid FROM flows) OR iccid IN (SELECT id FROM flows)",
              "SELECT iccid FROM flows UNION SELECT amount FROM flows WHERE amount <> round(amount)",
              "SELECT iccid::bigint FROM flows WHERE abs(iccid) < 1e18")) {
        session.compareRows(sql);
      }
      for (String bound :
          List.of(
              "0",
              "-9",
              "-8.5",
              "20.0000001",
              "18446744073709551615",
              "1e38",
              "-1e50",
              "1e-9",
              "100::float8")) {
        for (String operator : COMPARISONS) {
          session.compareRows(
              "SELECT id FROM flows WHERE %s %s %s"
                  .formatted(
                      random.drawBoolean(0.5)
                          ? new Object[] {"iccid", operator, bound}
                          : new Object[] {bound, operator, "amount"}));
        }
      }
    }
  }

  @Test
  void networkOperatorsMatch() throws Exception {
    try (DifferentialSession session = openSession()) {
      session.compareRows(
          "SELECT id, host(address), masklen(address), family(address), network(address), broadcast(address), netmask(address), hostmask(address), text(address), abbrev(address), ~address, address::cidr, subnet::inet, set_masklen(address, 9), set_masklen(subnet, 3), set_masklen(address, -1), address & subnet, address | subnet, inet_same_family(address, '::1') FROM flows");
      session.compareRows(
          "SELECT a.id, b.id FROM flows a JOIN flows b ON a.address << b.subnet WHERE b.id < 9");
      for (int round = 0; round < 12 * SCALE; round++) {
        String network =
            "'%s'"
                .formatted(
                    drawAddress(random)
                        .replaceFirst(
                            "/.*|$", "/" + random.chooseOne("0", "1", "8", "16", "31", "32")));
        String literal = random.drawBoolean(0.5) ? network : drawLiteral(session, "address");
        for (String operator : List.of("<<", "<<=", ">>", ">>=", "&&")) {
          String test =
              random.drawBoolean(0.5)
                  ? "address %s %s".formatted(operator, literal)
                  : "%s %s subnet".formatted(literal, operator);
          session.compareRows("SELECT id FROM flows WHERE " + random.chooseOne("", "NOT ") + test);
        }
        for (String call :
            List.of(
                "%s::inet + " + random.drawBits(34),
                "%s::inet - " + random.drawBits(64),
                "%s::inet - " + drawLiteral(session, "address"),
                "set_masklen(%s::inet, 33)")) {
          session.compareOutcomes(
              "SELECT " + call.formatted(literal), DifferentialSession.Mode.UNCACHED);
        }
      }
    }
  }

  @Test
  void inputSpellingsMatch() throws Exception {
    try (DifferentialSession session = openSession()) {
      for (String text :
          "10/8|10.1/16|10.1/24|10.1.2|128.1|224|225.1|240|010.1.1.1|1.2.3.4/33|1.2.3.256|1.2.3.4.5|1..2.3|1.2.3.4/|1.2.3.4/24| 1.2.3.4||::|::/0|::1|1::|::2:3|::ffff:1.2.3.4|::1.2.3.4/128|1:2:3:4:5:6:1.2.3.4|1:2:3:4:5:6:7::|1:2:3:4:5:6:7|1:2:3:4::5:6:7:8|1::2::3|:1|:::|12345::|g::|::1/129|::1%eth0|1.2.3.4::|2001:DB8::/32|2001:db8::1/32"
              .split("\\|", -1)) {
        for (String type : List.of("inet", "cidr")) {
          session.compareOutcomes(
              "SELECT '%s'::%s".formatted(text, type), DifferentialSession.Mode.UNCACHED);
        }
      }
      String digits = "A0EEBC999c0b4ef8bb6d6bb9bd380a11";
      for (String text :
          List.of(
              digits,
              "{" + digits + "}",
              "{" + digits,
              digits.replaceAll("(....)(?!$)", "$1-"),
              digits + "-",
              "-" + digits,
              digits.replaceFirst("EE", "E-E"),
              digits.replace("9c0b", "--9c0b"),
              digits + "0",
              digits.substring(1),
              digits.replace('A', 'G'),
              " " + digits,
              "")) {
        session.compareOutcomes(
            "SELECT '%s'::uuid".formatted(text), DifferentialSession.Mode.UNCACHED);
      }
    }
  }

  @Test
  void columnsOfOtherPrecisionsMatch() throws Exception {
    try (DifferentialSession session = openSession()) {
      session.createTable("copies", "id numeric(19, 1), address inet, iccid numeric(25, 0)", "");
      session.executeOnSkipline("CREATE INDEX ON copies (iccid) INCLUDE (address)");
      session.loadQueryResult("copies", "SELECT id, address, iccid FROM flows");
      session.loadCsv("copies", "-1,10.0.0.0/8,0.5\n");
      session.compareRows("SELECT * FROM copies");
      session.compareRows("SELECT address FROM copies WHERE iccid BETWEEN -100 AND 100");
      session.compareRows("SELECT a.id, b.id FROM copies a JOIN flows b USING (iccid)");
      session.compareRows(
          "SELECT column_name::text, data_type, numeric_precision, numeric_scale FROM information_schema.columns WHERE table_name = 'flows'");
    }
  }

  @Test
  void timeColumnsRoundToTheirPrecision() throws Exception {
    try (DifferentialSession session = openSession()) {
      session.createTable(
          "rounded",
          "at timestamptz(0), local timestamp(3) without time zone, starts time(1)",
          "time_column = 'at'");
      session.loadCsv(
          "rounded",
          "2027-01-08 23:59:59.5Z,1999-12-31 23:59:59.9985,23:59:59.96\n1969-01-01 00:00:00.5Z,2027-01-08 00:00:00.0005,\n,,01:02:03.449\n");
      session.executeOnBoth("ALTER TABLE rounded ADD COLUMN ended timestamp(2)");
      session.loadQueryResult(
          "rounded",
          "SELECT at + '0.7 s', local + '0.0006 s', starts + '0.06 s', local + '0.005 s' FROM rounded");
      session.compareRows("SELECT * FROM rounded");
      session.compareRows("SELECT count(*) FROM rounded WHERE at >= '2027-01-09Z'");
      session.compareRows(
          "SELECT attname::text, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'rounded'::regclass AND attnum > 0");
    }
  }

  @Test
  void filtersAndIndexesPrune() throws Exception {
    try (DifferentialSession session = openSession()) {
      session.createTable(
          "sessions",
          "call uuid, address inet, iccid numeric(20, 0), octets numeric(20, 0)",
          "cluster_by = 'address'");
      session.executeOnSkipline("CREATE INDEX by_iccid ON sessions (iccid)");
      session.loadQueryResult(
          "sessions",
          "SELECT md5(i::text)::uuid, '10.0.0.0'::inet + 37 * i, 89357000000000000000 + i * 7919::bigint % 100003, 18446744073709000000 + i FROM generate_series(1, 100000) i");
      for (String filter :
          List.of(
              "call = 'c4ca4238a0b923820dcc509a6f75849b'",
              "iccid::text = '89357000000000007919'",
              "address = '10.0.0.74'",
              "address << '10.1/16'",
              "address >>= '10.0.0.74'",
              "address BETWEEN '10.2.0.0' AND '10.2.9.0'",
              "octets < 18446744073709001000.5",
              "octets IN (18446744073709000005, 7)")) {
        session.assertPrunes("SELECT * FROM sessions WHERE " + filter);
      }
      session.assertUsesProjections(
          "SELECT address FROM sessions WHERE iccid = 89357000000000007919", "by_iccid");
    }
  }
}
