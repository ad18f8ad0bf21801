package dev.skipline.cluster.write;

import dev.skipline.cluster.write.WriteProtocol.GatherRequest;
import dev.skipline.cluster.write.WriteProtocol.GatherResult;
import dev.skipline.cluster.write.WriteProtocol.SortedInput;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Serves GATHER. A member counts only while its call is pending. Thread-safe. */
final class InputGatherer {
  private record Member(SortedInput input, CompletableFuture<GatherResult> result) {}

  private final Map<List<String>, NavigableMap<Integer, Member>> groups = new HashMap<>();

  CompletableFuture<GatherResult> addMember(GatherRequest request) {
    Member member = new Member(request.input(), new CompletableFuture<>());
    Member replaced;
    List<Member> members = List.of();
    synchronized (this) {
      NavigableMap<Integer, Member> group =
          groups.computeIfAbsent(request.key(), _ -> new TreeMap<>());
      replaced = group.put(request.index(), member);
      if (group.size() == request.count()) {
        groups.remove(request.key());
        members = List.copyOf(group.values());
      }
    }
    var _ = member.result.whenComplete((_, _) -> removeMember(request, member));
    if (replaced != null) {
      replaced.result.completeExceptionally(
          SqlException.of(
              SqlState.QUERY_CANCELED,
              "another connection has sent shard or stream %d/%d of this load",
              request.index(),
              request.count()));
    }
    List<SortedInput> inputs = members.stream().map(Member::input).toList();
    List<SortedInput> headers = inputs.stream().map(SortedInput::withoutRuns).toList();
    for (int index = 0; index < members.size(); index++) {
      members.get(index).result.complete(new GatherResult(index == 0 ? inputs : headers));
    }
    return member.result;
  }

  private synchronized void removeMember(GatherRequest request, Member member) {
    NavigableMap<Integer, Member> group = groups.get(request.key());
    if (group != null && group.remove(request.index(), member) && group.isEmpty()) {
      groups.remove(request.key());
    }
  }
}
