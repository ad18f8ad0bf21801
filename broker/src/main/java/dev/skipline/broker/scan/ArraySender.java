package dev.skipline.broker.scan;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.codec.RecordCodec;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorList;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.worker.read.ReadProtocol.ArrayReference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The key sets and join tables of one scan. A request names them, and supplies one only for the
 * tasks that a node has refused for lack of it. Each is encoded once for all nodes. The nodes that
 * lack a large array form a tree, and all but its roots copy the array from their parents.
 */
final class ArraySender implements AutoCloseable {
  private static final long MIN_RELAYED_BYTES = 1 << 20;

  /** The number of roots, and of children of each node. */
  private static final int FAN_OUT = 3;

  private final Map<String, VectorList> arrays;
  private final boolean allowsRelays;
  private final MemoryReservation memory;
  private final Map<String, ByteBuffer> contents = new HashMap<>(0);

  /** By digest, the tree of nodes in breadth-first order. */
  private final Map<String, List<NodeAddress>> receivers = new HashMap<>(0);

  private final IdentityHashMap<ScanTask, Map<String, ArrayReference>> suppliedArrays =
      new IdentityHashMap<>(0);

  ArraySender(Map<String, VectorList> arraysByDigest, int featureLevel, MemoryBudget budget) {
    arrays = arraysByDigest;
    allowsRelays = featureLevel >= ArrayReference.SOURCE_FEATURE_LEVEL;
    memory = new MemoryReservation(budget);
  }

  /** Makes every later request for one of {@code tasks} supply the arrays of {@code digests}. */
  void addMissingArrays(NodeAddress node, List<ScanTask> tasks, List<String> digests) {
    for (String digest : digests) {
      Vector elements = requireNonNull(arrays.get(digest)).getVector();
      NodeAddress parent = chooseParent(node, digest, elements);
      var reference =
          new ArrayReference(
              digest,
              elements.estimateBytes(),
              parent == null ? getContent(digest, elements) : null,
              parent);
      tasks.forEach(task ->
          suppliedArrays.computeIfAbsent(task, _ -> new HashMap<>()).put(digest, reference));
    }
  }

  /**
   * Returns null if the broker must send the array, as when {@code node} lacks it a second time.
   */
  private @Nullable NodeAddress chooseParent(NodeAddress node, String digest, Vector elements) {
    List<NodeAddress> tree = receivers.computeIfAbsent(digest, _ -> new ArrayList<>());
    if (!allowsRelays
        || !(elements instanceof LongVector)
        || elements.nulls() != null
        || elements.estimateBytes() < MIN_RELAYED_BYTES
        || tree.contains(node)) {
      return null;
    }
    int parentIndex = tree.size() / FAN_OUT - 1;
    tree.add(node);
    return parentIndex < 0 ? null : tree.get(parentIndex);
  }

  private ByteBuffer getContent(String digest, Vector elements) {
    return contents.computeIfAbsent(
        digest,
        _ -> {
          ByteBuffer content =
              TaskMemory.callScoped(
                  () -> RecordCodec.encode(Vector.class, elements).asReadOnlyBuffer());
          memory.addBytes(content.capacity());
          return content;
        });
  }

  List<ArrayReference> listReferences(List<ScanTask> tasks) {
    List<ArrayReference> references = new ArrayList<>(arrays.size());
    arrays.forEach((digest, array) -> {
      ArrayReference supplied = receivers.containsKey(digest) ? findSupplied(tasks, digest) : null;
      references.add(
          supplied == null
              ? new ArrayReference(digest, array.getVector().estimateBytes(), null, null)
              : supplied);
    });
    return references;
  }

  private @Nullable ArrayReference findSupplied(List<ScanTask> tasks, String digest) {
    return tasks.stream()
        .map(task -> suppliedArrays.getOrDefault(task, Map.of()).get(digest))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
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
