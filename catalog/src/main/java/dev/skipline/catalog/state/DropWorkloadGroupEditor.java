package dev.skipline.catalog.state;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.SchemaChange;
import java.util.List;

/** Removes a workload group that has no members. */
final class DropWorkloadGroupEditor {
  private DropWorkloadGroupEditor() {}

  static void applyChange(StateEditor editor, SchemaChange.DropWorkloadGroup change) {
    String name = change.name();
    WorkloadEditor workloads = new WorkloadEditor(editor);
    var _ = workloads.getGroup(name);
    List<String> members =
        editor.workloads.users().keySet().stream()
            .filter(user -> name.equals(editor.workloads.getUserProfile(user).groupName()))
            .sorted()
            .limit(3)
            .toList();
    if (!members.isEmpty()) {
      throw SqlException.of(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "workload group \"%s\" has members, such as %s; run ALTER USER ... WORKLOAD GROUP DEFAULT first",
          name,
          String.join(", ", members));
    }
    workloads.removeGroup(name);
  }
}
