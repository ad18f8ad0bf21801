package dev.skipline.server.client;

import java.io.IOException;
import java.io.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Prints aligned columns, whose widths come from the first rows. */
final class TablePrinter implements ResultPrinter {
  private static final int SAMPLED_ROW_COUNT = 1000;
  private static final int MAX_PADDED_WIDTH = 120;
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}&&[^\\n]]");

  private final Writer output;
  private final List<ResultColumn> columns;
  private final int[] widths;
  private final List<List<String>> sampledLines = new ArrayList<>();
  private long rowCount;

  TablePrinter(Writer output, List<ResultColumn> columns) {
    this.output = output;
    this.columns = columns;
    widths = new int[columns.size()];
    sampledLines.add(columns.stream().map(column -> formatCell(column.name())).toList());
  }

  @Override
  public void printRow(byte[] @Nullable [] encodedValues) throws IOException {
    List<@Nullable String> values = ResultPrinter.decodeValues(encodedValues);
    List<String> cells = values.stream().map(TablePrinter::formatCell).toList();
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
    output.write("(" + rowCount + (rowCount == 1 ? " row)\n" : " rows)\n"));
  }

  @Override
  public void abortResult() throws IOException {
    output.write("(incomplete result: the statement failed)\n");
  }

  private void printSampledLines() throws IOException {
    if (sampledLines.isEmpty()) {
      return;
    }
    for (List<String> cells : sampledLines) {
      Arrays.setAll(
          widths, index -> Math.clamp(getWidth(cells.get(index)), widths[index], MAX_PADDED_WIDTH));
    }
    printLine(sampledLines.removeFirst());
    output.write(
        IntStream.of(widths)
            .mapToObj(width -> "-".repeat(width + 2))
            .collect(Collectors.joining("+", "", "\n")));
    for (List<String> cells : sampledLines) {
      printLine(cells);
    }
    sampledLines.clear();
  }

  private void printLine(List<String> cells) throws IOException {
    StringJoiner line = new StringJoiner(" | ", " ", "\n");
    for (int index = 0; index < cells.size(); index++) {
      String cell = cells.get(index);
      String padding = " ".repeat(Math.max(0, widths[index] - getWidth(cell)));
      if (columns.get(index).kind() == ValueKind.NUMBER) {
        line.add(padding + cell);
      } else {
        line.add(index == cells.size() - 1 ? cell : cell + padding);
      }
    }
    output.write(line.toString());
  }

  private static int getWidth(String cell) {
    return cell.codePointCount(0, cell.length());
  }

  /** Escapes control characters, which a terminal would execute. */
  private static String formatCell(@Nullable String value) {
    return value == null
        ? ""
        : CONTROL_CHARACTER
            .matcher(value)
            .replaceAll(match -> "\\\\x%02X".formatted(match.group().codePointAt(0)));
  }
}
