package dev.skipline.broker.session;

import com.google.common.base.Strings;
import dev.skipline.core.schema.User;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TextFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The values of the settings that apply to one load only.
 *
 * @param assignedSettings those of {@link #SETTINGS} that are not empty
 */
record LoadSettings(
    @Nullable String loadId, List<String> replacedLoadIds, List<Setting> assignedSettings) {
  static final List<Setting> SETTINGS =
      List.of(Setting.LOAD_ID, Setting.REPLACE_LOAD_ID, Setting.REPLACE_LOAD_IDS);
  static final int MAX_LIST_LENGTH = 1 << 16;

  static LoadSettings of(Settings settings) {
    Set<String> replacedIds = new TreeSet<>();
    splitLoadIds(settings.getValue(Setting.REPLACE_LOAD_IDS))
        .forEach(id -> replacedIds.add((String) id));
    replacedIds.add(settings.getValue(Setting.REPLACE_LOAD_ID));
    replacedIds.remove("");
    return new LoadSettings(
        Strings.emptyToNull(settings.getValue(Setting.LOAD_ID)),
        List.copyOf(replacedIds),
        SETTINGS.stream().filter(setting -> !settings.getValue(setting).isEmpty()).toList());
  }

  /** Returns these settings, of which a retry need not assign {@code setting}. */
  LoadSettings withoutAssignment(Setting setting) {
    return new LoadSettings(
        loadId,
        replacedLoadIds,
        assignedSettings.stream().filter(other -> !other.equals(setting)).toList());
  }

  boolean hasSameIds(LoadSettings other) {
    return Objects.equals(loadId, other.loadId) && replacedLoadIds.equals(other.replacedLoadIds);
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

  static Settings clearValues(Settings settings) {
    for (Setting setting : SETTINGS) {
      settings = settings.withValue(setting, null);
    }
    return settings;
  }

  /**
   * Returns whether a load with these settings may be a retry of {@code failed} that lacks its ID
   * or a replacement setting. Either could leave the rows in the table twice.
   */
  boolean mayBeIncompleteRetryOf(LoadSettings failed) {
    return (loadId == null && failed.loadId != null)
        || (Objects.equals(loadId, failed.loadId)
            && !assignedSettings.containsAll(failed.assignedSettings)
            && !Set.copyOf(replacedLoadIds).containsAll(failed.replacedLoadIds));
  }

  /** Returns what a retry must assign after a load with these settings has failed too. */
  LoadSettings selectRequiredSettings(@Nullable LoadSettings failed) {
    return failed != null && mayBeIncompleteRetryOf(failed) ? failed : this;
  }

  /** Replacing a load also removes rows. */
  User.Privilege getRequiredPrivilege() {
    return replacedLoadIds.isEmpty() ? User.Privilege.LOAD : User.Privilege.ADMIN;
  }
}
