package dev.skipline.storage.io;

/** Tells a thread's scheduler when a read of a {@link ChecksummedFile} waits for the disk. */
public interface DiskWaitListener {
  /** The listener of the current thread, if it has one. */
  ScopedValue<DiskWaitListener> CURRENT = ScopedValue.newInstance();

  static DiskWaitListener getCurrent() {
    return CURRENT.orElse(() -> {});
  }

  void beginWait();

  default void endWait() {}
}
