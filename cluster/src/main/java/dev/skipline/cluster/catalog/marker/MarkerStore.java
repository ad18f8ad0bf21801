package dev.skipline.cluster.catalog.marker;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.MoreFiles;
import dev.skipline.cluster.catalog.state.CatalogEntry;
import dev.skipline.cluster.rpc.RpcMethod;
import dev.skipline.cluster.rpc.RpcServer;
import dev.skipline.cluster.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A storage node's commit markers: a catalog snapshot and the log entries after it, which survive
 * the loss or rollback of all catalog members. Each file is named {@code clusterId_from_to} after
 * the positions that it leads from and to; a snapshot leads from 0.
 */
public final class MarkerStore {
  /**
   * Leads from one position to another: a {@code CatalogSnapshot} from 0, else an {@link
   * EntryBatch}.
   */
  record Marker(String clusterId, long fromPosition, long toPosition, byte[] content) {}

  record EntryBatch(List<CatalogEntry> entries) {}

  /**
   * The positions of the newest snapshot and of the end of the entries that follow it without a
   * gap.
   */
  record Coverage(long snapshotPosition, long position) {}

  record Markers(List<Marker> markers) {}

  private record MarkerFile(String clusterId, long fromPosition, long toPosition) {
    String getName() {
      return clusterId + "_" + fromPosition + "_" + toPosition;
    }
  }

  static final RpcMethod<Marker, Coverage> WRITE =
      new RpcMethod<>("marker.write", Marker.class, Coverage.class);
  static final RpcMethod<String, Coverage> GET_COVERAGE =
      new RpcMethod<>("marker.getCoverage", String.class, Coverage.class);
  static final RpcMethod<String, Markers> READ =
      new RpcMethod<>("marker.read", String.class, Markers.class).asBulk();

  private static final Pattern FILE_NAME = Pattern.compile("([-0-9a-z]+)_(\\d{1,18})_(\\d{1,18})");

  private final Path directory;

  /** Guarded by this. */
  private final NavigableSet<MarkerFile> files =
      new TreeSet<>(
          Comparator.comparingLong(MarkerFile::toPosition)
              .thenComparingLong(MarkerFile::fromPosition)
              .thenComparing(MarkerFile::clusterId));

  private MarkerStore(Path directory) throws IOException {
    this.directory = directory;
    DurableFiles.createDirectories(directory);
    // A marker counts as stored once it is listed, even if the process died right after its rename.
    DurableFiles.syncPath(directory);
    for (Path path : MoreFiles.listFiles(directory)) {
      Matcher name = FILE_NAME.matcher(path.getFileName().toString());
      if (name.matches()) {
        files.add(
            new MarkerFile(
                name.group(1), Long.parseLong(name.group(2)), Long.parseLong(name.group(3))));
      } else if (path.toString().endsWith(".tmp")) {
        Files.delete(path);
      }
    }
  }

  public static void registerHandlers(RpcServer server, Path dataDirectory) throws IOException {
    MarkerStore store = new MarkerStore(dataDirectory.resolve("markers"));
    server.registerBlocking(WRITE, store::writeMarker);
    server.registerBlocking(GET_COVERAGE, store::getCoverage);
    server.registerBlocking(READ, store::readMarkers);
  }

  private Coverage writeMarker(Marker marker) throws IOException {
    MarkerFile written =
        new MarkerFile(marker.clusterId(), marker.fromPosition(), marker.toPosition());
    checkArgument(FILE_NAME.matcher(written.getName()).matches(), "invalid marker %s", written);
    DurableFiles.writeFile(directory.resolve(written.getName()), marker.content());
    synchronized (this) {
      files.add(written);
      if (written.fromPosition() == 0) {
        for (MarkerFile file : List.copyOf(files)) {
          if (file.clusterId().equals(written.clusterId())
              && file.toPosition() < written.toPosition()) {
            Files.deleteIfExists(directory.resolve(file.getName()));
            files.remove(file);
          }
        }
      }
    }
    return getCoverage(marker.clusterId());
  }

  private Coverage getCoverage(String clusterId) {
    List<MarkerFile> chain = findChain(clusterId);
    return chain.isEmpty()
        ? new Coverage(0, 0)
        : new Coverage(chain.getFirst().toPosition(), chain.getLast().toPosition());
  }

  private synchronized Markers readMarkers(String clusterId) throws IOException {
    List<Marker> markers = new ArrayList<>();
    for (MarkerFile file : findChain(clusterId)) {
      byte[] content = Files.readAllBytes(directory.resolve(file.getName()));
      markers.add(new Marker(clusterId, file.fromPosition(), file.toPosition(), content));
    }
    return new Markers(markers);
  }

  /** Returns the newest snapshot and the batches that extend it. The first batch may overlap it. */
  private synchronized List<MarkerFile> findChain(String clusterId) {
    List<MarkerFile> chain = new ArrayList<>();
    for (MarkerFile file : files) {
      long reachedPosition = chain.isEmpty() ? 0 : chain.getLast().toPosition();
      if (file.clusterId().equals(clusterId) && file.fromPosition() <= reachedPosition) {
        if (file.fromPosition() == 0) {
          chain.clear();
        }
        chain.add(file);
      }
    }
    return chain;
  }
}
