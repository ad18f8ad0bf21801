package dev.skipline.catalog.state;

import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.WorkloadSettings.Profile;

/** Moves a user to a workload group, or to a group of its own. */
final class SetWorkloadGroupEditor {
  private SetWorkloadGroupEditor() {}

  static void applyChange(StateEditor editor, SchemaChange.SetWorkloadGroup change) {
    WorkloadEditor workloads = new WorkloadEditor(editor);
    String groupName = change.groupName();
    if (groupName != null) {
      var _ = workloads.getGroup(groupName);
    }
    Profile user = workloads.getUser(change.userName());
    workloads.putUser(change.userName(), new Profile(groupName, user.limits(), user.defaults()));
  }
}
