package dev.skipline.engine.dense;

import dev.skipline.core.vector.Batch;
import dev.skipline.storage.encoding.KeyRange;
import org.jspecify.annotations.Nullable;

/** The argument of one input in a block of rows, which is decoded only in the form that is used. */
public interface SlotArgument {
  /** Returns the values; no column if only the rows are counted. */
  Batch readValues();

  /** Returns the range of the argument if it is a narrow column with no NULL in these rows. */
  default @Nullable KeyRange findKeyRange() {
    return null;
  }

  /** Returns the offsets in {@link #findKeyRange}, in an array that other arguments may share. */
  default int[] readOffsets() {
    throw new UnsupportedOperationException("the argument has no key range");
  }
}
