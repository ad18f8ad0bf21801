package dev.skipline.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Prints aligned columns, whose widths come from the first rows. */
final class TablePrinter implements ResultPrinter {
  private static final int SAMPLED_ROW_COUNT = 1000;
  private static final int MAX_PADDED_WIDTH = 120;

  private final OutputStream output;
  private final ByteArrayList line = new ByteArrayList();
  private final List<ResultColumn> columns;
  private final int[] widths;
  private final List<List<Cell>> sampledLines = new ArrayList<>();
  private long rowCount;

  private record Cell(byte[] text, int width) {}

  TablePrinter(OutputStream output, List<ResultColumn> columns) {
    this.output = output;
    this.columns = columns;
    widths = new int[columns.size()];
    sampledLines.add(
        columns.stream().map(column -> formatCell(column.name().getBytes(UTF_8))).toList());
  }

  @Override
  public void printRow(byte[] @Nullable [] values) throws IOException {
    List<Cell> cells = Arrays.stream(values).map(TablePrinter::formatCell).toList();
    if (++rowCount <= SAMPLED_ROW_COUNT) {
      sampledLines.add(cells);
    } else {
      printSampledLines();
      printLine(cells);
    }
  }

  @Override
  public void finishResult() throws IOException {
    printSampledLines();
    printText("(" + rowCount + (rowCount == 1 ? " row)\n" : " rows)\n"));
  }

  @Override
  public void abortResult() throws IOException {
    printText("(incomplete result: the statement failed)\n");
  }

  private void printSampledLines() throws IOException {
    if (sampledLines.isEmpty()) {
      return;
    }
    for (List<Cell> cells : sampledLines) {
      Arrays.setAll(
          widths, index -> Math.clamp(cells.get(index).width, widths[index], MAX_PADDED_WIDTH));
    }
    printLine(sampledLines.removeFirst());
    printText(
        IntStream.of(widths)
            .mapToObj(width -> "-".repeat(width + 2))
            .collect(Collectors.joining("+", "", "\n")));
    for (List<Cell> cells : sampledLines) {
      printLine(cells);
    }
    sampledLines.clear();
  }

  private void printText(String text) throws IOException {
    output.write(text.getBytes(UTF_8));
  }

  private void printLine(List<Cell> cells) throws IOException {
    line.clear();
    for (int index = 0; index < cells.size(); index++) {
      Cell cell = cells.get(index);
      int padding = Math.max(0, widths[index] - cell.width);
      int leftPadding = columns.get(index).kind() == ValueKind.NUMBER ? padding : 0;
      appendSpaces(1 + leftPadding);
      line.addElements(line.size(), cell.text);
      if (index < cells.size() - 1) {
        appendSpaces(padding - leftPadding + 1);
        line.add((byte) '|');
      }
    }
    line.add((byte) '\n');
    output.write(line.elements(), 0, line.size());
  }

  private void appendSpaces(int count) {
    for (int i = 0; i < count; i++) {
      line.add((byte) ' ');
    }
  }

  private static Cell formatCell(byte @Nullable [] value) {
    byte[] text = value == null ? ByteArrays.EMPTY_ARRAY : value;
    for (byte character : text) {
      if (character < ' ' || character > '~') {
        return escapeControlCharacters(text);
      }
    }
    return new Cell(text, text.length);
  }

  /** A terminal would execute them. */
  private static Cell escapeControlCharacters(byte[] text) {
    String escaped = TerminalText.escapeControlCharacters(new String(text, UTF_8));
    return new Cell(escaped.getBytes(UTF_8), escaped.codePointCount(0, escaped.length()));
  }
}
