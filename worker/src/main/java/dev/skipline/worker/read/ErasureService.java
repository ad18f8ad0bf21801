package dev.skipline.worker.read;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.ErasableCaches;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.rpc.RpcServer;
import dev.skipline.storage.part.FileId;
import dev.skipline.worker.store.FileStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Shows an erasure what a storage node holds, and clears the node's caches and samples for it. */
public final class ErasureService {
  /**
   * Things on a node that may have rows.
   *
   * @param files those in the directory, whether or not the store lists them
   * @param temporaryNames the files of running writes and copies, and the held results of queries
   */
  public record Inventory(int nodeId, List<FileId> files, List<String> temporaryNames) {
    public Inventory retainFiles(Predicate<FileId> isKept) {
      return new Inventory(nodeId, files.stream().filter(isKept).toList(), temporaryNames);
    }

    public boolean isEmpty() {
      return files.isEmpty() && temporaryNames.isEmpty();
    }

    public String formatSample() {
      return "it still has " + Iterables.limit(Iterables.concat(files, temporaryNames), 10);
    }
  }

  /** Takes the expected node ID. */
  public static final RpcMethod<Integer, Inventory> LIST =
      new RpcMethod<>("erasure.list", Integer.class, Inventory.class).asBulk();

  /** Returns what is left of the request. If nothing is, the node has cleared its caches. */
  public static final RpcMethod<Inventory, Inventory> CLEAR =
      new RpcMethod<>("erasure.clear", Inventory.class, Inventory.class).asBulk();

  private final FileStore store;
  private final RetainedResults heldResults;
  private final ScanWarmUp warmUp;

  private ErasureService(FileStore store, RetainedResults heldResults, ScanWarmUp warmUp) {
    this.store = store;
    this.heldResults = heldResults;
    this.warmUp = warmUp;
  }

  static void registerHandlers(
      RpcServer server, FileStore store, RetainedResults heldResults, ScanWarmUp warmUp) {
    ErasureService service = new ErasureService(store, heldResults, warmUp);
    server.registerBlocking(LIST, service::listInventory);
    server.registerBlocking(CLEAR, service::clearNode);
  }

  private Inventory listInventory(int nodeId) throws IOException {
    store.checkNodeId(nodeId);
    if (!store.getDrive().acceptsWrites()) {
      throw new SqlException(SqlState.IO_ERROR, "the drive has failed or is read-only");
    }
    // A file moves from the temporary directory to the store, so this order cannot miss it.
    List<String> names = new ArrayList<>();
    MoreFiles.listFiles(store.getTemporaryDirectory()).forEach(path -> names.add(path.toString()));
    heldResults.listResultIds().forEach(id -> names.add("result " + id));
    return new Inventory(nodeId, store.listDirectory(), names);
  }

  private Inventory clearNode(Inventory suspects) throws IOException {
    Inventory current = listInventory(suspects.nodeId);
    Inventory remaining =
        new Inventory(
            suspects.nodeId,
            current.files.stream().filter(Set.copyOf(suspects.files)::contains).toList(),
            current.temporaryNames.stream().filter(suspects.temporaryNames::contains).toList());
    if (remaining.isEmpty()) {
      warmUp.deleteSamples();
      ErasableCaches.clearCaches();
    }
    return remaining;
  }
}
