package dev.skipline.engine.collect;

import dev.skipline.core.vector.TextVector;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.io.LittleEndian;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;

/** A serialized string: a length byte, or 255 and the length as a long, then the bytes. */
public final class TextEntries {
  private static final int LONG_LENGTH_MARKER = 255;

  private TextEntries() {}

  public static int countBytes(int length) {
    return length + (length < LONG_LENGTH_MARKER ? 1 : 1 + Long.BYTES);
  }

  public static void writeEntry(TextVector text, int row, byte[] target, int offset) {
    writeEntry(text.bytes(), text.starts()[row], text.getLength(row), target, offset);
  }

  /** Appends the entry of {@code bytes[0..length)} to {@code target}. */
  static void appendEntry(byte[] bytes, int length, ByteArrayList target) {
    int offset = target.size();
    if (offset + countBytes(length) > target.elements().length) {
      target.ensureCapacity(2 * offset + countBytes(length));
    }
    target.size(offset + countBytes(length));
    writeEntry(bytes, 0, length, target.elements(), offset);
  }

  private static void writeEntry(byte[] bytes, int start, int length, byte[] target, int offset) {
    target[offset] = (byte) Math.min(length, LONG_LENGTH_MARKER);
    if (length >= LONG_LENGTH_MARKER) {
      LittleEndian.putLong(target, offset + 1, length);
    }
    Vectors.copyText(bytes, start, target, offset + countBytes(length) - length, length);
  }

  /** Returns the size of the entry at {@code offset}, its length field included. */
  public static int readSize(byte[] entries, int offset) {
    return countBytes(readLength(entries, offset));
  }

  public static int readLength(byte[] entries, int offset) {
    int length = entries[offset] & 0xff;
    return length < LONG_LENGTH_MARKER ? length : (int) LittleEndian.getLong(entries, offset + 1);
  }

  static int countEntries(byte[] entries, int from, int to) {
    int count = 0;
    for (int offset = from; offset < to; offset += readSize(entries, offset)) {
      count++;
    }
    return count;
  }
}
