package dev.skipline.catalog;

import dev.skipline.catalog.CatalogProtocol.StateConfirmation;
import dev.skipline.catalog.raft.StateIdentity;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A linearizable read that needs no leader, and can only find that the caller's state is current. A
 * majority stores each committed entry, so if the logs of a majority end with that state, no later
 * entry had been committed when the read began. See docs/internals/catalog-protocol.md.
 */
final class LeaderlessRead implements AutoCloseable {
  static final int FEATURE_LEVEL = 5;

  /** The longest time after a leader's answer. Only a leader renews the caller's leases. */
  static final Duration MAX_LEADER_SILENCE = Duration.ofSeconds(3);

  private final RpcClient rpc;
  private final StateIdentity identity;
  private final Runnable listener;
  private final Map<NodeAddress, CompletableFuture<?>> callsByVoter = new HashMap<>();
  private final Set<NodeAddress> confirmingVoters = ConcurrentHashMap.newKeySet();

  /** {@code listener} runs on another thread once a majority has confirmed {@code identity}. */
  LeaderlessRead(RpcClient rpc, StateIdentity identity, Runnable listener) {
    this.rpc = rpc;
    this.identity = identity;
    this.listener = listener;
  }

  /** Asks each voter that has neither confirmed nor a pending call. */
  void askVoters() {
    for (NodeAddress voter : identity.voters()) {
      CompletableFuture<?> previous = callsByVoter.get(voter);
      if (!confirmingVoters.contains(voter) && (previous == null || previous.isDone())) {
        CompletableFuture<StateConfirmation> call =
            rpc.call(voter, CatalogProtocol.CONFIRM_STATE, identity, MAX_LEADER_SILENCE);
        callsByVoter.put(voter, call);
        var _ = call.thenAccept(confirmation -> recordConfirmation(voter, confirmation));
      }
    }
  }

  private void recordConfirmation(NodeAddress voter, StateConfirmation confirmation) {
    // A member that answers at two addresses must not count twice.
    if (confirmation.isCurrent() && confirmation.member().equals(voter)) {
      confirmingVoters.add(voter);
      if (confirmingVoters.size() > identity.voters().size() / 2) {
        listener.run();
      }
    }
  }

  @Override
  public void close() {
    callsByVoter.values().forEach(call -> call.cancel(false));
  }
}
