package dev.skipline.catalog;

import dev.skipline.catalog.state.CatalogState;
import java.util.concurrent.atomic.AtomicBoolean;

/** A catalog state whose files are not deleted until the lease is closed. */
public final class CatalogLease implements AutoCloseable {
  private final CatalogState state;
  private final Runnable release;
  private final AtomicBoolean closed = new AtomicBoolean();

  CatalogLease(CatalogState state, Runnable release) {
    this.state = state;
    this.release = release;
  }

  public CatalogState getState() {
    return state;
  }

  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      release.run();
    }
  }
}
