package dev.skipline.integration.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.CommandResult;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvFormulaTest {
  private static final String QUERY =
      "SELECT '+357 99 123456' a, '+1 (555) 010-0199' b, INTERVAL '-2 days' c, '+SUM(1)' d, ' =A1' e, 'x;=A1' f, E'x\\t=A1' g, ARRAY['x;=A1'] h, E'x\\n@A1; \"-A1' i, 'home;+357 2' j, 'x;-' \"k;=A1\"";

  /** The console and the HTTP API use the COPY form. */
  @ParameterizedTest
  @ValueSource(
      strings = {QUERY, "COPY (" + QUERY + ") TO STDOUT (FORMAT csv, HEADER, ESCAPE_FORMULAS)"})
  void escapesOnlyFunctionsAndLinks(String sql) throws Exception {
    String url = SharedCluster.getCluster().getUrl();
    assertThat(
            CommandResult.runSkipline("sql", "--url", url, "--format=csv", "-c", sql)
                .assertSuccess())
        .startsWith(
            "a,b,c,d,e,f,g,h,i,j,k;'=A1\n+357 99 123456,+1 (555) 010-0199,-2 days,'+SUM(1),' =A1,x;'=A1,x\t'=A1,{x;'=A1},\"x\n'@A1;' \"\"-A1\",\"home;+357 2\",x;'-\n");
  }
}
