package dev.skipline.broker.cache;

import static java.util.Objects.requireNonNull;

import dev.skipline.broker.read.ScanStream;
import dev.skipline.engine.plan.ScanOutput;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the scans of one grouping, and owns the one whose partials stay on the storage nodes. */
final class PartialReceiver implements AutoCloseable {
  private final ScanOutput.Groups groups;
  private final BooleanSupplier stopCondition;

  /** Open until {@link #takeRemoteStream}. */
  private @Nullable ScanStream remoteStream;

  private boolean exceedsGroupLimit;

  /** {@code stopCondition} is true once the consumer needs no further partials. */
  PartialReceiver(ScanOutput.Groups groups, BooleanSupplier stopCondition) {
    this.groups = groups;
    this.stopCondition = stopCondition;
  }

  /** Lets the partials of {@code stream} stay on storage nodes, unless those of another do. */
  void allowRemoteMerge(ScanStream stream) {
    if (remoteStream == null) {
      stream.allowRemoteMerge(groups);
    }
  }

  /** Returns whether {@code consumer} received all partials, with none left on storage nodes. */
  boolean drainStream(ScanStream stream, Consumer<ScanStream.Partial> consumer) {
    boolean isRemote = false;
    try {
      for (ScanStream.Partial partial = stream.readPartial();
          partial != null;
          partial = stream.readPartial()) {
        consumer.accept(partial);
        if (hasStopped()) {
          return false;
        }
      }
      exceedsGroupLimit |= stream.exceedsGroupLimit();
      isRemote = !exceedsGroupLimit && stream.hasRemotePartials();
      return !exceedsGroupLimit && !isRemote;
    } finally {
      if (isRemote) {
        remoteStream = stream;
      } else {
        stream.close();
      }
    }
  }

  /** Whether the partials will remain incomplete. */
  boolean hasStopped() {
    return exceedsGroupLimit || stopCondition.getAsBoolean();
  }

  boolean hasRemoteStream() {
    return remoteStream != null;
  }

  /** Requires {@link #hasRemoteStream}. The caller then owns the stream. */
  ScanStream takeRemoteStream() {
    ScanStream stream = requireNonNull(remoteStream);
    remoteStream = null;
    return stream;
  }

  @Override
  public void close() {
    if (remoteStream != null) {
      remoteStream.close();
    }
  }
}
