package dev.skipline.catalog.state;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.WorkloadSettings;
import dev.skipline.core.schema.WorkloadSettings.Profile;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/** Reads and writes the profiles of workload groups and users, for the editors that change them. */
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

  Profile getGroup(String name) {
    Profile group = groups.get(name);
    if (group == null) {
      throw SqlException.of(
          SqlState.UNDEFINED_OBJECT, "workload group \"%s\" does not exist", name);
    }
    return group;
  }

  Profile getUser(String name) {
    var _ = new RoleEditor(editor).getUser(name);
    return editor.workloads.getUserProfile(name);
  }

  void putGroup(String name, Profile profile) {
    groups.put(name, profile);
    storeSettings();
  }

  void removeGroup(String name) {
    groups.remove(name);
    storeSettings();
  }

  void putUser(String name, Profile profile) {
    users.put(name, profile);
    storeSettings();
  }

  void removeUser(String name) {
    users.remove(name);
    storeSettings();
  }

  void setAllUsers(Profile profile) {
    allUsers = profile;
    storeSettings();
  }

  private void storeSettings() {
    editor.workloads =
        new WorkloadSettings(
            Collections.unmodifiableMap(groups), Collections.unmodifiableMap(users), allUsers);
  }
}
