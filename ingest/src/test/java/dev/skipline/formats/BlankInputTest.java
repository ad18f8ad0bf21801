package dev.skipline.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.type.DataType;
import dev.skipline.ingest.worker.RecordSource;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only a decoder knows which rows are blank, so a replacement needs its report. */
class BlankInputTest {
  @TempDir Path directory;

  @Test
  void decoderRecognizesBlankRows() throws IOException {
    assertThat(hasContent("a,b\n,\n")).isFalse();
    assertThat(hasContent("a,b\r\n\"\", \r\n")).isFalse();
    assertThat(hasContent("a,b\n" + ",\n".repeat(1 << 20) + ",x\n")).isTrue();
  }

  @Test
  void repeatedHeaderBesideBlankRowsIsNoContent() throws IOException {
    assertThat(hasContent("a,b\n,\na,b\n")).isFalse();
  }

  private boolean hasContent(String csv) throws IOException {
    InputReport report = new InputReport("input");
    ByteArrayOutputStream splitBytes = new ByteArrayOutputStream();
    InputSplitter.splitInput(
        new ByteArrayInputStream(csv.getBytes(UTF_8)),
        decompressed -> decompressed,
        new byte[0],
        InputFixture.createColumns(DataType.TEXT, DataType.TEXT),
        InputOptions.parse(
            Map.of("format", "csv", "header", "true", "detect", "true", "null", "NA")),
        directory,
        new MemoryBudget("input", 16 << 20, null),
        report,
        new SplitSink() {
          @Override
          public void appendBytes(byte[] bytes, int start, int end) {
            splitBytes.write(bytes, start, end - start);
          }

          @Override
          public boolean isSplitFull() {
            return false;
          }

          @Override
          public void finishSplit(InputSplit split) {
            ByteBuffer bytes = ByteBuffer.wrap(splitBytes.toByteArray());
            splitBytes.reset();
            RecordSource source =
                new RecordSource(
                    (RecordSplit) split,
                    (offset, target, targetOffset, length) ->
                        bytes.get((int) offset, target, targetOffset, length),
                    () -> {});
            report.addFindings(source.getFindings());
            report.addRows(RowExtent.ofRowCount(source.getRowCount()));
          }
        });
    return report.hasContent();
  }
}
