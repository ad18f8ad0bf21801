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

/** The values of the settings that apply to one load only. */
record LoadSettings(@Nullable String loadId, List<String> replacedLoadIds) {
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
        Strings.emptyToNull(settings.getValue(Setting.LOAD_ID)), List.copyOf(replacedIds));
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
   * or its replacement. Either could leave the rows in the table twice.
   */
  boolean mayBeIncompleteRetryOf(LoadSettings failed) {
    return (loadId == null && failed.loadId != null)
        || (Objects.equals(loadId, failed.loadId)
            && replacedLoadIds.isEmpty()
            && !failed.replacedLoadIds.isEmpty());
  }

  /** Replacing a load also removes rows. */
  User.Privilege getRequiredPrivilege() {
    return replacedLoadIds.isEmpty() ? User.Privilege.LOAD : User.Privilege.ADMIN;
  }
}
