package dev.skipline.worker.read;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.skipline.catalog.files.FileProtocol;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.storage.manifest.Manifest;
import dev.skipline.storage.part.DeletionVector;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.segment.Segment;
import dev.skipline.worker.read.ReadProtocol.Body;
import dev.skipline.worker.store.FileStore;
import dev.skipline.worker.store.Scrubber;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Reads a storage node's segments and manifests for queries. Thread-safe. */
final class LocalReader implements AutoCloseable {
  /** Half of Linux's default limit of memory mappings per process. */
  private static final int MAX_OPEN_SEGMENTS = 30_000;

  /** A manifest block is in memory as read and as encoded for the reply. */
  private static final long COPY_COUNT = 2;

  private static final Set<SqlState> FILE_ERRORS =
      Set.of(SqlState.DATA_CORRUPTED, SqlState.IO_ERROR, SqlState.UNDEFINED_FILE);

  private final FileStore store;
  private final Scrubber scrubber;

  private final Cache<FileId, Segment> segments;

  /** The files that are being opened. A change of a file removes its token. */
  private final Map<FileId, Object> openingTokens = new ConcurrentHashMap<>();

  /** Above this many open segments, a reader waits for the pending evictions. */
  private final int maxUnevictedCount;

  LocalReader(FileStore store, Scrubber scrubber) {
    this(store, scrubber, MAX_OPEN_SEGMENTS);
  }

  LocalReader(FileStore store, Scrubber scrubber, int maxOpenCount) {
    // Unmapping is slower than mapping, so the threads that open segments close the evicted ones.
    segments =
        Caffeine.newBuilder()
            .maximumSize(maxOpenCount)
            .executor(Runnable::run)
            .<FileId, Segment>removalListener((_, segment, _) -> requireNonNull(segment).close())
            .build();
    maxUnevictedCount = maxOpenCount + maxOpenCount / 16;
    this.store = store;
    this.scrubber = scrubber;
    store.addChangeListener(id -> {
      openingTokens.remove(id);
      // Unlike invalidate(), the map's remove() is specified to be atomic with compute().
      segments.asMap().remove(id);
    });
  }

  Segment getSegment(FileId id) {
    if (segments.estimatedSize() > maxUnevictedCount) {
      segments.cleanUp();
    }
    Segment segment = segments.getIfPresent(id);
    while (segment == null) {
      segment = openAndCache(id);
    }
    return segment;
  }

  /**
   * Returns null if the file has changed meanwhile. Opening may wait for the disk at the priority
   * of a large scan, so it holds no lock for which a lookup would wait with its core.
   */
  private @Nullable Segment openAndCache(FileId id) {
    Object token = openingTokens.computeIfAbsent(id, _ -> new Object());
    try {
      Segment opened = openSegment(id);
      Segment cached =
          segments
              .asMap()
              .computeIfAbsent(id, _ -> token.equals(openingTokens.get(id)) ? opened : null);
      if (!opened.equals(cached)) {
        opened.close();
      }
      return cached;
    } finally {
      openingTokens.remove(id, token);
    }
  }

  private Segment openSegment(FileId id) {
    try {
      return store.openSegment(id);
    } catch (IOException failure) {
      throw SqlException.from(failure);
    }
  }

  Body readManifests(ReadProtocol.ManifestRequest request) {
    List<ReadProtocol.ManifestBlocks> manifests = new ArrayList<>();
    for (FileId id : request.manifests()) {
      try (RandomAccessFile file =
          new RandomAccessFile(store.getPath(store.getFile(id)).toFile(), "r")) {
        byte[] header =
            FileProtocol.readRange(
                file,
                0,
                Manifest.getHeaderLength(FileProtocol.readRange(file, 0, Manifest.PREFIX_BYTES)));
        Cancellation.checkCurrent();
        TaskMemory.chargeBytes(COPY_COUNT * header.length);
        Manifest manifest = Manifest.readHeader(header);
        Map<Integer, byte[]> columns = new HashMap<>();
        for (int columnId : request.columnIds()) {
          Manifest.Block block = manifest.findBlock(columnId);
          if (block != null) {
            TaskMemory.chargeBytes(COPY_COUNT * block.length());
            byte[] bytes = FileProtocol.readRange(file, block.offset(), block.length());
            // Verifies the block here, where a damaged copy can be reported.
            manifest.readColumn(columnId, bytes, 0);
            columns.put(columnId, bytes);
          }
        }
        store.checkIdentity(id);
        manifests.add(new ReadProtocol.ManifestBlocks(header, columns));
      } catch (IOException | SqlException failure) {
        return reportFileError(id, SqlException.from(failure));
      }
    }
    return new ReadProtocol.Manifests(manifests);
  }

  Body readDeletionVectors(ReadProtocol.DeletionVectorRequest request) {
    List<DeletionVector> vectors = new ArrayList<>();
    for (FileId id : request.files()) {
      try {
        Cancellation.checkCurrent();
        TaskMemory.chargeBytes(COPY_COUNT * store.getFile(id).byteCount());
        vectors.add(DeletionVector.decodeFile(Files.readAllBytes(store.checkIdentity(id))));
      } catch (IOException | SqlException failure) {
        return reportFileError(id, SqlException.from(failure));
      }
    }
    return new ReadProtocol.DeletionVectors(vectors);
  }

  /** Throws {@code error} unless the file has caused it. */
  private Body reportFileError(FileId file, SqlException error) {
    if (!FILE_ERRORS.contains(error.getState())) {
      throw error;
    }
    return reportUnreadable(file, error);
  }

  Body reportUnreadable(FileId file, SqlException error) {
    // An open segment fails for good once its file's attributes change, even if the content is
    // intact.
    if (error.getState() == SqlState.DATA_CORRUPTED && !store.isDamaged(file)) {
      segments.invalidate(file);
    }
    scrubber.suspectFile(file);
    return new ReadProtocol.Unreadable(file, error.getMessage());
  }

  @Override
  public void close() {
    segments.invalidateAll();
  }
}
