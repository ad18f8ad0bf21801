package dev.skipline.ingest.worker;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.ingest.worker.WriteProtocol.GatherRequest;
import dev.skipline.ingest.worker.WriteProtocol.GatherResult;
import dev.skipline.ingest.worker.WriteProtocol.SortedInput;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.rpc.RpcServer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Serves GATHER. A member counts only while its call is pending. Thread-safe. */
final class InputGatherer {
  /** A broker of protocol version 4 calls it for every shard. */
  private static final RpcMethod<SupersedeRequest, Empty> SUPERSEDE =
      new RpcMethod<>("write.supersede", SupersedeRequest.class, Empty.class).asBulk();

  public record SupersedeRequest(List<String> key, int index, long writeId) {}

  private record Member(GatherRequest request, CompletableFuture<GatherResult> result) {
    void failAsSuperseded() {
      result.completeExceptionally(
          SqlException.of(
              SqlState.QUERY_CANCELED,
              "another connection has sent shard or stream %d/%d of this load",
              request.index(),
              request.count()));
    }

    String describeOptions() {
      return "%d shards, replacing %s".formatted(request.count(), request.replacedLoadIds());
    }
  }

  private final Map<List<String>, NavigableMap<Integer, Member>> groups = new HashMap<>();

  void registerHandlers(RpcServer server) {
    server.register(WriteProtocol.GATHER, this::addMember);
    // The call fails a member that waits without AWAIT_SHARDS, and addMember refuses those.
    server.register(SUPERSEDE, _ -> CompletableFuture.completedFuture(Empty.INSTANCE));
  }

  CompletableFuture<GatherResult> addMember(GatherRequest request) {
    if (request.shardAgeMillis() != null && !request.input().needsConfirmation()) {
      // Its broker does not require AWAIT_SHARDS.
      return CompletableFuture.failedFuture(WriteProtocol.createUnconfirmedShardError());
    }
    Member member = new Member(request, new CompletableFuture<>());
    Member replaced;
    Optional<Member> conflicting;
    List<Member> members = List.of();
    synchronized (this) {
      NavigableMap<Integer, Member> group =
          groups.computeIfAbsent(request.key(), _ -> new TreeMap<>());
      conflicting =
          group.values().stream()
              .filter(other -> !other.describeOptions().equals(member.describeOptions()))
              .findFirst();
      replaced = group.put(request.index(), member);
      if (conflicting.isPresent()) {
        groups.remove(request.key());
        members = List.copyOf(group.values());
      }
    }
    var _ = member.result.whenComplete((_, _) -> removeMember(request, member));
    if (replaced != null) {
      replaced.failAsSuperseded();
    }
    if (conflicting.isPresent()) {
      SqlException error =
          SqlException.of(
              SqlState.INVALID_PARAMETER_VALUE,
              "the commands of this load disagree: one has %s and another %s",
              conflicting.get().describeOptions(),
              member.describeOptions());
      members.forEach(each -> each.result.completeExceptionally(error));
    } else {
      completeGroup(request.key());
    }
    return member.result;
  }

  /** Answers the members of the group {@code key}, if all have arrived. */
  private void completeGroup(List<String> key) {
    List<Member> members;
    synchronized (this) {
      NavigableMap<Integer, Member> group = groups.get(key);
      if (group == null || group.size() < group.firstEntry().getValue().request.count()) {
        return;
      }
      members = List.copyOf(group.values());
      groups.remove(key);
    }
    List<SortedInput> inputs = members.stream().map(each -> each.request.input()).toList();
    List<SortedInput> headers = inputs.stream().map(SortedInput::withoutRuns).toList();
    for (int index = 0; index < members.size(); index++) {
      members.get(index).result.complete(new GatherResult(index == 0 ? inputs : headers));
    }
  }

  private synchronized void removeMember(GatherRequest request, Member member) {
    NavigableMap<Integer, Member> group = groups.get(request.key());
    if (group != null && group.remove(request.index(), member) && group.isEmpty()) {
      groups.remove(request.key());
    }
  }
}
