package dev.skipline.backup.transfer;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.backup.store.ObjectStore;
import dev.skipline.backup.store.StoreSource;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.files.FileClient;
import dev.skipline.catalog.files.FileProtocol;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.storage.part.StoredFile;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Has storage nodes move files to and from a store. The files of a node that cannot reach the store
 * are <i>relayed</i> by this process. Thread-safe; methods throw {@link SqlException}.
 */
public final class FileMover {
  private static final int MAX_RELAYED_FILES = 16;
  private static final Duration HEALTH_CHECK_INTERVAL = Duration.ofSeconds(1);

  /** A transfer yields to queries, and can be this slow. */
  private static final int MIN_BYTES_PER_SECOND = 256 << 10;

  /**
   * How nodes prove that they see the command's store, and not a local directory of its name.
   *
   * @param existingKey an object that is in no other store
   * @param scratchPrefix of keys that nodes may write, or null if they only have to read
   */
  public record Probe(String existingKey, @Nullable String scratchPrefix) {}

  private interface Relay<T> {
    T runTransfer() throws IOException;
  }

  private final RpcClient rpc;
  private final CatalogClient catalog;
  private final StoreSource source;
  private final ObjectStore store;
  private final @Nullable Probe probe;
  private final Consumer<String> printNotice;
  private final Map<Integer, Boolean> isDirectByNode = new ConcurrentHashMap<>();
  private final AtomicBoolean hasReportedRelay = new AtomicBoolean();
  private final Semaphore relayPermits = new Semaphore(MAX_RELAYED_FILES);

  /** With a null {@code probe}, all files are relayed and no node receives credentials. */
  public FileMover(
      RpcClient rpc,
      CatalogClient catalog,
      StoreSource source,
      ObjectStore store,
      @Nullable Probe probe,
      Consumer<String> printNotice) {
    this.rpc = rpc;
    this.catalog = catalog;
    this.source = source;
    this.store = store;
    this.probe = probe;
    this.printNotice = printNotice;
  }

  /** Stores the node's copy of {@code stored} if it is intact, and returns its identity. */
  public LocalFile uploadFile(
      StorageNodeInfo node, StoredFile stored, Function<LocalFile, String> getKey) {
    var check = new FileProtocol.CheckRequest(node.id(), List.of(stored.id()), Set.of());
    List<LocalFile> copies = callNode(node, FileProtocol.CHECK, check, 0).files();
    if (copies.isEmpty() || !copies.getFirst().matchesRecord(stored)) {
      throw SqlException.of(
          SqlState.UNDEFINED_FILE, "its copy of file %s is missing or damaged", stored.id());
    }
    LocalFile file = copies.getFirst();
    String key = getKey.apply(file);
    try {
      if (isDirect(node)) {
        var request = new BackupProtocol.UploadRequest(source.resolveLocation(), key, file);
        var _ = callNode(node, BackupProtocol.UPLOAD, request, file.byteCount());
        return file;
      }
      return relayTransfer(() -> {
        FileTransfers.uploadFile(store, key, file, offset -> readPiece(node, file, offset));
        return file;
      });
    } catch (SqlException failure) {
      if (failure.getState() == SqlState.DATA_CORRUPTED) {
        new FileClient(rpc).reportSuspectedFile(node.address(), file.id());
      }
      throw failure;
    }
  }

  /**
   * Has {@code node} read an object and send it to {@code targets}. Throws DATA_CORRUPTED if the
   * object is missing or damaged.
   *
   * @param isBackground whether the targets write in the disk's share of maintenance
   */
  public DownloadResult downloadFile(
      StorageNodeInfo node,
      String key,
      LocalFile file,
      List<StorageNodeInfo> targets,
      boolean isBackground) {
    if (isDirect(node)) {
      var request =
          new BackupProtocol.DownloadRequest(
              source.resolveLocation(), key, file, targets, isBackground);
      try {
        return callNode(node, BackupProtocol.DOWNLOAD, request, file.byteCount());
      } catch (SqlException failure) {
        if (failure.getState() != SqlState.DATA_CORRUPTED) {
          throw failure;
        }
        // The fault may be the node's, such as a lost mount, and callers discard what is damaged.
        return relayTransfer(() -> {
          FileTransfers.verifyObject(store, key, file);
          throw new IOException("the node misreads an intact object: " + failure.getMessage());
        });
      }
    }
    return relayTransfer(() ->
        FileTransfers.downloadFile(
            store,
            key,
            file,
            targets,
            isBackground,
            (target, write) -> FileTransfers.sendPiece(rpc, target, write)));
  }

  public boolean isLive(StorageNodeInfo node) {
    StorageNodeInfo current = catalog.getCachedState().nodes().get(node.id());
    return current != null && current.isLive();
  }

  private byte[] readPiece(StorageNodeInfo node, LocalFile file, long offset) {
    var request = new BackupProtocol.ReadRequest(file.id(), offset);
    return callNode(node, BackupProtocol.READ, request, 0).content();
  }

  private boolean isDirect(StorageNodeInfo node) {
    if (probe == null) {
      return false;
    }
    Boolean isDirect = isDirectByNode.get(node.id());
    if (isDirect != null) {
      return isDirect;
    }
    String scratchKey =
        probe.scratchPrefix == null ? null : probe.scratchPrefix + UUID.randomUUID();
    var request =
        new BackupProtocol.ProbeRequest(source.resolveLocation(), probe.existingKey, scratchKey);
    String failure = callNode(node, BackupProtocol.PROBE, request, 0).failure();
    if (failure != null && !hasReportedRelay.getAndSet(true)) {
      printNotice.accept(
          "storage node %d cannot use the location, so this command relays the files of such nodes: %s"
              .formatted(node.id(), failure));
    }
    isDirectByNode.put(node.id(), failure == null);
    return failure == null;
  }

  private <T> T relayTransfer(Relay<T> relay) {
    relayPermits.acquireUninterruptibly();
    try {
      return relay.runTransfer();
    } catch (IOException failure) {
      throw SqlException.from(failure);
    } finally {
      relayPermits.release();
    }
  }

  /** Gives up before the timeout if the catalog marks the node down. */
  private <Q, R> R callNode(
      StorageNodeInfo node, RpcMethod<Q, R> method, Q request, long byteCount) {
    Duration timeout = FileTransfers.PIECE_TIMEOUT.plusSeconds(byteCount / MIN_BYTES_PER_SECOND);
    CompletableFuture<R> call = rpc.call(node.address(), method, request, timeout);
    while (isLive(node)) {
      try {
        return requireNonNull(Uninterruptibles.getUninterruptibly(call, HEALTH_CHECK_INTERVAL));
      } catch (ExecutionException failure) {
        throw SqlException.from(failure);
      } catch (TimeoutException _) {
        // Check the node's health again.
      }
    }
    call.cancel(false);
    throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, "the node is down");
  }
}
