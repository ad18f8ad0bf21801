package dev.skipline.broker.statement;

import dev.skipline.planner.database.Snapshot;
import java.util.concurrent.atomic.AtomicInteger;

/** A snapshot that closes with its last reference, so a cursor can outlive its transaction. */
public final class SharedSnapshot {
  final Snapshot snapshot;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  SharedSnapshot(Snapshot snapshot) {
    this.snapshot = snapshot;
  }

  public SharedSnapshot addReference() {
    referenceCount.incrementAndGet();
    return this;
  }

  public void releaseReference() {
    if (referenceCount.decrementAndGet() == 0) {
      snapshot.close();
    }
  }
}
