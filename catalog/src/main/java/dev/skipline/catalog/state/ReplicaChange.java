package dev.skipline.catalog.state;

import dev.skipline.storage.part.FileId;
import java.util.List;

/** Sets the replicas of one file, provided that they are still {@code expectedReplicas}. */
public record ReplicaChange(
    long tableId,
    PartReference part,
    FileId fileId,
    List<Integer> expectedReplicas,
    List<Integer> replicas) {}
