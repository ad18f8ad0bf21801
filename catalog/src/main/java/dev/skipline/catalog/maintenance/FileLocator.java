package dev.skipline.catalog.maintenance;

import dev.skipline.catalog.CatalogProtocol.FileLocations;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.StoredFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Finds live files by ID. The catalog has no such index, so all waiting requests share one pass
 * over its files. Thread-safe.
 */
final class FileLocator implements AutoCloseable {
  /** The next pass waits this multiple of the time that the last one took. */
  private static final int BACKOFF = 8;

  private record Request(List<FileId> ids, CompletableFuture<FileLocations> result) {}

  private final Supplier<CatalogState> getState;
  private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
  private final Thread thread;
  private volatile boolean isClosed;

  FileLocator(Supplier<CatalogState> getState) {
    this.getState = getState;
    thread = Thread.ofPlatform().name("file-locator").daemon().start(this::serveRequests);
  }

  /** The result is from a state that was read after this call. */
  CompletableFuture<FileLocations> locateFiles(List<FileId> ids) {
    Request request = new Request(ids, new CompletableFuture<>());
    requests.add(request);
    if (isClosed) {
      close();
    }
    return request.result();
  }

  private void serveRequests() {
    try {
      while (true) {
        List<Request> batch = new ArrayList<>(List.of(requests.take()));
        requests.drainTo(batch);
        long startNanos = System.nanoTime();
        try {
          answerRequests(batch, getState.get());
        } catch (RuntimeException | Error failure) {
          SqlException error = SqlException.from(failure);
          batch.forEach(request -> request.result().completeExceptionally(error));
        }
        TimeUnit.NANOSECONDS.sleep(BACKOFF * (System.nanoTime() - startNanos));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static void answerRequests(List<Request> batch, CatalogState state) {
    Set<FileId> ids = new HashSet<>();
    batch.forEach(request -> ids.addAll(request.ids()));
    Map<FileId, StoredFile> liveFiles =
        LiveFile.findFiles(state, ids).stream()
            .map(LiveFile::file)
            .collect(Collectors.toMap(StoredFile::id, file -> file, (first, _) -> first));
    for (Request request : batch) {
      List<StoredFile> files =
          request.ids().stream().map(liveFiles::get).filter(Objects::nonNull).toList();
      Map<Integer, StorageNodeInfo> nodes = new HashMap<>();
      files.forEach(file -> file.replicas().forEach(id -> nodes.put(id, state.getNode(id))));
      request
          .result()
          .complete(new FileLocations(state.position(), state.replicaCount(), files, nodes));
    }
  }

  @Override
  public void close() {
    isClosed = true;
    thread.interrupt();
    for (Request request = requests.poll(); request != null; request = requests.poll()) {
      request
          .result()
          .completeExceptionally(
              new SqlException(
                  SqlState.CLUSTER_UNAVAILABLE, "this member is no longer the leader"));
    }
  }
}
