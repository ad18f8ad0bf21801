package dev.skipline.core.type;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A list of column names as the value of a COPY option. Commas separate the names, and NUL, which
 * no name has, stands for a comma within one.
 */
public final class ColumnListText {
  /** The value that stands for all columns. */
  public static final String WILDCARD = "*";

  private ColumnListText() {}

  public static String formatNames(List<String> names) {
    String text =
        names.stream().map(name -> name.replace(',', '\0')).collect(Collectors.joining(","));
    // Repeating a column that is named * tells it from the wildcard.
    return text.equals(WILDCARD) ? text + "," + text : text;
  }

  public static List<String> parseNames(String text) {
    return Splitter.on(',').splitToStream(text).map(name -> name.replace('\0', ',')).toList();
  }
}
