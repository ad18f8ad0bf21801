package dev.skipline.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** An option that one column needs does not change the values of another. */
class OptionScopeTest {
  /** A ~ ends a line of {@code input}. */
  private static List<String> decodeCsv(String types, String options, String input)
      throws IOException {
    return InputFixture.decodeCsv(types, "detect=on " + options, input.replace('~', '\n'));
  }

  @ParameterizedTest
  @CsvSource({
    "20260304144832, ms, '', 2026-03-04 14:48:32",
    "20260304144832, us, '', 2026-03-04 14:48:32",
    "20260304144832.5, ns, '', 2026-03-04 14:48:32.5",
    "20260304144832123, us, '', 2026-03-04 14:48:32.123",
    "202603041448325, ms, '', 2026-03-04 14:48:32.5",
    "2026030414483225, us, '', 2026-03-04 14:48:32.25",
    "202603041448, ms, '', 2026-03-04 14:48:00",
    "2026030414, s, '', 2026-03-04 14:00:00",
    "20260304, s, '', 2026-03-04 00:00:00",
    "1772635712, ms, ',a=s', 2026-03-04 14:48:32",
    "1772635712000, s, ',a=ms', 2026-03-04 14:48:32",
    "20260304, s, ',A=s', 1970-08-23 11:51:44"
  })
  void epochUnitOfAnotherColumnIsRefusedUntilColumnsAreListed(
      String value, String unit, String listSuffix, String expected) throws IOException {
    String input = "a,b~" + value + ",0~";
    assertThatThrownBy(() -> decodeCsv("ll", "epoch_unit=" + unit, input))
        .hasMessageContainingAll("column \"a\"", "--epoch-unit COLUMN=" + unit);
    assertThat(decodeCsv("ll", "epoch_unit=b=" + unit + listSuffix, input))
        .containsExactly(expected + "|1970-01-01 00:00:00");
  }

  @ParameterizedTest
  @EnumSource
  void currentCountsNeedNoColumnList(ValueOptions.Unit unit) throws IOException {
    long unitsPerSecond = (long) Math.pow(10, unit.getScale());
    String counts =
        new Random(7)
            .longs(
                20_000,
                Instant.parse("2002-01-01T00:00:00Z").getEpochSecond() * unitsPerSecond,
                Instant.parse("2033-01-01T00:00:00Z").getEpochSecond() * unitsPerSecond)
            .mapToObj(Long::toString)
            .collect(Collectors.joining("~"));
    assertThat(decodeCsv("s", "epoch_unit=" + unit, "a~" + counts)).hasSize(20_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
          tt ! null=\\N ! a,b~,~\\N,\\N~~x,~                       ! [|, null|null, x|]
          it ! null=\\N ! a,b~,~1,x~                               ! [null|, 1|x]
          ii ! null=\\N ! a,b~,~1,2~                               ! [1|2]
          tt ! null=NA partition_path=b=NULL partition_null=NULL ! a~NA~ ! [null|null]
          tt ! null=NA partition_path=b=NA partition_null=NULL ! a~NA~ ! [null|NA]
          tt ! null=NA partition_path=b=NULL partition_null=__HIVE_DEFAULT_PARTITION__ ! a~x~ ! [x|NULL]
          tt ! null=__HIVE_DEFAULT_PARTITION__ partition_path=b=NULL ! a~x~ ! [x|NULL]
          ii ! null=NA partition_path=b=NA ! a~1~                  ! [1|null]
          il ! epoch_unit=none partition_path=b=2027010809 ! a~1~  ! [1|2027-01-08 09:00:00]
          dd ! date_order=a=mdy ! a,b~01/02/2027,01.02.2027~       ! [2027-01-02|2027-02-01]
          dd ! date_order=a=mdy,b=mdy ! a,b~01/02/2027,01.02.2027~ ! [2027-01-02|2027-01-02]
          dd ! date_order=mdy ! a,b~01/02/2027,01.31.2027~         ! [2027-01-02|2027-01-31]
          ff ! decimal_separator=a=,,b=. ! a;b~1,234;53.349~       ! [1.234|53.349]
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
          tt ! null=NA partition_path=b=NULL ! a~x~             ! --partition-null NULL
          tt ! null=NA partition_path=b=NA ! a~x~               ! --partition-null NA
          ii ! null=0 partition_path=b=0 ! a~1~                 ! --partition-null 0
          dd ! date_order=mdy ! a,b~01/02/2027,01.02.2027~      ! --date-order COLUMN=mdy
          dl ! epoch_unit=ms ! a,b~20516,1772635712000~         ! another unit
          ll ! epoch_unit=ms ! a,b~260304144832,1772635712000~  ! calendar date
          ll ! epoch_unit=ms ! a,b~04032026144832,0~            ! calendar date
          ll ! epoch_unit=ms ! a,b~033126144832,0~              ! calendar date
          ll ! epoch_unit=ms ! a,b~20260304240000,0~            ! calendar date
          ll ! epoch_unit=ms ! a,b~99991231235959,0~            ! calendar date
          ll ! epoch_unit=ms ! a,b~00010101000000,0~            ! calendar date
          dl ! epoch_unit=s ! a,b~99991231,0~                   ! calendar date
          dl ! epoch_unit=s ! a,b~2026063,0~                    ! calendar date
          ll ! epoch_unit=s ! a,b~2603041448,0~                 ! calendar date
          ll ! epoch_unit=s ! a,b~20260304.144832,0~            ! calendar date
          ll ! epoch_unit=b=ms ! a,b~1772635712,0~              ! --epoch-unit
          ll ! epoch_unit=c=ms ! a,b~0,0~                       ! the column "c"
          ll ! epoch_unit=a=ms,a=s ! a,b~0,0~                   ! distinct columns
          ll ! epoch_unit=a=ms,s ! a,b~0,0~                     ! COLUMN=VALUE
          """)
  void refusesInputAndNamesOption(String types, String options, String input, String expected) {
    assertThatThrownBy(() -> decodeCsv(types, options, input)).hasMessageContaining(expected);
  }
}
