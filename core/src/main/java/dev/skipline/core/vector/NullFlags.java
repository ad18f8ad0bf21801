package dev.skipline.core.vector;

import org.jspecify.annotations.Nullable;

/** Operations on the optional NULL flags of vectors. */
final class NullFlags {
  private NullFlags() {}

  static boolean @Nullable [] selectRows(boolean @Nullable [] nulls, int[] rows, int count) {
    if (nulls == null) {
      return null;
    }
    boolean[] selected = new boolean[count];
    for (int i = 0; i < count; i++) {
      selected[i] = nulls[rows[i]];
    }
    return selected;
  }
}
