package dev.skipline.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.type.DataType;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Storage nodes of protocol version 4 report their row count, but no blank rows. */
class BlankInputTest {
  @TempDir Path directory;

  @Test
  void brokerRecognizesBlankRows() throws IOException {
    assertThat(hasContent("a,b\n,\n")).isFalse();
    assertThat(hasContent("a,b\r\n\"\", \r\n")).isFalse();
    assertThat(hasContent("a,b\n" + ",\n".repeat(1 << 20) + ",x\n")).isTrue();
  }

  /** An expected failure: only the decoder knows that a row repeats the header. */
  @Test
  void repeatedHeaderBesideBlankRowsCountsAsContent() throws IOException {
    assertThat(hasContent("a,b\n,\na,b\n"))
        .as(
            "N280 no longer fails: invert this assertion, and update its row in docs/known-issues.md")
        .isTrue();
  }

  private boolean hasContent(String csv) throws IOException {
    InputReport report = new InputReport("input");
    InputSplitter.splitInput(
        new ByteArrayInputStream(csv.getBytes(UTF_8)),
        decompressed -> decompressed,
        new byte[0],
        InputFixture.createColumns(DataType.TEXT, DataType.TEXT),
        InputOptions.parse(Map.of("format", "csv", "header", "true", "null", "NA")),
        directory,
        new MemoryBudget("input", 16 << 20, null),
        report,
        new SplitSink() {
          @Override
          public void appendBytes(byte[] bytes, int start, int end) {}

          @Override
          public boolean isSplitFull() {
            return false;
          }

          @Override
          public void finishSplit(InputSplit split) {
            report.addRows(RowExtent.ofRowCount(1));
          }
        });
    return report.hasContent();
  }
}
