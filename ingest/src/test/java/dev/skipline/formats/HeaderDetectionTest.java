package dev.skipline.formats;

import static dev.skipline.formats.InputFixture.collectNotices;
import static dev.skipline.formats.InputFixture.createColumns;
import static dev.skipline.formats.InputFixture.decodeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * In the tables, a letter per column gives its type (integer, numeric, text or date), "~" ends a
 * row, and spaces separate options.
 */
class HeaderDetectionTest {
  private static List<Column> parseColumns(String typeLetters) {
    return createColumns(
        typeLetters
            .chars()
            .mapToObj(letter ->
                switch (letter) {
                  case 'i' -> DataType.INTEGER;
                  case 'n' -> DataType.ofDecimal(8, 4);
                  case 'd' -> DataType.DATE;
                  default -> DataType.TEXT;
                })
            .toArray(DataType[]::new));
  }

  private static String[] parseOptions(@Nullable String options) {
    return Stream.of(
            ("format=csv detect=true " + (options == null ? "" : options)).strip().split(" "))
        .toArray(String[]::new);
  }

  private static String decodeInput(String types, String input, @Nullable String options)
      throws IOException {
    return String.join(
        "~", decodeRows(input.replace('~', '\n'), parseColumns(types), parseOptions(options)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ! ",
      quoteCharacter = '`',
      textBlock =
          """
          tn   ! 0049;0,0125~0044;1,2~          ! decimal_separator=,         ! 0049|0.0125~0044|1.2000
          ttti ! 555,C,sales,5~556,D,,7~        ! ignore_extra_columns=true   ! 555|C|sales|5~556|D|null|7
          tt   ! Code,Name,~35,Alpha,~          ! header=true                 ! 35|Alpha
          ttt  ! Codes of 2026~a,name,name~1,x,y~ ! header=true               ! 1|x|y
          it   ! 1|+155|~2|+156|~               ! delimiter=|                 ! 1|+155~2|+156
          it   ! a,b~INTEGER,VARCHAR(50)~1,x~   ! ``                          ! 1|x
          tt   ! a,b~text,date~                 ! skip_after_header=0         ! text|date
          it   ! a,b~s,MB~1,x~                  ! skip_after_header=1         ! 1|x
          it   ! 7,"y~8,z~a,b~1,x~              ! skip_rows=2                 ! 1|x
          tt   ! a,b~x,y~A,B~z,w~               ! ``                          ! x|y~z|w
          tt   ! a,b~b,a~                       ! header=false skip_rows=1    ! b|a
          tt   ! a,z~x,y~                       ! header=match ignore_extra_columns=true ! x|null
          it   ! a~a,b~1,x~                     ! ``                          ! 1|x
          n    ! a~1,5~                         ! decimal_separator=,         ! 1.5000
          it   ! a,b~1,24" monitor~             ! quote=none                  ! 1|24" monitor
          it   ! a,b~1,"say \\"hi\\""~          ! escape=\\                   ! 1|say "hi"
          dt   ! "a","b"~"0000","0000"~         ! null=0000                   ! null|0000
          dt   ! "a","b"~"0000","0000"~         ! null=0000 force_null=*      ! null|null
          idt  ! a~1~                           ! partition_path=/B=2026-05-01/c=x%2Fy+z/e=1 ! 1|2026-05-01|x/y+z
          iii  ! 7,1,~7,2,~                     ! partition_path=/a=7         ! 7|1|null~7|2|null
          iii  ! 8,1,~8,2,3~                    ! partition_path=/a=7         ! 8|1|null~8|2|3
          iii  ! 1,2,~3,4,~                     ! partition_path=/c=7         ! 1|2|7~3|4|7
          ttt  ! #from,type,to~555,B,x~556,y,z~ ! header=true                 ! 555|B|x~556|y|z
          ti   ! # by x, on Monday, v2~a,b~x,1~ ! ``                          ! x|1
          id   ! 1~2~                           ! partition_path=/b=__HIVE_DEFAULT_PARTITION__ ! 1|null~2|null
          id   ! a,b~1,2026-05-02~              ! partition_path=/b=2026-05-01 ! 1|2026-05-02
          """)
  void readsEveryDataRow(String types, String input, String options, String expected)
      throws IOException {
    assertThat(decodeInput(types, input, options)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ! ",
      quoteCharacter = '`',
      textBlock =
          """
          itt ! a,b~1,x~a,b,c~2,y,z~      ! ``                        ! row 3: the row is a second header
          tt  ! a,b~x,y~b,a~z,w~          ! ``                        ! row 3: the row is a second header
          itt ! 1,x~2,y~a,b,c~3,y,z~      ! ``                        ! use --skip-rows 2
          tn  ! 0049;0,0125~0044;1,2~     ! ``                        ! use --delimiter
          tn  ! 49;DE;0,01~44;GB;1,2~     ! header=false              ! use --delimiter
          ttt ! x,B,sales~y,D,care~       ! ignore_extra_columns=true ! --header=false if the row is data
          tt  ! a,b~TEXT,VARCHAR(50)~x,y~ ! ``                        ! use --skip-after-header 1
          tt  ! Codes,~Code,Name~35,x~    ! header=true               ! use --skip-rows
          it  ! x,y~1,z~                  ! ``                        ! --header=true to skip it
          it  ! a,b~1,24" monitor~        ! ``                        ! --quote none
          it  ! a,b~1,"say \\"hi\\""~     ! ``                        ! use --escape
          iii ! 1,2,~3,4,~                ! partition_path=/a=7       ! add a header row
          ti  ! #31#555,1~a,b~556,2~      ! ``                        ! use --skip-rows 1
          ti  ! March,~a,b~x,1~April,~a,b~y,2~ ! ``                   ! row 5: the row repeats the header
          tt  ! a,b~s,MB~x,1~a,b~s,MB~y,2~ ! skip_after_header=1      ! row 4: the row repeats the header
          t   ! a~555~a~556~              ! ``                        ! row 3: the row is a second header
          id  ! a~1~                      ! partition_path=/b=May     ! value "May" in the path
          """)
  void refusesGuessAndNamesOption(
      String types, String input, String options, String expectedMessage) {
    assertThatThrownBy(() -> decodeInput(types, input, options))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void reportsSkippedRowsAndMissingColumns() throws IOException {
    assertThat(
            collectNotices(
                "Report\n\na,b,z\nint,text,text\n1,x,y\n,,\na,b,z\n2,x,y\n",
                parseColumns("itd"),
                parseOptions("ignore_extra_columns=true")))
        .containsExactlyInAnyOrder(
            "input: skipped the title in row 1: \"Report\"",
            "input: skipped the type names in row 4",
            "input: skipped 2 empty rows, the first at row 2",
            "input: skipped the repeated header row 7",
            "input: skipped columns that the table lacks: \"z\"",
            "input: filled missing columns with NULL: \"c\"");
    assertThat(collectNotices("a,b\n1,x\n", parseColumns("it"), parseOptions(null))).isEmpty();
  }
}
