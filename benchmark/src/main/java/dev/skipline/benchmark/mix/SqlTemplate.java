package dev.skipline.benchmark.mix;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import dev.skipline.benchmark.data.CallFields;
import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.workload.QueryClass;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * SQL with the placeholders of {@link TemplateParameters}. In a file, each template follows a line
 * such as {@code -- name=usage weight=2 window=1h,7d scope=key placement=old periods=2}.
 *
 * @param weight the relative frequency within the mix; 1 by default
 * @param windowMillis the window lengths to draw from; {@code none} is 0, {@code all} is {@link
 *     #UNBOUNDED_MILLIS}
 * @param periodCount the number of windows of that length that the query reads; 1 by default
 * @param readsOutsideWindow set by {@code reads=all} if rows outside those windows affect the
 *     answer
 */
public record SqlTemplate(
    String name,
    double weight,
    List<Long> windowMillis,
    Placement placement,
    Scope scope,
    int periodCount,
    boolean readsOutsideWindow,
    String text) {
  static final long UNBOUNDED_MILLIS = 3650 * Dataset.DAY_MILLIS;
  static final Pattern PLACEHOLDER = Pattern.compile("\\$\\{([^}]+)}");

  /** Matches an AND term that compares a column with literals of that column. */
  private static final Pattern RESTRICTION =
      Pattern.compile(
          "(?:WHERE|AND) (?:\\w+\\.)?(?:(\\w+) (?:= |IN \\()|tower_id )?\\$\\{((?:value|values|absent) \\1\\b[^}]*|towers \\d+|filters)}");

  /** Where the window ends. */
  public enum Placement {
    /** Mostly at the wall clock, unaligned. The default. */
    SLIDING,
    /** At midnight, mostly within the last week. */
    DAYS,
    /** At midnight, in the older half of the data. */
    OLD
  }

  /** The rows of the window that the query asks about. */
  public enum Scope {
    /** The default. */
    ALL,
    /** A few towers. */
    TOWERS,
    /** One subscriber, or one value of another identifier. */
    KEY
  }

  /** Reads the resource {@code mixes/HALF/fileName.sql} of each half in {@code templateSet}. */
  public static List<SqlTemplate> readTemplates(String fileName, TemplateSet templateSet) {
    return templateSet.listHalves().stream()
        .flatMap(half -> readTemplates("mixes/" + half + "/" + fileName + ".sql").stream())
        .toList();
  }

  public static List<SqlTemplate> readTemplates(String resourcePath) {
    return Splitter.on("-- name=")
        .splitToStream(readResource(resourcePath))
        .skip(1)
        .map(entry -> parseTemplate("name=" + entry))
        .toList();
  }

  /** Returns the content of a class path resource. */
  public static String readResource(String path) {
    try {
      return Resources.toString(Resources.getResource(path), UTF_8);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Whether the call table of {@code dataset} has every column that the template names. */
  public boolean fitsDataset(Dataset dataset) {
    List<String> words = List.of(PLACEHOLDER.matcher(text).replaceAll(" ").split("\\W+"));
    return CallFields.ALL.stream()
        .skip(dataset.columnCount())
        .noneMatch(field -> words.contains(field.name()));
  }

  /** Returns the placeholders whose condition holds for every call record that the query reads. */
  List<String> listRestrictions() {
    boolean isConjunction =
        !text.contains(" OR ") && text.split("(FROM|JOIN) calls\\b", -1).length == 2;
    return isConjunction
        ? RESTRICTION.matcher(text).results().map(match -> match.group(2)).toList()
        : List.of();
  }

  /** A query over at most a day, a week of a few towers, or one key has the short limit. */
  QueryClass classifyQuery(long windowLengthMillis) {
    long spanMillis = windowLengthMillis * periodCount;
    return scope == Scope.KEY || spanMillis <= (scope == Scope.TOWERS ? 7 : 1) * Dataset.DAY_MILLIS
        ? QueryClass.SHORT
        : QueryClass.LONG;
  }

  private static SqlTemplate parseTemplate(String entry) {
    List<String> lines = entry.lines().map(String::strip).toList();
    Map<String, String> header =
        new HashMap<>(Splitter.on(' ').withKeyValueSeparator('=').split(lines.getFirst()));
    SqlTemplate template =
        new SqlTemplate(
            removeValue(header, "name", ""),
            Double.parseDouble(removeValue(header, "weight", "1")),
            Splitter.on(',')
                .splitToStream(removeValue(header, "window", "all"))
                .map(SqlTemplate::parseLength)
                .toList(),
            Placement.valueOf(removeValue(header, "placement", "sliding").toUpperCase(Locale.ROOT)),
            Scope.valueOf(removeValue(header, "scope", "all").toUpperCase(Locale.ROOT)),
            Integer.parseInt(removeValue(header, "periods", "1")),
            removeValue(header, "reads", "window").equals("all"),
            String.join(" ", lines.subList(1, lines.size())).strip());
    checkArgument(header.isEmpty(), "template %s has unknown keys: %s", template.name, header);
    return template;
  }

  private static String removeValue(Map<String, String> header, String key, String defaultValue) {
    return Objects.requireNonNullElse(header.remove(key), defaultValue);
  }

  private static long parseLength(String text) {
    return switch (text) {
      case "none" -> 0;
      case "all" -> UNBOUNDED_MILLIS;
      default ->
          Long.parseLong(text.substring(0, text.length() - 1))
              * (text.endsWith("h") ? Dataset.HOUR_MILLIS : Dataset.DAY_MILLIS);
    };
  }
}
