package dev.skipline.planner.binder;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import dev.skipline.engine.plan.Plan;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The results of the uncorrelated subqueries and materialized CTEs of one query. Binding only
 * requests a subquery's result. The caller runs the requests and binds the query again, and the
 * results then become constants, which prune like literals.
 */
public final class SubqueryResults {
  private final IdentityHashMap<Object, Supplier<?>> resultsBySyntax = new IdentityHashMap<>(2);
  private final IdentityHashMap<Object, Request> requestsBySyntax = new IdentityHashMap<>(2);
  private final List<Request> requests = new ArrayList<>();

  private boolean allowsSpeculation = true;
  private boolean hasSpeculated;
  private boolean allowsReordering = true;
  private boolean hasReordered;

  /**
   * A subquery whose result is not yet known.
   *
   * @param runner runs it and stores its result
   * @param binder returns its plan
   */
  public record Request(Runnable runner, Function<BindContext, Plan> binder) {}

  /**
   * Returns whether a subquery may become a join that can fail on rows that the query does not
   * need.
   */
  boolean trySpeculation() {
    hasSpeculated |= allowsSpeculation;
    return allowsSpeculation;
  }

  /**
   * If so, an error caused by a value counts only once it recurs after {@link #forbidSpeculation}.
   */
  public boolean hasSpeculated() {
    return hasSpeculated || hasReordered;
  }

  /** Returns whether a conjunct that can fail may run before an earlier one, which may guard it. */
  boolean tryReordering() {
    hasReordered |= allowsReordering;
    return allowsReordering;
  }

  /** Forbids the speculative joins if there were any, and otherwise the reordering too. */
  public void forbidSpeculation() {
    allowsReordering &= hasSpeculated;
    hasReordered = false;
    allowsSpeculation = false;
    hasSpeculated = false;
  }

  /** Returns the requests made since the last call. */
  public List<Request> drainRequests() {
    List<Request> drained = List.copyOf(requests);
    requests.clear();
    return drained;
  }

  /**
   * Returns the result for {@code syntax}, which throws if the query failed, or null if none is
   * known.
   */
  @SuppressWarnings("unchecked")
  <T> @Nullable Supplier<T> findResult(Object syntax) {
    return (Supplier<T>) resultsBySyntax.get(syntax);
  }

  /** Returns the result for {@code syntax}, from {@code query} if it is not yet known. */
  <T> T computeResult(Object syntax, Supplier<T> query) {
    if (findResult(syntax) == null) {
      storeResult(syntax, query);
    }
    return requireNonNull(this.<T>findResult(syntax)).get();
  }

  void requestResult(Object syntax, Supplier<?> query, Function<BindContext, Plan> binder) {
    var request = new Request(() -> storeResult(syntax, query), binder);
    if (requestsBySyntax.putIfAbsent(syntax, request) == null) {
      requests.add(request);
    }
  }

  private void storeResult(Object syntax, Supplier<?> query) {
    try {
      Object result = query.get();
      resultsBySyntax.put(syntax, () -> result);
    } catch (SqlException failure) {
      if (!BrokerCalls.isDeferrable(failure)) {
        throw failure;
      }
      resultsBySyntax.put(
          syntax,
          () -> {
            throw failure;
          });
    }
  }
}
