package dev.skipline.broker.admission;

import java.util.concurrent.atomic.AtomicBoolean;

/** The right to run admitted work. Closing it more than once has no effect. */
public interface Permit extends AutoCloseable {
  Permit NONE = () -> {};

  /** Returns a permit that runs {@code release} when it is first closed. */
  static Permit of(Runnable release) {
    AtomicBoolean isClosed = new AtomicBoolean();
    return () -> {
      if (isClosed.compareAndSet(false, true)) {
        release.run();
      }
    };
  }

  @Override
  void close();
}
