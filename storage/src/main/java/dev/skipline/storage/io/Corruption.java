package dev.skipline.storage.io;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.zip.CRC32C;

/** Checks of stored data. */
public final class Corruption {
  private Corruption() {}

  /** Throws DATA_CORRUPTED with {@code problem} unless {@code isValid}. */
  public static void check(boolean isValid, String problem) {
    if (!isValid) {
      throw createError(problem);
    }
  }

  public static SqlException createError(String problem) {
    return new SqlException(SqlState.DATA_CORRUPTED, problem);
  }

  /** Refuses an intact file of another format version, which must not be repaired as corrupt. */
  public static void checkVersion(String fileKind, int version, int supportedVersion) {
    if (version != supportedVersion) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s has format version %d, but only version %d is supported",
          fileKind,
          version,
          supportedVersion);
    }
  }

  /** Returns the CRC32C of {@code length} bytes at {@code offset}. */
  public static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
