package dev.skipline.catalog.state;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.WorkloadSettings;
import dev.skipline.core.schema.WorkloadSettings.Limit;
import dev.skipline.core.schema.WorkloadSettings.Profile;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Applies changes of workload groups, limits and session defaults. */
final class WorkloadEditor {
  private final StateEditor editor;
  private final Map<String, Profile> groups;
  private final Map<String, Profile> users;
  private Profile allUsers;

  WorkloadEditor(StateEditor editor) {
    this.editor = editor;
    groups = new TreeMap<>(editor.workloads.groups());
    users = new TreeMap<>(editor.workloads.users());
    allUsers = editor.workloads.allUsers();
  }

  void createGroup(String name) {
    if (groups.putIfAbsent(name, Profile.EMPTY) != null) {
      throw SqlException.of(
          SqlState.DUPLICATE_OBJECT, "workload group \"%s\" already exists", name);
    }
    storeSettings();
  }

  void dropGroup(String name) {
    var _ = getGroup(name);
    List<String> members =
        users.keySet().stream()
            .filter(user -> name.equals(editor.workloads.getUserProfile(user).groupName()))
            .limit(3)
            .toList();
    if (!members.isEmpty()) {
      throw SqlException.of(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "workload group \"%s\" has members, such as %s; run ALTER USER ... WORKLOAD GROUP DEFAULT first",
          name,
          String.join(", ", members));
    }
    groups.remove(name);
    storeSettings();
  }

  void dropUser(String name) {
    users.remove(name);
    storeSettings();
  }

  void setGroup(String userName, @Nullable String groupName) {
    if (groupName != null) {
      var _ = getGroup(groupName);
    }
    Profile user = getUser(userName);
    users.put(userName, new Profile(groupName, user.limits(), user.defaults()));
    storeSettings();
  }

  void alterProfile(SchemaChange.AlterProfile change) {
    switch (change.owner()) {
      case GROUP -> groups.put(change.name(), applyChange(getGroup(change.name()), change));
      case USER -> users.put(change.name(), applyChange(getUser(change.name()), change));
      case ALL_USERS -> allUsers = applyChange(allUsers, change);
    }
    storeSettings();
  }

  private static Profile applyChange(Profile profile, SchemaChange.AlterProfile change) {
    Map<Limit, Integer> limits = new TreeMap<>(profile.limits());
    limits.putAll(change.limits());
    Map<String, String> defaults = new TreeMap<>(profile.defaults());
    defaults.keySet().removeAll(change.resetNames());
    defaults.putAll(change.defaults());
    return new Profile(
        profile.groupName(),
        Collections.unmodifiableMap(limits),
        Collections.unmodifiableMap(defaults));
  }

  private Profile getGroup(String name) {
    Profile group = groups.get(name);
    if (group == null) {
      throw SqlException.of(
          SqlState.UNDEFINED_OBJECT, "workload group \"%s\" does not exist", name);
    }
    return group;
  }

  private Profile getUser(String name) {
    if (!editor.users.containsKey(name)) {
      throw SqlException.of(SqlState.UNDEFINED_OBJECT, "role \"%s\" does not exist", name);
    }
    return editor.workloads.getUserProfile(name);
  }

  private void storeSettings() {
    editor.workloads =
        new WorkloadSettings(
            Collections.unmodifiableMap(groups), Collections.unmodifiableMap(users), allUsers);
  }
}
