package dev.skipline.backup.transfer;

import dev.skipline.backup.store.StoreLocation;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.storage.part.FileId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls with which a backup or restore has storage nodes move files. */
final class BackupProtocol {
  /** The unit of reads and of writes to replicas. Direct I/O needs it aligned. */
  static final int PIECE_BYTES = 1 << 20;

  /** Asks whether the node can read {@code existingKey}, and write {@code scratchKey}. */
  record ProbeRequest(StoreLocation location, String existingKey, @Nullable String scratchKey) {}

  /** Has a null {@code failure} if the node can use the store. */
  record ProbeResult(@Nullable String failure) {}

  record UploadRequest(StoreLocation location, String key, LocalFile file) {}

  /** Reads and verifies an object, and stores it as {@code file} on each of {@code targets}. */
  record DownloadRequest(
      StoreLocation location,
      String key,
      LocalFile file,
      List<StorageNodeInfo> targets,
      boolean isBackground) {}

  record ReadRequest(FileId id, long offset) {}

  record Piece(byte[] content) {}

  static final RpcMethod<ProbeRequest, ProbeResult> PROBE =
      new RpcMethod<>("backup.probe", ProbeRequest.class, ProbeResult.class);
  static final RpcMethod<UploadRequest, Empty> UPLOAD =
      new RpcMethod<>("backup.upload", UploadRequest.class, Empty.class);
  static final RpcMethod<DownloadRequest, DownloadResult> DOWNLOAD =
      new RpcMethod<>("backup.download", DownloadRequest.class, DownloadResult.class);
  static final RpcMethod<ReadRequest, Piece> READ =
      new RpcMethod<>("backup.read", ReadRequest.class, Piece.class).asTransfer();

  private BackupProtocol() {}
}
