package dev.skipline.broker.session;

import com.google.common.base.Strings;
import dev.skipline.core.schema.User;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TextFormat;
import java.util.List;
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
   * Returns whether a client that sets {@code setting} has decided anew about these values. The
   * same load ID alone repeats the load without its replacement, which would keep both sets of
   * rows.
   */
  boolean isSupersededBy(Setting setting, String value) {
    return SETTINGS.contains(setting)
        && !(setting == Setting.LOAD_ID && value.equals(loadId) && !replacedLoadIds.isEmpty());
  }

  boolean isEmpty() {
    return loadId == null && replacedLoadIds.isEmpty();
  }

  /** Replacing a load also removes rows. */
  User.Privilege getRequiredPrivilege() {
    return replacedLoadIds.isEmpty() ? User.Privilege.LOAD : User.Privilege.ADMIN;
  }
}
