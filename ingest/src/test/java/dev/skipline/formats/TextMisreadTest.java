package dev.skipline.formats;

import static dev.skipline.formats.InputFixture.createColumns;
import static dev.skipline.formats.InputFixture.decodeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.core.type.DataType;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Inputs that have a plausible wrong reading. Each loads exactly, or its error names the cause. */
class TextMisreadTest {
  /** {@code input} has Java's escapes. */
  private static List<String> decodeCsv(String types, String options, String input)
      throws IOException {
    return InputFixture.decodeCsv(types, options, input.translateEscapes());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
          tt  ! detect=on     ! a,b,\\nx,,\\ny,z\\n                ! [x|null, y|z]
          it  ! detect=on     ! a,b\\n1,x,\\n2,,\\n                ! [1|x, 2|null]
          tt  ! detect=on ignore_extra_columns=on ! a,b\\nx,y,\\n  ! [x|y]
          tt  ! detect=on     ! a,b\\n"",""\\n , \\n,\\n  \\n      ! [|,  | ]
          ii  ! detect=on     ! a,b\\n"",""\\n1,2\\n               ! [1|2]
          it  ! detect=on     ! a,b\\n1,x\\n\\\\.\\n               ! [1|x]
          t   ! detect=off    ! x\\n\\\\.                          ! [x, \\.]
          t   ! detect=off    ! "\\\\."\\n\\\\.\\n                 ! [\\.]
          t   ! header=match  ! a\\n                               ! []
          t   ! escape=\\     ! "\\\\"\\r"\\nx\\n                  ! '["\r, x]'
          it  ! detect=on partition_path=b=NULL null=NULL ! a\\n1\\n ! [1|null]
          ii  ! detect=on partition_path=b=null ! a\\n1\\n         ! [1|null]
          id  ! detect=on partition_path=b=20270108 epoch_unit=s ! a\\n1\\n ! [1|2027-01-08]
          id  ! detect=on partition_path=b=1799366400 epoch_unit=s ! a\\n1\\n ! [1|2027-01-08]
          if  ! detect=on partition_path=b=1.125 decimal_separator=, ! a\\n1\\n ! [1|1.125]
          if  ! detect=on     ! a;b\\n1;1,234E+05\\n               ! [1|123400]
          it  ! detect=on     ! a,b\\n-,---\\n1,x\\n               ! [1|x]
          it  ! detect=on null=- ! a,b\\n-,-\\n1,x\\n              ! [null|null, 1|x]
          tt  ! detect=on skip_after_header=0 ! a,b\\n-,-\\n        ! [-|-]
          s   ! timezone=Europe/Dublin ! 2026-10-25 01:30         ! [2026-10-25 01:30:00+00]
          l   ! detect=on timezone=Europe/Dublin ! a\\n2026-10-25 01:30 ! [2026-10-25 01:30:00]
          s   ! detect=on timezone=Europe/Dublin ! a\\n2026-10-25 00:59:59\\n2026-10-25 02:00:00 ! [2026-10-24 23:59:59+00, 2026-10-25 02:00:00+00]
          s   ! detect=on timezone=Europe/Dublin ! a\\n2026-10-25 01:30+01\\n2026-10-25 01:30 GMT\\n2026-10-25 01:30 IST ! [2026-10-25 00:30:00+00, 2026-10-25 01:30:00+00, 2026-10-25 00:30:00+00]
          """)
  void loadsExactly(String types, String options, String input, String expected)
      throws IOException {
    assertThat(decodeCsv(types, options, input)).hasToString(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
          t   ! header=match  ! ''                                 ! the input is empty
          ifi ! detect=on     ! a,b,c\\n1,5.00,7\\n2,1,234.00,\\n  ! row 3: the row has 4 fields
          ifi ! detect=on     ! a,b,c\\n2,1,234,\\n                ! row 2: the row has 4 fields
          ifi ! detect=on     ! 2,1,234.00,\\n1,5.00,7\\n          ! row 1: the row has 4 fields
          itt ! detect=on     ! a,b,c\\n1,x,y,\\n2,v,w,\\n         ! --ignore-extra-columns
          ttt ! detect=on     ! a,b,c,\\nx,y,,\\nx,y,z,,\\n        ! row 3: the row has 5 fields
          tt  ! detect=on ignore_extra_columns=on ! a,b\\nx,y\\nx,y,\\n ! row 3: the row has 3 fields
          t   ! detect=on     ! a\\nx\\n\\\\.\\n                   ! end-of-data marker
          t   ! detect=off    ! x\\n\\\\.\\ny\\n                   ! end-of-data marker
          if  ! detect=on decimal_separator=, ! a;b\\n1;1.234E+05  ! decimal separator
          if  ! detect=on     ! a;b\\n1;   1.234\\n2;   17,5\\n    ! --decimal-separator
          is  ! detect=on     ! a,b\\n1,20270108-09:05:00\\n       ! not a known spelling
          id  ! detect=on     ! a,b\\n1,  05-03-2027\\n            ! --date-order
          is  ! detect=on date_order=dmy ! a,b\\n1,05/03/2027 UTC  ! text follows the date
          s   ! timezone=UTC+3 ! 2027-01-05 12:00                  ! ambiguous
          s   ! timezone=gmt-03:00 ! 2027-01-05 12:00              ! ambiguous
          it  ! detect=on partition_path=b=NULL ! a\\n1\\n         ! --partition-null NULL
          it  ! detect=on partition_path=b=null ! a\\n1\\n         ! --partition-null null
          is  ! detect=on partition_path=b=2027010809 epoch_unit=s ! a\\n1\\n ! may be a calendar date
          sd  ! detect=on epoch_unit=s ! a,b\\n1799366400,20270108\\n ! may be a calendar date
          it  ! detect=on partition_path=b=K%F6ln ! a\\n1\\n       ! not valid UTF-8
          tt  ! detect=on     ! a,b\\n-,-\\nx,y\\n                 ! --skip-after-header 1
          t   ! detect=on     ! a\\n--------\\nx\\n                ! --skip-after-header 1
          s   ! detect=on timezone=Europe/Dublin ! a\\n2026-10-25 01:00:00 ! occurs twice
          s   ! detect=on timezone=America/Chicago ! a\\n1 Nov 2026 1:59 AM ! occurs twice
          s   ! detect=on     ! a\\n2026-10-25 02:30 Europe/Paris ! occurs twice
          is  ! detect=on timezone=Europe/Paris partition_path=b=2026-10-25T02:00 ! a\\n1\\n ! occurs twice
          """)
  void refusesInputAndNamesCause(String types, String options, String input, String expected) {
    assertThatThrownBy(() -> decodeCsv(types, options, input)).hasMessageContaining(expected);
  }

  /** {@code expected} is the time in UTC, or a part of the error message. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
          UTC              ! 3:00 p.m. GMT+2        ! 13:00:00+00
          UTC              ! 15:00:00, UTC+02:00    ! 13:00:00+00
          UTC              ! 03:00:00 GMT+2 PM      ! 13:00:00+00
          UTC              ! 15:00:00 GMT+0200 (EET) ! 13:00:00+00
          UTC              ! 15:00:00 Etc/GMT+2     ! 17:00:00+00
          UTC              ! 3:00 PM-02:00          ! 17:00:00+00
          UTC              ! 15:00:00 EST+5         ! 20:00:00+00
          UTC              ! 15:00:00Z+00:00        ! 15:00:00+00
          UTC              ! 15:00:00 CET+01:00     ! the sign of CET+01:00 is ambiguous
          UTC              ! 15:00:00 EST-05        ! the sign of EST-05 is ambiguous
          UTC              ! 15:00:00Z+02:00        ! the sign of Z+02:00 is ambiguous
          UTC              ! 3:00 p.m. IST          ! IST is ambiguous
          UTC              ! 03:00:00 IST PM        ! IST is ambiguous
          UTC              ! 15:00:00 IST\\t        ! IST is ambiguous
          Asia/Kolkata     ! 3:00 p.m. IST          ! 09:30:00+00
          Asia/Kolkata     ! 03:00:00 IST PM        ! 09:30:00+00
          Asia/Shanghai    ! 15:00:00, CST          ! 07:00:00+00
          Asia/Shanghai    ! 15:00:00 +0800 CST     ! 07:00:00+00
          America/Chicago  ! 15:00:00 +0800 CST     ! the offset contradicts
          Asia/Jakarta     ! 15:00:00 WIB           ! 08:00:00+00
          Asia/Riyadh      ! 15:00:00 AST           ! AST is ambiguous
          Asia/Kuwait      ! 15:00:00 AST           ! AST is ambiguous
          +03:00           ! 15:00:00 AST           ! AST is ambiguous
          Asia/Dacca       ! 15:00:00 BST           ! BST is ambiguous
          Asia/Yerevan     ! 15:00:00 AMT           ! AMT is ambiguous
          Australia/Sydney ! 15:00:00 EST           ! EST is ambiguous
          Asia/Manila      ! 15:00:00 PDT           ! PDT is ambiguous
          America/Halifax  ! 15:00:00 AST           ! 19:00:00+00
          Asia/Shanghai    ! 15:00:00 PST           ! 23:00:00+00
          Europe/Berlin    ! 15:00:00 CEST          ! 13:00:00+00
          UTC              ! 15:00:00 BST           ! 14:00:00+00
          CET-1            ! 15:00:00               ! 14:00:00+00
          Etc/GMT+2        ! 15:00:00               ! 17:00:00+00
          IST              ! 15:00:00               ! COPY option timezone
          05:30            ! 15:00:00               ! COPY option timezone
          CET+1            ! 15:00:00               ! COPY option timezone
          """)
  void resolvesTimeZoneOrNamesAmbiguity(String zone, String time, String expected)
      throws IOException {
    String options = "detect=on timezone=" + zone;
    String input = "a\n\"2027-01-08 " + time + "\"\n";
    if (expected.endsWith("+00")) {
      assertThat(decodeCsv("s", options, input)).containsExactly("2027-01-08 " + expected);
    } else {
      assertThatThrownBy(() -> decodeCsv("s", options, input)).hasMessageContaining(expected);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
          05-JAN-2027 10.00.00.123456 PM          ! 22:00:00.123456
          05-JAN-2027 10.00.00 AM +01:00          ! 09:00:00
          05.01.2027 10.05.07                     ! 10:05:07
          2027-01-05-10.00.00.123456              ! 10:00:00.123456
          2027-01-05 10:00:00 +0000 UTC           ! 10:00:00
          2027-01-05 10:00:00.5 +0530 IST         ! 04:30:00.5
          2027-01-05 10:00:00 +0300 +03 m=+0.0012 ! 07:00:00
          2027-01-05T10:00+01:00[Europe/Paris]    ! 09:00:00
          2027-01-05T10:00:00Z[UTC]               ! 10:00:00
          20270105_100507                         ! 10:05:07
          05/Jan/2027:10:00:00 +0100              ! 09:00:00
          """)
  void readsTheTimesThatProgramsWrite(String value, String expected) throws IOException {
    assertThat(decodeCsv("s", "detect=on", "a\n" + value))
        .containsExactly("2027-01-05 " + expected + "+00");
  }

  @Test
  void readsDurationsWithDays() throws IOException {
    assertThat(
            decodeCsv("i", "detect=on duration_unit=s", "a\n0 days 00:02:05\n\"1 day, 0:00:01\""))
        .containsExactly("125", "86401");
  }

  @Test
  void namesTarArchivesTrailersAndShortDurations() {
    String tar = "calls.csv" + "\0".repeat(248) + "ustar\0" + "\0".repeat(249) + "a,b\n1,2\n";
    assertThatThrownBy(() -> decodeCsv("ii", "detect=on", tar)).hasMessageContaining("tar archive");
    assertThatThrownBy(() -> decodeCsv("ii", "detect=on", "a,b\n1,2\n(1 row)\n"))
        .hasMessageContaining("trailer");
    assertThatThrownBy(() -> decodeCsv("i", "detect=on duration_unit=s", "a\n2:05"))
        .hasMessageContaining("hours and minutes, or minutes and seconds");
  }

  @Test
  void checksTimeZoneInEveryDateLayout() throws IOException {
    String options = "detect=on timezone=Asia/Shanghai";
    assertThat(decodeCsv("s", options, "a\nSun Jan 31 13:04:00 CST 2027\n20270131130400 CST\n"))
        .containsExactly("2027-01-31 05:04:00+00", "2027-01-31 05:04:00+00");
    for (String value :
        List.of("Sun Jan 31 13:04:00 IST 2027", "20270131130400 EST-05", "20270131T130400 CET+1")) {
      assertThatThrownBy(() -> decodeCsv("s", options, "a\n" + value + "\n"))
          .as(value)
          .hasMessageContaining("ambiguous");
    }
  }

  /** The expected text is that of iconv and Python. PostgreSQL has U+FFFD for the first five. */
  @Test
  void preservesDuplicateBig5Codes() throws IOException {
    // The last two characters hold A2 CC across their boundary. The length in bytes is odd.
    String hex = "a15aa1fea240a2cca2ce" + "61a1c4a2aca2ad" + "a4a2cca1";
    assertThat(
            decodeRows(
                HexFormat.of().parseHex(hex.repeat(3000)),
                createColumns(DataType.TEXT),
                "encoding=BIG5"))
        .containsExactly("╴／＼十卅a＿╱╲丐怴".repeat(3000));
    for (String invalidHex : List.of("61a2", "a20a", "ff61")) {
      assertThatThrownBy(() ->
              decodeRows(
                  HexFormat.of().parseHex(invalidHex),
                  createColumns(DataType.TEXT),
                  "encoding=BIG5"))
          .hasMessageContaining("encoding");
    }
  }

  /** The expected texts are PostgreSQL's. */
  @ParameterizedTest
  @CsvSource({
    "UNICODE, 61c3a90a, aé",
    "SQL_ASCII, 61, a",
    "SJIS, 8160, ～",
    "EUC_JP, a1c1, ～",
    "SHIFT_JIS_2004, 81b0, ~",
    "SHIFT_JIS_2004, 815f815f, \\",
    "GB18030, a6d9, \ue78d",
    "GB18030, 82359037, 龴",
    "GB18030-2022, fe59, 龴",
    "KOI8R, ef, О",
    "WIN866, 8e, О",
    "ISO_8859_5, be, О",
    "WIN874, a1, ก",
    "LATIN6, a1, Ą",
    "Latin-7, c0, Ą",
    "LATIN8, a1, Ḃ",
    "UHC, b0a1, 가",
    "UTF-16LE, e900, é",
    "cp850, 82, é"
  })
  void resolvesEncodingAsPostgresDoes(String name, String hex, String expected) throws IOException {
    assertThat(
            decodeRows(
                HexFormat.of().parseHex(hex), createColumns(DataType.TEXT), "encoding=" + name))
        .containsExactly(expected);
  }

  @Test
  void readsLeadingRowsThatExceedOneBlock() throws IOException {
    for (int length :
        List.of(InputBlockReader.BLOCK_BYTES - 1, InputBlockReader.BLOCK_BYTES + 10)) {
      String value = "h".repeat(length);
      for (String terminator : List.of("\n", "\r\n", "\r")) {
        assertThat(decodeCsv("t", "header=on", value + terminator + "x" + terminator))
            .containsExactly("x");
      }
      assertThat(decodeCsv("ti", "detect=on", '"' + value + "\",1\nx,2\n"))
          .containsExactly(value + "|1", "x|2");
    }
    assertThatThrownBy(() ->
            decodeCsv(
                "t", "header=on", "h".repeat(InputBlockReader.MAX_RECORD_BYTES + 10) + "\nx\n"))
        .hasMessageContaining("the header does not end within the first 16 MiB");
  }
}
