package dev.skipline.cluster.write;

import static java.util.Objects.requireNonNull;

import dev.skipline.cluster.catalog.state.StorageNodeInfo;
import dev.skipline.cluster.input.Piece;
import dev.skipline.cluster.input.PieceSink;
import dev.skipline.cluster.rpc.Empty;
import dev.skipline.core.error.SqlException;
import dev.skipline.planner.database.QueryContext;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Streams each piece of a load's inputs to the storage node that will sort it. Pieces grow with the
 * load: small ones put many nodes to work early, and large ones make the shuffle cheaper.
 */
public final class PieceUploader {
  private static final int MESSAGE_BYTES = 480 << 10;
  private static final int MAX_MESSAGES_IN_FLIGHT = 8;
  private static final long MIN_PIECE_BYTES = 8 << 20;
  private static final long MAX_PIECE_BYTES = 96 << 20;

  private final WriteJob job;
  private final Shuffle shuffle;
  private final Deque<CompletableFuture<Empty>> messages = new ArrayDeque<>();
  private final ByteArrayList buffer = new ByteArrayList();
  private @Nullable StorageNodeInfo node;
  private @Nullable String preferredHost;
  private int pieceId;
  private long pieceBytes;
  private long totalBytes;

  PieceUploader(WriteJob job, Shuffle shuffle) {
    this.job = job;
    this.shuffle = shuffle;
  }

  /**
   * Returns the sink for the input of the statement that {@code context} belongs to.
   *
   * @param streamCount the number of connections that upload as much as this one
   * @param host the machine whose storage nodes get the pieces, while it has a usable one
   */
  public PieceSink openSink(int streamCount, @Nullable String host, QueryContext context) {
    preferredHost = host;
    return new PieceSink() {
      @Override
      public void appendBytes(byte[] bytes, int start, int end) {
        for (int position = start; position < end; ) {
          if (buffer.size() == MESSAGE_BYTES) {
            sendBuffer(MAX_MESSAGES_IN_FLIGHT, context);
          }
          int length = Math.min(end - position, MESSAGE_BYTES - buffer.size());
          buffer.addElements(buffer.size(), bytes, position, length);
          position += length;
        }
      }

      @Override
      public boolean isPieceFull() {
        return pieceBytes + buffer.size()
            >= Math.clamp(totalBytes * streamCount / 32, MIN_PIECE_BYTES, MAX_PIECE_BYTES);
      }

      @Override
      public void finishPiece(Piece piece) {
        sendBuffer(0, context);
        shuffle.addUploadedPiece(
            requireNonNull(node), pieceId, new WriteProtocol.InputRows(piece, pieceBytes), context);
        totalBytes += pieceBytes;
        pieceBytes = 0;
        node = null;
      }
    };
  }

  /** Sends the buffer, then waits until at most {@code maxPendingCount} messages are unanswered. */
  private void sendBuffer(int maxPendingCount, QueryContext context) {
    shuffle.checkFailure();
    StorageNodeInfo target = node != null ? node : startPiece();
    // The call encodes the request before it returns, so the buffer can then be reused.
    ByteBuffer bytes = ByteBuffer.wrap(buffer.elements(), 0, buffer.size());
    WriteProtocol.Upload upload =
        new WriteProtocol.Upload(job.getWriteId(), pieceId, pieceBytes, bytes);
    messages.add(
        job.getClient()
            .call(target.address(), WriteProtocol.UPLOAD, upload, WriteProtocol.WORK_TIMEOUT));
    pieceBytes += buffer.size();
    buffer.clear();
    try {
      while (messages.size() > maxPendingCount) {
        context.awaitResult(messages.remove());
      }
    } catch (SqlException failure) {
      throw Shuffle.convertNodeFailure(target, failure);
    }
  }

  private StorageNodeInfo startPiece() {
    pieceId = job.allocatePieceId();
    node =
        job.acquireNode(
            job.getWritableNodes().stream()
                .filter(candidate -> candidate.address().host().equals(preferredHost))
                .toList());
    if (node == null) {
      node = job.acquireNode(job.getWritableNodes());
    }
    if (node == null) {
      throw job.createShortageError("no storage node can take the load");
    }
    return node;
  }
}
