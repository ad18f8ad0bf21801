package dev.skipline.catalog.state;

import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.WorkloadSettings.Limit;
import dev.skipline.core.schema.WorkloadSettings.Profile;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/** Changes the limits and session defaults of a workload group, a user or all users. */
final class AlterProfileEditor {
  private AlterProfileEditor() {}

  static void applyChange(StateEditor editor, SchemaChange.AlterProfile change) {
    WorkloadEditor workloads = new WorkloadEditor(editor);
    String name = change.name();
    switch (change.owner()) {
      case GROUP -> workloads.putGroup(name, updateProfile(workloads.getGroup(name), change));
      case USER -> workloads.putUser(name, updateProfile(workloads.getUser(name), change));
      case ALL_USERS -> workloads.setAllUsers(updateProfile(editor.workloads.allUsers(), change));
    }
  }

  private static Profile updateProfile(Profile profile, SchemaChange.AlterProfile change) {
    Map<Limit, Long> limits = new TreeMap<>(profile.limits());
    limits.putAll(change.limits());
    Map<String, String> defaults = new TreeMap<>(profile.defaults());
    defaults.keySet().removeAll(change.resetNames());
    defaults.putAll(change.defaults());
    return new Profile(
        profile.groupName(),
        Collections.unmodifiableMap(limits),
        Collections.unmodifiableMap(defaults));
  }
}
