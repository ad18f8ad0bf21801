package dev.skipline.catalog.state;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import org.jspecify.annotations.Nullable;

/** The error of shards that have resolved one name to different tables. */
public final class ShardConflict {
  private static final String CONFLICT_TEXT = "began before and after another table took the name";

  private ShardConflict() {}

  public static SqlException createError(String loadId, String tableName) {
    return SqlException.of(
        SqlState.SERIALIZATION_FAILURE,
        "the shards of load \"%s\" %s \"%s\", so nothing was loaded; repeat all of them",
        loadId,
        CONFLICT_TEXT,
        tableName);
  }

  /** Returns whether {@code message} is that of this error, which only a new resolution ends. */
  public static boolean isConflict(@Nullable String message) {
    return message != null && message.contains(CONFLICT_TEXT);
  }
}
