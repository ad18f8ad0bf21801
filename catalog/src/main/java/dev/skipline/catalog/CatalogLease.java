package dev.skipline.catalog;

import dev.skipline.catalog.state.CatalogState;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** A catalog state whose files are not deleted until the lease is closed. */
public final class CatalogLease implements AutoCloseable {
  private final CatalogState state;
  private final Supplier<CatalogState> committedState;
  private final Runnable release;
  private final AtomicBoolean closed = new AtomicBoolean();

  CatalogLease(CatalogState state, Runnable release) {
    this(state, () -> state, release);
  }

  CatalogLease(CatalogState state, Supplier<CatalogState> committedState, Runnable release) {
    this.state = state;
    this.committedState = committedState;
    this.release = release;
  }

  public CatalogState getState() {
    return state;
  }

  /** Returns the state without the changes of the session's transaction. */
  public CatalogState getCommittedState() {
    return committedState.get();
  }

  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      release.run();
    }
  }
}
