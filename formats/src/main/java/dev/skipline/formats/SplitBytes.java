package dev.skipline.formats;

/** The bytes of an {@link InputSplit}. */
public interface SplitBytes {
  /** Throws DATA_CORRUPTED instead of copying bytes that have changed since they were stored. */
  void copyBytes(long offset, byte[] target, int targetOffset, int length);

  default byte[] readBytes(long offset, int length) {
    byte[] bytes = new byte[length];
    copyBytes(offset, bytes, 0, length);
    return bytes;
  }
}
