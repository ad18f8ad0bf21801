package dev.skipline.catalog.state;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.WorkloadSettings.Profile;

/** Adds a workload group without limits or session defaults. */
final class CreateWorkloadGroupEditor {
  private CreateWorkloadGroupEditor() {}

  static void applyChange(StateEditor editor, SchemaChange.CreateWorkloadGroup change) {
    if (editor.workloads.groups().containsKey(change.name())) {
      throw SqlException.of(
          SqlState.DUPLICATE_OBJECT, "workload group \"%s\" already exists", change.name());
    }
    new WorkloadEditor(editor).putGroup(change.name(), Profile.EMPTY);
  }
}
