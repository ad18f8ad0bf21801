package dev.skipline.core.schema;

import dev.skipline.core.codec.Tag;
import dev.skipline.core.task.WorkloadGroup;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The workload groups, and the limits and session defaults of groups and users.
 *
 * @param groups by name
 * @param users by name; a user without an entry has an empty profile
 * @param allUsers holds the session defaults of ALTER USER ALL
 */
public record WorkloadSettings(
    Map<String, Profile> groups, Map<String, Profile> users, Profile allUsers) {
  public static final WorkloadSettings EMPTY =
      new WorkloadSettings(Map.of(), Map.of(), Profile.EMPTY);

  /** The value of a connection or row limit that sets none, as in PostgreSQL. */
  public static final int UNLIMITED = -1;

  /** The feature level from which every node knows the row limits. */
  public static final int ROW_LIMIT_FEATURE_LEVEL = 5;

  /** A numeric option. Users have only a connection limit. */
  public enum Limit {
    @Tag(1)
    WEIGHT,
    @Tag(2)
    MEMORY_PERCENT,
    @Tag(3)
    CONNECTION_LIMIT,
    /** In milliseconds; 0 for none. */
    @Tag(4)
    MAX_STATEMENT_TIMEOUT,
    @Tag(400)
    MAX_ROWS_READ,
    @Tag(401)
    MAX_ROWS_RETURNED
  }

  /** What a profile belongs to. */
  public enum Owner {
    @Tag(1)
    GROUP,
    @Tag(2)
    USER,
    @Tag(3)
    ALL_USERS
  }

  /**
   * The options of a group or a user.
   *
   * @param groupName a user's workload group; null if the user is a group of its own
   * @param defaults the values with which sessions begin, by the setting's name
   */
  public record Profile(
      @Nullable String groupName, Map<Limit, Long> limits, Map<String, String> defaults) {
    public static final Profile EMPTY = new Profile(null, Map.of(), Map.of());

    /** Returns any limit but a row limit. */
    public int getLimit(Limit limit) {
      return Math.toIntExact(getLongLimit(limit));
    }

    public long getLongLimit(Limit limit) {
      long defaultValue =
          switch (limit) {
            case WEIGHT -> WorkloadGroup.DEFAULT_WEIGHT;
            case MEMORY_PERCENT -> 100;
            case CONNECTION_LIMIT, MAX_ROWS_READ, MAX_ROWS_RETURNED -> UNLIMITED;
            case MAX_STATEMENT_TIMEOUT -> 0;
          };
      return limits.getOrDefault(limit, defaultValue);
    }
  }

  public Profile getUserProfile(String userName) {
    return users.getOrDefault(userName, Profile.EMPTY);
  }

  /** Returns the profile of a user's named group, or an empty one. */
  public Profile getGroupProfile(String userName) {
    String groupName = getUserProfile(userName).groupName;
    return groupName == null ? Profile.EMPTY : Objects.requireNonNull(groups.get(groupName));
  }

  public WorkloadGroup resolveGroup(String userName) {
    String groupName = getUserProfile(userName).groupName;
    if (groupName == null) {
      return WorkloadGroup.ofUser(userName);
    }
    Profile group = getGroupProfile(userName);
    return new WorkloadGroup(
        groupName, group.getLimit(Limit.WEIGHT), group.getLimit(Limit.MEMORY_PERCENT));
  }

  /** Returns a user's session defaults: its own, then its group's, then those of all users. */
  public Map<String, String> resolveDefaults(String userName) {
    Map<String, String> defaults = new HashMap<>(allUsers.defaults);
    defaults.putAll(getGroupProfile(userName).defaults);
    defaults.putAll(getUserProfile(userName).defaults);
    return defaults;
  }
}
