package dev.skipline.formats;

import static dev.skipline.formats.InputFixture.createColumns;
import static dev.skipline.formats.InputFixture.decodeCsv;
import static dev.skipline.formats.InputFixture.decodeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.core.type.DataType;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The spellings and line ends of call records that telephone switches write. */
class SwitchLayoutTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
          i ! duration_unit=s  ! 25:10:00                         ! [90600]
          i ! duration_unit=ms ! 0:01:42.5                        ! [102500]
          f ! duration_unit=s  ! 00:00:01.125                     ! [1.125]
          d ! date_order=mdy   ! 03042026                         ! [2026-03-04]
          d ! date_order=dmy   ! 20122012                         ! [2012-12-20]
          d ! date_order=dmy   ! 20120304                         ! [2012-03-04]
          s ! date_order=dmy   ! 04032026144832                   ! [2026-03-04 14:48:32+00]
          s ! date_order=auto  ! 14:48:32.000 UTC Mon Dec 28 2026 ! [2026-12-28 14:48:32+00]
          s ! date_order=auto  ! 14:48:32 CET 2026-12-28          ! [2026-12-28 13:48:32+00]
          s ! date_order=mdy   ! 2:48 PM 03/04/2026               ! [2026-03-04 14:48:00+00]
          """)
  void readsValue(char type, String option, String value, String expected) throws IOException {
    assertThat(decodeCsv(String.valueOf(type), "detect=on " + option, "a\n" + value))
        .hasToString(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
          i ! date_order=auto ! 00:01:42                      ! --duration-unit
          i ! duration_unit=s ! 01:42                         ! invalid input syntax
          i ! duration_unit=s ! 00:01:42.5                    ! invalid input syntax
          d ! date_order=auto ! 03042026                      ! --date-order
          s ! date_order=auto ! 14:48:32 IST Mon Dec 28 2026  ! IST is ambiguous
          s ! date_order=auto ! 14:48:32 03/04/2026           ! --date-order
          """)
  void refusesValue(char type, String option, String value, String expected) {
    assertThatThrownBy(() -> decodeCsv(String.valueOf(type), "detect=on " + option, "a\n" + value))
        .hasMessageContaining(expected);
  }

  @Test
  void readsLinesThatEndInLineFeedAndCarriageReturn() throws IOException {
    int rowCount = InputBlockReader.BLOCK_BYTES / 3;
    assertThat(
            decodeRows(
                "a\n\r" + "\"x\n\r\"\n\r".repeat(rowCount),
                createColumns(DataType.TEXT),
                "format=csv",
                "detect=on"))
        .hasSize(rowCount)
        .containsOnly("x\n\r");
  }

  @Test
  void matchesHeaderThatStartsWithNumberSign() throws IOException {
    assertThat(decodeCsv("tit", "detect=on", "#C,A,B\nx,y,1\n")).containsExactly("y|1|x");
    assertThat(decodeCsv("it", "detect=on ignore_extra_columns=on", "#a,a,b\n1,2,x\n"))
        .containsExactly("2|x");
  }
}
