package dev.skipline.catalog.maintenance;

import dev.skipline.catalog.state.PartReference;
import dev.skipline.catalog.state.ReplicaChange;
import dev.skipline.storage.part.StoredFile;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One step of repair or rebalancing: copy the file to {@code targetId}, and only then drop the
 * replica on {@code droppedId}. A target that is already a replica has its copy replaced.
 *
 * @param sourceIds the live nodes with an intact copy; never empty
 */
record ReplicaTask(
    LiveFile liveFile,
    List<Integer> sourceIds,
    @Nullable Integer targetId,
    @Nullable Integer droppedId) {
  StoredFile getFile() {
    return liveFile.file();
  }

  ReplicaChange toChange() {
    Set<Integer> replicas = new LinkedHashSet<>(getFile().replicas());
    replicas.remove(droppedId);
    if (targetId != null) {
      replicas.add(targetId);
    }
    return new ReplicaChange(
        liveFile.tableId(),
        PartReference.of(liveFile.part()),
        getFile().id(),
        getFile().replicas(),
        List.copyOf(replicas));
  }
}
