package dev.skipline.broker.scan;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import dev.skipline.broker.dispatch.Dispatcher;
import dev.skipline.broker.read.KeyedGrouper;
import dev.skipline.broker.read.PartStorage;
import dev.skipline.broker.read.ScanStream;
import dev.skipline.broker.read.SharedCache;
import dev.skipline.broker.routing.Router;
import dev.skipline.core.memory.ErasableCaches;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.PartSynopses;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.TaskRequest;
import dev.skipline.storage.manifest.ColumnSynopses;
import dev.skipline.storage.manifest.Manifest;
import dev.skipline.storage.part.DeletionVector;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.worker.read.ReadProtocol;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads parts on storage nodes. Manifests and deletion vectors are immutable, so what is cached of
 * them is never stale.
 */
public final class RemotePartStorage implements PartStorage {
  private static final int ENTRY_OVERHEAD_BYTES = 200;
  private static final int MIN_PARALLEL_PARTS = 1024;

  /** The column ID under which a manifest's header is cached. */
  private static final int HEADER = -1;

  private record Key(FileId file, int columnId) {}

  private final Router router;
  private final RemoteMerger merger;

  /**
   * Holds a {@link Manifest} or {@link DeletionVector} for {@link #HEADER}, otherwise {@link
   * ColumnSynopses}.
   */
  private final Cache<Key, Object> cache;

  public RemotePartStorage(Router router, RemoteMerger merger, long cacheBytes) {
    this.router = router;
    this.merger = merger;
    cache =
        Caffeine.newBuilder()
            .maximumWeight(cacheBytes)
            .executor(Runnable::run)
            .<Key, Object>weigher((_, value) ->
                ENTRY_OVERHEAD_BYTES
                    + switch (value) {
                      case Manifest manifest -> manifest.estimateBytes();
                      case DeletionVector vector -> Ints.saturatedCast(vector.estimateBytes());
                      default -> ((ColumnSynopses) value).byteCount();
                    })
            .build();
    ErasableCaches.registerCache(cache, Cache::invalidateAll);
  }

  public Router getRouter() {
    return router;
  }

  @Override
  public boolean hasFeatureLevel(int featureLevel) {
    return router.getFeatureLevel() >= featureLevel;
  }

  @Override
  public boolean expectsRemoteMerge(long tableId, ScanOutput.Groups groups, long rowCount) {
    return rowCount >= Router.MIN_WIDE_SCAN_ROWS && router.isWideGrouping(tableId, groups);
  }

  @Override
  public KeyedGrouper getKeyedGrouper() {
    return merger;
  }

  @Override
  public SharedCache getSharedCache() {
    return new RemoteSharedCache(router);
  }

  @Override
  public void checkAdmission(QueryContext context) {
    router.getAdmission().checkAdmission(context);
  }

  @Override
  public ScanStream startScan(List<ScanTask> tasks, ScanOutput output, QueryContext context) {
    return new DistributedScan(router, merger, tasks, output, null, context);
  }

  @Override
  public List<PartSynopses> loadSynopses(
      List<Part> parts, Set<Integer> columnIds, QueryContext context) {
    PartSynopses[] synopses = new PartSynopses[parts.size()];
    IntStream indexes = IntStream.range(0, synopses.length);
    (synopses.length < MIN_PARALLEL_PARTS ? indexes : indexes.parallel())
        .forEach(i -> {
          PartSynopses cached = findCachedSynopses(parts.get(i).manifest().id(), columnIds);
          if (cached != null) {
            synopses[i] = cached;
          }
        });
    List<Integer> missingIndexes =
        IntStream.range(0, synopses.length).filter(i -> synopses[i] == null).boxed().toList();
    if (!missingIndexes.isEmpty()) {
      try (Dispatcher<Integer> dispatcher =
          new Dispatcher<>(
              router, new ManifestProtocol(parts, columnIds), Integer.MAX_VALUE, context)) {
        dispatcher.addTasks(missingIndexes);
        for (var reply = dispatcher.awaitReply(); reply != null; reply = dispatcher.awaitReply()) {
          Iterator<ReadProtocol.ManifestBlocks> manifests =
              ((ReadProtocol.Manifests) reply.body()).manifests().iterator();
          for (int index : reply.tasks()) {
            synopses[index] =
                cacheSynopses(parts.get(index).manifest().id(), columnIds, manifests.next());
          }
        }
      }
    }
    addDeletionVectors(parts, synopses, context);
    return Arrays.asList(synopses);
  }

  private void addDeletionVectors(List<Part> parts, PartSynopses[] synopses, QueryContext context) {
    List<Integer> missingIndexes = new ArrayList<>();
    for (int index = 0; index < synopses.length; index++) {
      Part part = parts.get(index);
      if (part.deletions() == null) {
        continue;
      }
      if (cache.getIfPresent(new Key(part.getId(), HEADER)) instanceof DeletionVector vector) {
        synopses[index] = synopses[index].withDeletionVector(vector);
      } else {
        missingIndexes.add(index);
      }
    }
    if (missingIndexes.isEmpty()) {
      return;
    }
    try (Dispatcher<Integer> dispatcher =
        new Dispatcher<>(router, new DeletionVectorProtocol(parts), Integer.MAX_VALUE, context)) {
      dispatcher.addTasks(missingIndexes);
      for (var reply = dispatcher.awaitReply(); reply != null; reply = dispatcher.awaitReply()) {
        Iterator<DeletionVector> vectors =
            ((ReadProtocol.DeletionVectors) reply.body()).vectors().iterator();
        for (int index : reply.tasks()) {
          DeletionVector vector = vectors.next();
          // The statement's scans keep the vector even if the cache does not.
          context.getMemory().reserveBytes(vector.estimateBytes());
          cache.put(new Key(parts.get(index).getId(), HEADER), vector);
          synopses[index] = synopses[index].withDeletionVector(vector);
        }
      }
    }
  }

  private @Nullable PartSynopses findCachedSynopses(FileId id, Set<Integer> columnIds) {
    if (!(cache.getIfPresent(new Key(id, HEADER)) instanceof Manifest manifest)) {
      return null;
    }
    Map<Integer, ColumnSynopses> columns = HashMap.newHashMap(columnIds.size());
    for (Integer columnId : columnIds) {
      if (!(cache.getIfPresent(new Key(id, columnId)) instanceof ColumnSynopses column)) {
        return null;
      }
      columns.put(columnId, column);
    }
    return new PartSynopses(manifest, columns);
  }

  private PartSynopses cacheSynopses(
      FileId id, Set<Integer> columnIds, ReadProtocol.ManifestBlocks blocks) {
    Manifest manifest = Manifest.readHeader(blocks.header());
    cache.put(new Key(id, HEADER), manifest);
    Map<Integer, ColumnSynopses> columns = new HashMap<>();
    for (int columnId : columnIds) {
      ColumnSynopses column =
          manifest.findBlock(columnId) == null
              ? ColumnSynopses.ALL_NULL
              : manifest.readColumn(columnId, requireNonNull(blocks.columns().get(columnId)), 0);
      cache.put(new Key(id, columnId), column);
      columns.put(columnId, column);
    }
    return new PartSynopses(manifest, columns);
  }

  /** A task is an index into {@code parts}. */
  private record ManifestProtocol(List<Part> parts, Set<Integer> columnIds)
      implements Dispatcher.Protocol<Integer> {
    @Override
    public StoredFile getFile(Integer task, UnaryOperator<Part> locator) {
      return locator.apply(parts.get(task)).manifest();
    }

    @Override
    public long getRowCount(Integer task) {
      return 0;
    }

    @Override
    public TaskRequest<ReadProtocol.Reply> createRequest(List<Integer> tasks) {
      List<FileId> manifests =
          tasks.stream().map(index -> parts.get(index).manifest().id()).toList();
      return TaskRequest.encode(
          ReadProtocol.READ_MANIFESTS, new ReadProtocol.ManifestRequest(manifests, columnIds));
    }
  }

  /** A task is an index into {@code parts}. */
  private record DeletionVectorProtocol(List<Part> parts) implements Dispatcher.Protocol<Integer> {
    @Override
    public StoredFile getFile(Integer task, UnaryOperator<Part> locator) {
      return requireNonNull(locator.apply(parts.get(task)).deletions()).file();
    }

    @Override
    public long getRowCount(Integer task) {
      return 0;
    }

    @Override
    public TaskRequest<ReadProtocol.Reply> createRequest(List<Integer> tasks) {
      return TaskRequest.encode(
          ReadProtocol.READ_DELETION_VECTORS,
          new ReadProtocol.DeletionVectorRequest(
              tasks.stream().map(index -> parts.get(index).getId()).toList()));
    }
  }
}
