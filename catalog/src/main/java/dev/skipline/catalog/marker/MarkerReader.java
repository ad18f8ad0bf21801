package dev.skipline.catalog.marker;

import dev.skipline.catalog.marker.MarkerProtocol.Coverage;
import dev.skipline.catalog.marker.MarkerProtocol.EntryBatch;
import dev.skipline.catalog.marker.MarkerProtocol.Marker;
import dev.skipline.catalog.marker.MarkerProtocol.PromiseRequest;
import dev.skipline.catalog.marker.MarkerProtocol.Target;
import dev.skipline.catalog.marker.MarkerProtocol.Transport;
import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.catalog.state.CatalogEntry;
import dev.skipline.catalog.state.CatalogSnapshot;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.rpc.NodeAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Rolls a possibly old catalog state forward from the commit markers on the storage nodes. */
record MarkerReader(Transport transport) {
  private static final Duration PROMISE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(1);

  /** An address at which a storage node may be. */
  record Source(NodeAddress address, Target target) {}

  record Reply(Source source, Coverage coverage) {}

  /**
   * The newest state that the readable markers give.
   *
   * @param problem names newer markers that are unreadable, or is null
   */
  record RollForward(CatalogState state, @Nullable String problem) {}

  /** Returns the replies of the reachable sources, after they have promised {@code epoch}. */
  List<Reply> collectPromises(Collection<Source> sources, long epoch) {
    Map<Source, CompletableFuture<Coverage>> calls = new LinkedHashMap<>();
    for (Source source : sources) {
      var request = new PromiseRequest(source.target(), epoch);
      calls.put(
          source,
          transport.call(source.address(), MarkerProtocol.PROMISE, request, PROMISE_TIMEOUT));
    }
    List<Reply> replies = new ArrayList<>();
    calls.forEach((source, call) -> {
      Coverage coverage = call.exceptionally(_ -> null).join();
      if (coverage != null) {
        replies.add(new Reply(source, coverage));
      }
    });
    return replies;
  }

  static Set<Integer> collectNodeIds(List<Reply> replies, boolean requiresMarkers) {
    return replies.stream()
        .filter(reply -> !requiresMarkers || reply.coverage().hasMarkers())
        .map(reply -> reply.source().target().nodeId())
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Returns an epoch after that of {@code state} and all that {@code replies} have promised. */
  static long chooseEpoch(CatalogState state, List<Reply> replies) {
    return replies.stream()
            .mapToLong(reply -> reply.coverage().promisedEpoch())
            .reduce(state.recovery().epoch(), Math::max)
        + 1;
  }

  RollForward rollForward(CatalogState base, List<Reply> replies) {
    List<Reply> newer =
        replies.stream()
            .filter(reply -> reply.coverage().head().supersedes(base))
            .sorted(Comparator.comparing((Reply reply) -> reply.coverage().head()).reversed())
            .toList();
    String problem = null;
    for (Reply reply : newer) {
      MarkerHead head = reply.coverage().head();
      try {
        CatalogState state = applyMarkers(base, reply.source());
        boolean isNewest = head.compareTo(newer.getFirst().coverage().head()) == 0;
        return new RollForward(state, isNewest ? null : problem);
      } catch (SqlException failure) {
        if (problem == null) {
          problem =
              "the catalog is at position %d, and the commit markers up to position %d on %s are unreadable: %s"
                  .formatted(
                      base.position(),
                      head.position(),
                      reply.source().address(),
                      failure.getMessage());
        }
      }
    }
    return new RollForward(base, problem);
  }

  /** Skips the markers that {@code base} descends from, so those may be damaged. */
  private CatalogState applyMarkers(CatalogState base, Source source) {
    List<Marker> markers =
        SqlException.joinFuture(
                transport.call(
                    source.address(), MarkerProtocol.READ, source.target(), READ_TIMEOUT))
            .markers();
    int start = markers.size();
    while (start > 0 && !markers.get(start - 1).head().isInHistoryOf(base)) {
      start--;
    }
    CatalogState state = applyChain(base, markers.subList(start, markers.size()));
    if (state == null) {
      state = applyChain(base, markers);
    }
    if (state == null || markers.isEmpty() || !markers.getLast().head().isInHistoryOf(state)) {
      throw new SqlException(SqlState.DATA_CORRUPTED, "they do not form one history");
    }
    return state;
  }

  /** Returns null if {@code base} has entries that the markers contradict. */
  private static @Nullable CatalogState applyChain(CatalogState base, List<Marker> markers) {
    CatalogState state = base;
    for (Marker marker : markers) {
      if (marker.fromPosition() == 0) {
        state = CatalogCodec.decodeRecord(CatalogSnapshot.class, marker.content()).toState();
        continue;
      }
      long position = marker.fromPosition();
      for (CatalogEntry entry :
          CatalogCodec.decodeRecord(EntryBatch.class, marker.content()).entries()) {
        position++;
        if (position > state.position()) {
          state = state.applyEntry(entry);
        }
        if (!state.getRequestId(position).equals(entry.requestId())) {
          return null;
        }
      }
    }
    return state;
  }
}
