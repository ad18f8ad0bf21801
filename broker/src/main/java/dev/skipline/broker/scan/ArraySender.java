package dev.skipline.broker.scan;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.codec.RecordCodec;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorList;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.worker.read.ReadProtocol.ArrayReference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The key sets and join tables of one scan. A request names them, and carries one only for the
 * tasks that a node has refused for lack of it. Each is encoded once for all nodes.
 */
final class ArraySender implements AutoCloseable {
  private final Map<String, VectorList> arrays;
  private final MemoryReservation memory;
  private final Map<String, ByteBuffer> contents = new HashMap<>(0);
  private final IdentityHashMap<ScanTask, Set<String>> carriedDigests = new IdentityHashMap<>(0);

  ArraySender(Map<String, VectorList> arraysByDigest, MemoryBudget budget) {
    arrays = arraysByDigest;
    memory = new MemoryReservation(budget);
  }

  /** Makes every later request for one of {@code tasks} carry the arrays of {@code digests}. */
  void addMissingArrays(List<ScanTask> tasks, List<String> digests) {
    for (String digest : digests) {
      if (!contents.containsKey(digest)) {
        Vector elements = requireNonNull(arrays.get(digest)).getVector();
        ByteBuffer content =
            TaskMemory.callScoped(
                () -> RecordCodec.encode(Vector.class, elements).asReadOnlyBuffer());
        memory.setBytes(memory.getUsedBytes() + content.capacity());
        contents.put(digest, content);
      }
    }
    tasks.forEach(
        task -> carriedDigests.computeIfAbsent(task, _ -> new HashSet<>()).addAll(digests));
  }

  List<ArrayReference> listReferences(List<ScanTask> tasks) {
    List<ArrayReference> references = new ArrayList<>(arrays.size());
    arrays.forEach((digest, array) -> {
      boolean isCarried =
          contents.containsKey(digest)
              && tasks.stream()
                  .anyMatch(task -> carriedDigests.getOrDefault(task, Set.of()).contains(digest));
      references.add(
          new ArrayReference(
              digest, array.getVector().estimateBytes(), isCarried ? contents.get(digest) : null));
    });
    return references;
  }

  /** Returns the bytes of {@code references} that all requests share. */
  static long countSharedBytes(List<ArrayReference> references) {
    long byteCount = 0;
    for (ArrayReference reference : references) {
      byteCount += reference.content() == null ? 0 : reference.content().remaining();
    }
    return byteCount;
  }

  @Override
  public void close() {
    memory.close();
  }
}
