package dev.skipline.broker.settings;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TextFormat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The values of the settings that apply to one load only.
 *
 * @param values those of {@link #SETTINGS} that are not empty
 */
public record LoadSettings(Map<Setting, String> values) {
  public static final List<Setting> SETTINGS =
      List.of(Setting.LOAD_ID, Setting.REPLACE_LOAD_ID, Setting.REPLACE_LOAD_IDS);
  public static final LoadSettings EMPTY = new LoadSettings(Map.of());
  static final int MAX_LIST_LENGTH = 1 << 16;

  public LoadSettings {
    values = Map.copyOf(Maps.filterValues(values, value -> !value.isEmpty()));
  }

  public static LoadSettings of(Settings settings) {
    return new LoadSettings(Maps.toMap(SETTINGS, settings::getValue));
  }

  public @Nullable String loadId() {
    return values.get(Setting.LOAD_ID);
  }

  /** Returns the IDs in sorted order. */
  public Set<String> getReplacedLoadIds() {
    Set<String> replacedIds = new TreeSet<>();
    splitLoadIds(values.getOrDefault(Setting.REPLACE_LOAD_IDS, ""))
        .forEach(id -> replacedIds.add((String) id));
    replacedIds.add(values.getOrDefault(Setting.REPLACE_LOAD_ID, ""));
    replacedIds.remove("");
    return replacedIds;
  }

  public Set<Setting> getReplacementSettings() {
    return Sets.difference(values.keySet(), Set.of(Setting.LOAD_ID));
  }

  public boolean hasSameIds(LoadSettings other) {
    return Objects.equals(loadId(), other.loadId())
        && getReplacedLoadIds().equals(other.getReplacedLoadIds());
  }

  public boolean containsValues(LoadSettings other) {
    return values.entrySet().containsAll(other.values.entrySet());
  }

  public LoadSettings withValues(LoadSettings other) {
    Map<Setting, String> merged = new HashMap<>(values);
    merged.putAll(other.values);
    return new LoadSettings(merged);
  }

  /** Accepts the empty string, or a text array without NULL or empty elements. */
  static @Nullable String parseLoadIds(String value) {
    return splitLoadIds(value).stream().allMatch(id -> id instanceof String text && !text.isEmpty())
        ? value
        : null;
  }

  private static List<?> splitLoadIds(String value) {
    return value.isEmpty()
        ? List.of()
        : (List<?>) TextFormat.UTC.parseValue(DataType.ofArray(DataType.TEXT), value);
  }

  /** Clears each load setting whose value is not that of {@code retained}. */
  public static Settings clearValues(Settings settings, LoadSettings retained) {
    for (Setting setting : SETTINGS) {
      if (!settings.getValue(setting).equals(retained.values.get(setting))) {
        settings = settings.withValue(setting, null);
      }
    }
    return settings;
  }

  public boolean replacesLoads() {
    return !getReplacedLoadIds().isEmpty();
  }
}
