package dev.skipline.benchmark.mix;

import static dev.skipline.benchmark.data.Dataset.DAY_MILLIS;
import static dev.skipline.benchmark.data.Dataset.HOUR_MILLIS;
import static dev.skipline.benchmark.query.SqlRenderer.join;
import static java.util.stream.Collectors.joining;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.skipline.benchmark.data.CallFields;
import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.Field;
import dev.skipline.benchmark.data.Field.Usage;
import dev.skipline.benchmark.data.GeneratedBlock;
import dev.skipline.benchmark.data.ValueType;
import dev.skipline.benchmark.query.Condition;
import dev.skipline.benchmark.query.GeneratedRowFilter;
import dev.skipline.benchmark.query.PortableSql;
import dev.skipline.benchmark.query.SqlRenderer;
import dev.skipline.benchmark.query.TimeWindow;
import dev.skipline.benchmark.workload.ClauseSampler;
import dev.skipline.benchmark.workload.MixQuery;
import dev.skipline.benchmark.workload.WindowSampler;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.stream.Stream;

/**
 * The values of one query's placeholders, which {@link #renderPlaceholder} lists. Equal
 * placeholders have equal values. Literals come from one random row in the window, so they have the
 * data's skew and their conjunction matches. Not thread-safe.
 */
final class TemplateParameters {
  private final SqlTemplate template;
  private final ColumnPopularity popularity;
  private final SplittableRandom random;
  private final ClauseSampler clauses;
  private final SqlRenderer renderer = new SqlRenderer();
  private final int loadIndex;
  private final GeneratedBlock row;
  private final Map<Field, Condition> filters = new LinkedHashMap<>();
  private final List<Field> keys = new ArrayList<>();
  private final Map<String, String> values = new HashMap<>();
  private final Map<String, Condition> conditionsByPlaceholder = new HashMap<>();
  private TimeWindow window;

  TemplateParameters(
      SqlTemplate template, ColumnPopularity popularity, int loadCount, SplittableRandom random) {
    this.template = template;
    this.popularity = popularity;
    this.random = random;
    Dataset dataset = popularity.dataset();
    clauses = new ClauseSampler(dataset, random);
    WindowSampler windows = new WindowSampler(dataset, loadCount, random);
    long length = clauses.sampleElement(template.windowMillis());
    window =
        switch (template.placement()) {
          case SLIDING -> windows.sampleSlidingWindow(length);
          case DAYS -> windows.sampleFixedWindow(length, DAY_MILLIS);
          case OLD -> windows.sampleOldWindow(length);
        };
    long firstLoad = (window.fromMillis() - dataset.getStartMillis(0)) / HOUR_MILLIS;
    long lastLoad = (window.toMillis() - 1 - dataset.getStartMillis(0)) / HOUR_MILLIS;
    loadIndex =
        random.nextInt(
            Math.clamp(Math.min(firstLoad, lastLoad), 0, loadCount - 1),
            Math.clamp(lastLoad, 0, loadCount - 1) + 1);
    row = new GeneratedBlock(dataset, loadIndex, random.nextInt(dataset.getRowCount(loadIndex)), 1);
    keys.add(sampleField(Usage.DIMENSION));
    addFilter(sampleField(Usage.DIMENSION));
    // Fixes the other placeholders, so that refinements do not change them.
    createQuery();
  }

  /** Adds a filter, groups by another column or widens the window, as an analyst's next step. */
  void refineQuery() {
    int choice = random.nextInt(10);
    long length = window.toMillis() - window.fromMillis();
    if (choice < 3 && length <= 10 * DAY_MILLIS) {
      window = new TimeWindow(window.toMillis() - 3 * length, window.toMillis());
    } else if (choice < 5) {
      keys.add(sampleField(Usage.DIMENSION));
      if (keys.size() > 2) {
        keys.removeFirst();
      }
    } else if (choice < 8) {
      // Drills into one group.
      addFilter(keys.removeFirst());
      keys.add(sampleField(Usage.DIMENSION));
    } else {
      addFilter(sampleField(choice == 8 ? Usage.MEASURE : Usage.DIMENSION));
    }
  }

  @CanIgnoreReturnValue
  MixQuery createQuery() {
    String sql =
        SqlTemplate.PLACEHOLDER
            .matcher(template.text())
            .replaceAll(match -> Matcher.quoteReplacement(renderPlaceholder(match.group(1))));
    return new MixQuery(
        template.classifyQuery(window.toMillis() - window.fromMillis()),
        template.name(),
        new PortableSql(sql),
        findInputRows(),
        null);
  }

  private GeneratedRowFilter findInputRows() {
    List<Condition> conditions =
        template.listRestrictions().stream()
            .flatMap(placeholder ->
                placeholder.equals("filters")
                    ? filters.values().stream()
                    : Stream.ofNullable(conditionsByPlaceholder.get(placeholder)))
            .toList();
    long length = window.toMillis() - window.fromMillis();
    // BETWEEN includes the window's end.
    return new GeneratedRowFilter(
        template.readsOutsideWindow() || length == SqlTemplate.UNBOUNDED_MILLIS
            ? GeneratedRowFilter.ALL_ROWS.window()
            : new TimeWindow(
                window.toMillis() - template.periodCount() * length, window.toMillis() + 1),
        conditions);
  }

  private String renderPlaceholder(String placeholder) {
    long from = window.fromMillis();
    long to = window.toMillis();
    return switch (placeholder) {
      case "window" -> renderer.renderWindow(window);
      case "from" -> formatTimestamp(from);
      case "to" -> formatTimestamp(to);
      case "previous_from" -> formatTimestamp(2 * from - to);
      case "from_iso" -> Instant.ofEpochMilli(from).toString();
      case "to_iso" -> Instant.ofEpochMilli(to).toString();
      case "from_date" -> formatTimestamp(from).substring(0, 10);
      case "to_date" -> formatTimestamp(to).substring(0, 10);
      case "filters" ->
          filters.values().stream().map(renderer::renderCondition).collect(joining(" AND "));
      case "keys" -> join(keys, Field::name);
      default -> values.computeIfAbsent(placeholder, this::samplePlaceholder);
    };
  }

  private String samplePlaceholder(String placeholder) {
    String[] words = placeholder.split(" ", 3);
    return switch (words[0]) {
      // ${measure} and ${measure 2} are drawn independently.
      case "measure" -> sampleField(Usage.MEASURE).name();
      // ${columns 8}: up to 8 popular columns.
      case "columns" ->
          join(
              Stream.generate(() ->
                      popularity.sampleField(field -> field.usage() != Usage.IDENTIFIER, random))
                  .limit(Integer.parseInt(words[1]))
                  .distinct()
                  .toList(),
              Field::name);
      // ${choice a|b}: one of the alternatives.
      case "choice" ->
          clauses.sampleElement(List.of(placeholder.substring("choice ".length()).split("\\|")));
      // ${towers 20}: BETWEEN two tower IDs, 20 in all.
      case "towers" -> {
        Condition range = clauses.sampleTowerRange(Integer.parseInt(words[1]));
        conditionsByPlaceholder.put(placeholder, range);
        yield renderer.renderCondition(range).substring("tower_id ".length());
      }
      default ->
          renderFieldPlaceholder(
              words,
              CallFields.findField(words[words.length > 1 ? 1 : 0])
                  .orElseThrow(() -> createUnknownPlaceholderError(placeholder)));
    };
  }

  private String renderFieldPlaceholder(String[] words, Field field) {
    return switch (words[0]) {
      // ${value imei}: a literal.
      case "value" -> renderLiterals(words, field, Stream.of(getCode(field)));
      // ${absent imei}: a literal within the range of a sparse identifier, almost never present.
      case "absent" -> renderLiterals(words, field, Stream.of(getCode(field) ^ 1));
      // ${text city 4}: up to 4 leading characters of the value, unquoted.
      case "text" -> {
        String text = String.valueOf(field.type().decode(getCode(field)));
        yield text.substring(0, Math.min(text.length(), Integer.parseInt(words[2])));
      }
      // ${values imei 500}: 1 to 500 literals.
      case "values" ->
          renderLiterals(
              words,
              field,
              Stream.generate(() -> clauses.sampleCode(field, loadIndex))
                  .limit(1 + random.nextInt(Integer.parseInt(words[2]))));
      default -> throw createUnknownPlaceholderError(String.join(" ", words));
    };
  }

  private String renderLiterals(String[] words, Field field, Stream<Long> codes) {
    Condition.In condition = new Condition.In(field, codes.distinct().toList());
    conditionsByPlaceholder.put(String.join(" ", words), condition);
    return join(condition.codes(), code -> renderer.renderLiteral(field, code));
  }

  private IllegalArgumentException createUnknownPlaceholderError(String placeholder) {
    return new IllegalArgumentException(
        "template " + template.name() + " has an unknown placeholder: " + placeholder);
  }

  private long getCode(Field field) {
    long code = row.getCodes(field)[0];
    return code == ValueType.NULL ? clauses.sampleCode(field, loadIndex) : code;
  }

  /** Prefers a field that is not yet a key or filter, and not NULL in the sampled row. */
  private Field sampleField(Usage usage) {
    for (int attempt = 0; ; attempt++) {
      Field field =
          popularity.sampleField(
              candidate -> candidate.usage() == usage && !keys.contains(candidate), random);
      if (attempt == 20
          || (!filters.containsKey(field) && row.getCodes(field)[0] != ValueType.NULL)) {
        return field;
      }
    }
  }

  private void addFilter(Field field) {
    long code = getCode(field);
    filters.put(
        field,
        field.usage() == Usage.MEASURE
            ? new Condition.Range(field, code, null)
            : Condition.ofEqual(field, code));
  }

  private static String formatTimestamp(long millis) {
    return Instant.ofEpochMilli(millis).toString().substring(0, 19).replace('T', ' ');
  }
}
