package dev.skipline.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the {@code load} command that say how to read a file. */
final class ReadingOptions {
  @Option(
      names = "--ignore-extra-columns",
      description = "Skips file columns that the table lacks.")
  private boolean ignoresExtraColumns;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      defaultValue = "UTC",
      description = "The zone of timestamps without an offset. Default: ${DEFAULT-VALUE}.")
  private String timeZone;

  @Option(
      names = "--null",
      paramLabel = "TEXT",
      description = "The text of NULL. Default: an unquoted empty field of CSV.")
  private @Nullable String nullText;

  @Option(
      names = "--partition-null",
      paramLabel = "TEXT",
      description = "The text of NULL in the name of a partition directory.")
  private @Nullable String partitionNullText;

  @Option(
      names = "--date-order",
      paramLabel = "dmy|mdy",
      description =
          "How to read dates such as 01/02/2027. For some columns only: COLUMN=dmy,COLUMN=mdy.")
  private @Nullable String dateOrder;

  @Option(
      names = "--decimal-separator",
      paramLabel = ".|,",
      description = "How to read numbers such as 1,234. For some columns only: COLUMN=.,COLUMN=,")
  private @Nullable String decimalSeparator;

  @Option(
      names = "--epoch-unit",
      paramLabel = "s|ms|us|ns|none",
      description =
          "Reads numbers in date and timestamp columns as time since 1970 in this unit. For some columns only: COLUMN=s,COLUMN=ms.")
  private @Nullable String epochUnit;

  @Option(
      names = "--duration-unit",
      paramLabel = "s|ms|us|ns",
      description =
          "The unit in which to store Parquet durations, and hh:mm:ss in numeric columns.")
  private @Nullable String durationUnit;

  @Option(
      names = "--header",
      paramLabel = "true|false|match",
      description =
          "CSV: true and false match columns by position, with or without a header row; match requires a header that names columns. Default: by the names in the header, if there is one.")
  private @Nullable String header;

  @Option(
      names = "--skip-rows",
      paramLabel = "N",
      description =
          "CSV: the lines to skip at the start of each file. Default: titles that cannot be data.")
  private @Nullable Integer skippedRowCount;

  @Option(
      names = "--skip-after-header",
      paramLabel = "N",
      description = "CSV: the lines to skip below the header, such as a row of types or units.")
  private @Nullable Integer skippedRowCountAfterHeader;

  @Option(
      names = "--delimiter",
      paramLabel = "CHARACTER",
      description = "CSV: the field separator. Default: comma, semicolon, tab or |.")
  private @Nullable String delimiter;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description =
          "CSV: the character encoding. Default: UTF-8, or UTF-16 with a byte order mark.")
  private @Nullable String encoding;

  @Option(
      names = "--quote",
      paramLabel = "CHARACTER|none",
      description = "CSV: the character that encloses values. Default: a double quote.")
  private @Nullable String quote;

  @Option(
      names = "--escape",
      paramLabel = "CHARACTER",
      description =
          "CSV: the character before a quote inside a quoted value. Default: the quote itself.")
  private @Nullable String escape;

  @Option(
      names = "--force-null",
      description =
          "CSV: reads the text of NULL as NULL even if it is quoted and its column is text.")
  private boolean forcesNull;

  /** Returns the COPY options for files of any format. */
  Map<String, String> collectCommonOptions() {
    Map<String, String> options = new HashMap<>();
    putOption(options, "timezone", timeZone);
    putOption(options, "ignore_extra_columns", ignoresExtraColumns);
    putOption(options, "null", nullText);
    putOption(options, "partition_null", partitionNullText);
    putOption(options, "date_order", dateOrder);
    putOption(options, "decimal_separator", decimalSeparator);
    putOption(options, "epoch_unit", epochUnit);
    putOption(options, "duration_unit", durationUnit);
    return options;
  }

  Map<String, String> collectCsvOptions() {
    checkArgument(
        header == null || header.matches("(?i)true|false|match"),
        "--header must be true, false or match, not %s",
        header);
    Map<String, String> options = new HashMap<>();
    putOption(options, "header", header == null ? null : header.toLowerCase(Locale.ROOT));
    putOption(options, "skip_rows", skippedRowCount);
    putOption(options, "skip_after_header", skippedRowCountAfterHeader);
    putOption(options, "delimiter", "\\t".equals(delimiter) ? "\t" : delimiter);
    putOption(options, "quote", quote);
    putOption(options, "escape", escape);
    putOption(options, "encoding", encoding);
    putOption(options, "force_null", forcesNull ? "*" : null);
    return options;
  }

  private static void putOption(Map<String, String> options, String name, @Nullable Object value) {
    if (value != null) {
      options.put(name, value.toString());
    }
  }
}
