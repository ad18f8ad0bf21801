package dev.skipline.worker.read;

import dev.skipline.engine.plan.ChunkClaims;
import dev.skipline.rpc.RpcServer;
import dev.skipline.worker.read.ReadProtocol.Reply;
import dev.skipline.worker.read.StealProtocol.StealReply;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** A storage node's side of {@link StealProtocol}. Thread-safe. */
final class StealService {
  private final Map<Long, ChunkLedger> ledgersByScanId = new ConcurrentHashMap<>();

  StealService(RpcServer server) {
    server.register(
        StealProtocol.STEAL_CHUNKS,
        request -> {
          ChunkLedger ledger = ledgersByScanId.get(request.scanId());
          return CompletableFuture.completedFuture(
              ledger == null
                  ? StealReply.NONE
                  : ledger.releaseChunks(request.offers(), System.nanoTime()));
        });
  }

  /** Runs {@code request} with {@code scanner}, and adds the released chunks to its reply. */
  CompletableFuture<Reply> runScan(
      ReadProtocol.ScanRequest request, Function<ChunkClaims, CompletableFuture<Reply>> scanner) {
    long scanId = request.scanId();
    if (scanId == 0) {
      return scanner.apply(ChunkClaims.ALL);
    }
    ChunkLedger ledger =
        new ChunkLedger(
            request.resultGroups().stream().mapToInt(SlicedScan::countChunks).sum(),
            System.nanoTime());
    CompletableFuture<Reply> scan = scanner.apply(ledger);
    ledgersByScanId.put(scanId, ledger);
    // A chunk that is released after this point was ruled out or not needed.
    CompletableFuture<Reply> reply =
        scan.thenApply(result ->
            new Reply(result.load(), result.usage(), result.body(), ledger.listReleasedRanges()));
    var _ =
        reply.whenComplete((_, _) -> {
          ledgersByScanId.remove(scanId, ledger);
          scan.cancel(false);
        });
    return reply;
  }
}
