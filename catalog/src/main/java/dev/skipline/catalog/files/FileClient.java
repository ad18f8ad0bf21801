package dev.skipline.catalog.files;

import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.util.concurrent.RateLimiter;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.storage.disk.DiskAccount;
import dev.skipline.storage.disk.DiskScheduler;
import dev.skipline.storage.io.Corruption;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.StoredFile;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Transfers files to and from storage nodes. Uploads are idempotent and replace a damaged copy. */
public final class FileClient {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileClient.class);

  /** A copy or verification yields to queries, and can be this slow. */
  private static final int MIN_COPY_BYTES_PER_SECOND = 512 << 10;

  private static final int PIECE_BYTES = 1 << 20;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);

  private interface PieceSource {
    byte[] readPiece(long offset, int length) throws IOException;
  }

  private final RpcClient client;

  public FileClient(RpcClient client) {
    this.client = client;
  }

  /** Blocks until {@code target} has verified and fsynced the content of {@code source}. */
  public void uploadFile(StorageNodeInfo target, LocalFile file, Path source) {
    uploadPieces(target, file, false, (offset, length) -> readPiece(source, offset, length));
  }

  /** Blocks until {@code target} has verified and fsynced {@code content}. */
  public void uploadFile(StorageNodeInfo target, LocalFile file, byte[] content) {
    uploadPieces(
        target,
        file,
        false,
        (offset, length) -> Arrays.copyOfRange(content, (int) offset, (int) offset + length));
  }

  /** Uploads at a limited rate, in the share of both disks that maintenance has. */
  public void uploadInBackground(
      StorageNodeInfo target, LocalFile file, Path source, long bytesPerSecond) {
    RateLimiter rateLimiter = RateLimiter.create((double) bytesPerSecond);
    DiskAccount disk = DiskScheduler.SHARED.getMaintenanceAccount();
    uploadPieces(
        target,
        file,
        true,
        (offset, length) -> {
          rateLimiter.acquire(Math.max(1, length));
          try (var _ = disk.acquirePermit(length, 1)) {
            return readPiece(source, offset, length);
          }
        });
  }

  private static byte[] readPiece(Path source, long offset, int length) throws IOException {
    try (RandomAccessFile input = new RandomAccessFile(source.toFile(), "r")) {
      return FileProtocol.readRange(input, offset, length);
    }
  }

  private void uploadPieces(
      StorageNodeInfo target, LocalFile file, boolean isBackground, PieceSource source) {
    UUID uploadId = UUID.randomUUID();
    long offset = 0;
    do {
      int length = (int) Math.min(PIECE_BYTES, file.byteCount() - offset);
      byte[] piece;
      try {
        piece = source.readPiece(offset, length);
      } catch (IOException failure) {
        throw SqlException.from(failure);
      }
      if (piece.length < length) {
        throw SqlException.of(SqlState.DATA_CORRUPTED, "file %s is truncated", file.id());
      }
      client
          .getRelayRouter()
          .callBlocking(
              target.address(),
              FileProtocol.WRITE,
              new FileProtocol.WriteRequest(
                  target.id(), uploadId, file, offset, piece, isBackground),
              REQUEST_TIMEOUT);
      offset += length;
    } while (offset < file.byteCount());
  }

  /**
   * Asks {@code node} to verify its copy, without waiting; the periodic scrub covers a lost
   * request.
   */
  public void reportSuspectedFile(NodeAddress node, FileId id) {
    var _ = client.call(node, FileProtocol.SUSPECT, id, REQUEST_TIMEOUT);
  }

  /**
   * Asks each node of {@code filesByNode} for its files, concurrently. Returns, by node ID, the
   * undamaged copies on each node that answered.
   *
   * @param isVerified whether a node, given by ID, must read its copy of a file whole
   */
  public Map<Integer, Map<FileId, LocalFile>> checkFiles(
      Multimap<StorageNodeInfo, StoredFile> filesByNode,
      BiPredicate<Integer, StoredFile> isVerified) {
    return indexCopies(fetchCheckResults(filesByNode, isVerified, null));
  }

  static Map<Integer, Map<FileId, LocalFile>> indexCopies(
      Map<Integer, FileProtocol.CheckResult> resultsByNode) {
    return new HashMap<>(
        Maps.transformValues(
            resultsByNode, result -> Maps.uniqueIndex(result.files(), LocalFile::id)));
  }

  /**
   * Like {@link #checkFiles}, but returns each node's whole answer.
   *
   * @param timeout null for that of the request
   */
  Map<Integer, FileProtocol.CheckResult> fetchCheckResults(
      Multimap<StorageNodeInfo, StoredFile> filesByNode,
      BiPredicate<Integer, StoredFile> isVerified,
      @Nullable Duration timeout) {
    Map<Integer, CompletableFuture<FileProtocol.CheckResult>> calls = new HashMap<>();
    filesByNode
        .asMap()
        .forEach((node, files) ->
            calls.put(
                node.id(), startCheck(node, files, file -> isVerified.test(node.id(), file))));
    if (timeout != null) {
      calls.replaceAll((_, call) -> call.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS));
    }
    Map<Integer, FileProtocol.CheckResult> resultsByNode = new HashMap<>();
    calls.forEach((nodeId, call) -> {
      try {
        resultsByNode.put(nodeId, call.join());
      } catch (CompletionException failure) {
        LOGGER.debug("Cannot check the files of storage node {}", nodeId, failure);
      }
    });
    return resultsByNode;
  }

  /** Fails unless {@code node} reads an intact copy of {@code file} from its disk. */
  public CompletableFuture<Void> verifyFile(StorageNodeInfo node, StoredFile file) {
    return startCheck(node, List.of(file), _ -> true)
        .thenAccept(result ->
            Corruption.check(
                result.files().stream().anyMatch(copy -> copy.matchesRecord(file)),
                "the node has no intact copy"));
  }

  private CompletableFuture<FileProtocol.CheckResult> startCheck(
      StorageNodeInfo node, Collection<StoredFile> files, Predicate<StoredFile> isVerified) {
    List<StoredFile> verified = files.stream().filter(isVerified).toList();
    long verifiedBytes = verified.stream().mapToLong(StoredFile::byteCount).sum();
    var request =
        new FileProtocol.CheckRequest(
            node.id(),
            files.stream().map(StoredFile::id).toList(),
            verified.stream().map(StoredFile::id).collect(Collectors.toSet()));
    return client
        .getRelayRouter()
        .call(
            node.address(),
            FileProtocol.CHECK,
            request,
            REQUEST_TIMEOUT.plusSeconds(verifiedBytes / MIN_COPY_BYTES_PER_SECOND));
  }

  /** Returns the replicas that have a copy of {@code file} in a result of {@link #checkFiles}. */
  public static List<Integer> listHolders(
      StoredFile file, Map<Integer, Map<FileId, LocalFile>> copiesByNode) {
    return file.replicas().stream()
        .filter(nodeId -> {
          LocalFile copy = copiesByNode.getOrDefault(nodeId, Map.of()).get(file.id());
          return copy != null && copy.matchesRecord(file);
        })
        .toList();
  }

  /** Makes {@code source} upload its copy to {@code target}; fails if that copy is damaged. */
  public CompletableFuture<Empty> copyFile(
      NodeAddress source, StorageNodeInfo target, StoredFile file, long bytesPerSecond) {
    return client.call(
        source,
        FileProtocol.COPY,
        new FileProtocol.CopyRequest(file.id(), target, bytesPerSecond),
        REQUEST_TIMEOUT.plusSeconds(file.byteCount() / MIN_COPY_BYTES_PER_SECOND));
  }
}
