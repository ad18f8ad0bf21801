package dev.skipline.backup;

import dev.skipline.backup.store.ObjectStore;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;

/** An object whose deletion lets an expiration write its lock and list in a full location. */
final class SpaceReserve {
  static final String KEY = "space-reserve";

  /** The keys of a deletion list that fits in the reserve. */
  static final int MAX_KEY_COUNT = 1000;

  private static final int BYTE_COUNT = 256 << 10;

  private SpaceReserve() {}

  /** Does nothing if the reserve exists or does not fit. */
  static void createReserve(ObjectStore store) {
    try {
      if (!store.hasObject(KEY)) {
        // A file system may compress or omit zeros.
        byte[] content = new byte[BYTE_COUNT];
        ThreadLocalRandom.current().nextBytes(content);
        store.writeObject(KEY, content);
      }
    } catch (IOException _) {
      // The next command tries again.
    }
  }

  /** Deletes the reserve after {@code writeFailure}, and throws that if the deletion fails too. */
  static void releaseReserve(ObjectStore store, IOException writeFailure) throws IOException {
    try {
      store.deleteObject(KEY);
    } catch (IOException failure) {
      writeFailure.addSuppressed(failure);
      throw writeFailure;
    }
  }
}
