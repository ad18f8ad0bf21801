package dev.skipline.storage.encoding;

/**
 * A function of codes. A reader applies it before it expands runs or a frequent code to rows, so it
 * may get any code of the chunk, including one that no selected row has. It must read no sequence
 * in bulk, because the reader's buffers are in use.
 */
public interface CodeMapper {
  CodeMapper IDENTITY = (_, _) -> {};

  /** Replaces each of {@code codes[0..count)}. */
  void mapCodes(int[] codes, int count);

  /** Returns the mapper that replaces each code by its element of {@code table}. */
  static CodeMapper ofTable(int[] table) {
    return (codes, count) -> ArrayKernels.lookUpInts(codes, count, table);
  }

  default CodeMapper andThen(CodeMapper next) {
    return next.equals(IDENTITY)
        ? this
        : (codes, count) -> {
          mapCodes(codes, count);
          next.mapCodes(codes, count);
        };
  }
}
