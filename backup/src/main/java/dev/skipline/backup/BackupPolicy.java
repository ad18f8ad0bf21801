package dev.skipline.backup;

import java.time.Duration;

/** The tuning constants of backups and restores. */
final class BackupPolicy {
  /** The files that each storage node transfers at once. */
  static final int FILES_PER_NODE = 4;

  /** The objects that a command itself reads or deletes at once. */
  static final int OBJECTS_PER_COMMAND = 16;

  /** After this many failures in a row, a node gets no more files in the current round. */
  static final int MAX_CONSECUTIVE_FAILURES = 3;

  static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
  static final Duration INVENTORY_TIMEOUT = Duration.ofSeconds(30);
  static final Duration LOCK_RENEWAL_INTERVAL = Duration.ofSeconds(10);

  /** Others ignore a lock that is this old. Its holder stops relying on it in half the time. */
  static final Duration LOCK_TIMEOUT = Duration.ofMinutes(2);

  /** The size of the Raft entries in which a restore stages its catalog. */
  static final int STAGED_PIECE_BYTES = 1 << 20;

  private BackupPolicy() {}
}
