package dev.skipline.ingest.worker;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.ingest.worker.WriteProtocol.GatherRequest;
import dev.skipline.ingest.worker.WriteProtocol.GatherResult;
import dev.skipline.ingest.worker.WriteProtocol.SortedInput;
import dev.skipline.rpc.Empty;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Serves GATHER and SUPERSEDE. A member counts only while its call is pending. Thread-safe.
 *
 * <p>A shard that sent COMMIT before another began may belong to an earlier attempt whose client is
 * dead. Its group completes only after that client's connection would have timed out, and a new
 * attempt of the shard supersedes it meanwhile.
 */
final class InputGatherer {
  /** Exceeds the TCP keepalive timeout of a connection with an open load. */
  private static final Duration LIVENESS_DELAY = Duration.ofSeconds(25);

  /** A shard that begins this soon after another's COMMIT belongs to the same attempt. */
  private static final Duration MAX_START_SKEW = Duration.ofSeconds(2);

  private record Member(
      GatherRequest request, CompletableFuture<GatherResult> result, long arrivalNanos) {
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

  CompletableFuture<GatherResult> addMember(GatherRequest request) {
    Member member =
        new Member(
            request,
            new CompletableFuture<>(),
            System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(request.waitMillis()));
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

  /** Fails the waiting member of an earlier write, unless its client has yet to confirm it. */
  Empty supersedeMember(WriteProtocol.SupersedeRequest request) {
    Member member;
    synchronized (this) {
      NavigableMap<Integer, Member> group = groups.get(request.key());
      member = group == null ? null : group.get(request.index());
      if (member == null
          || member.request.input().needsConfirmation()
          || member.request.input().writeId() >= request.writeId()) {
        return Empty.INSTANCE;
      }
      removeMember(member.request, member);
    }
    member.failAsSuperseded();
    return Empty.INSTANCE;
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
      long delayNanos = computeDelayNanos(members);
      if (delayNanos > 0) {
        CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS)
            .execute(() -> completeGroup(key));
        return;
      }
      groups.remove(key);
    }
    List<SortedInput> inputs = members.stream().map(each -> each.request.input()).toList();
    List<SortedInput> headers = inputs.stream().map(SortedInput::withoutRuns).toList();
    for (int index = 0; index < members.size(); index++) {
      members.get(index).result.complete(new GatherResult(index == 0 ? inputs : headers));
    }
  }

  private static long computeDelayNanos(List<Member> members) {
    long nowNanos = System.nanoTime();
    long minAgeNanos = Long.MAX_VALUE;
    long maxWaitNanos = 0;
    for (Member member : members) {
      Long ageMillis = member.request.shardAgeMillis();
      if (ageMillis == null) {
        return 0;
      }
      long waitNanos = nowNanos - member.arrivalNanos;
      minAgeNanos = Math.min(minAgeNanos, waitNanos + TimeUnit.MILLISECONDS.toNanos(ageMillis));
      if (!member.request.input().needsConfirmation()) {
        maxWaitNanos = Math.max(maxWaitNanos, waitNanos);
      }
    }
    return maxWaitNanos - minAgeNanos > MAX_START_SKEW.toNanos()
        ? LIVENESS_DELAY.toNanos() - minAgeNanos
        : 0;
  }

  private synchronized void removeMember(GatherRequest request, Member member) {
    NavigableMap<Integer, Member> group = groups.get(request.key());
    if (group != null && group.remove(request.index(), member) && group.isEmpty()) {
      groups.remove(request.key());
    }
  }
}
