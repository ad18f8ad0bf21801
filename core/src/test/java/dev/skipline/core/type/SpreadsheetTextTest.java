package dev.skipline.core.type;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SpreadsheetTextTest {
  @Test
  void recognizesFunctionsAndLinks() {
    assertThat(
            List.of(
                "=1+1",
                "=HYPERLINK(\"http://example.com\")",
                "@SUM(1)",
                "+SUM(1)",
                "-2+3+cmd|' /C calc'!A0",
                "+357 99 123456+A1",
                "+1e5(1)",
                "+(e1)",
                "-1+e1",
                "+СУММ(1)",
                "+1\n=A1",
                "  =A1",
                "\t=A1",
                "\r\n-A1",
                "\ufeff=A1",
                "＝A1"))
        .allMatch(SpreadsheetTextTest::isFormula);
  }

  @Test
  void acceptsDigitsSignsSpacesAndParentheses() {
    assertThat(
            List.of(
                "",
                "-",
                "--",
                "=",
                "+357 99 123456",
                " +357 99 123456 ",
                "+1 (555) 010-0199",
                "+49\u00a030/12\u201134",
                "(+357) 99",
                "-1,234.50",
                "-5%",
                "-1.5e-7",
                "+02:00",
                "\tindented",
                "a=b",
                "é"))
        .noneMatch(SpreadsheetTextTest::isFormula);
  }

  private static boolean isFormula(String text) {
    byte[] bytes = ("=" + text + "x").getBytes(UTF_8);
    return SpreadsheetText.isFormula(bytes, 1, bytes.length - 1);
  }
}
