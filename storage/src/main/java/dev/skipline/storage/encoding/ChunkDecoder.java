package dev.skipline.storage.encoding;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.Representation;
import dev.skipline.storage.io.ByteCursor;
import dev.skipline.storage.io.ChecksummedFile;
import dev.skipline.storage.io.Corruption;

/**
 * Opens column chunks. A descriptor is the encoded size, a tag, {@link RowCodes} and the tag's
 * fields.
 */
public final class ChunkDecoder {
  static final int NULL_TAG = 0;
  static final int LONG_TAG = 1;
  static final int DOUBLE_TAG = 2;
  static final int DICTIONARY_TEXT_TAG = 3;
  static final int PATTERN_TEXT_TAG = 4;
  static final int HEAP_TEXT_TAG = 5;

  /**
   * What a descriptor says about the position of its chunk's data.
   *
   * @param byteCount the size of the data, with the chunk's share of a dictionary
   * @param dictionaryId equal in the chunks that share a text dictionary; negative without one
   * @param codesOffset with such a dictionary, the start of the codes; the greatest int if they
   *     take no bytes
   */
  public record Placement(int byteCount, int dictionaryId, int codesOffset) {}

  private ChunkDecoder() {}

  public static Placement readPlacement(
      ChecksummedFile file, int offset, int length, int rowCount) {
    ByteCursor descriptor = new ByteCursor(file.readBytes(offset, length), 0, length);
    int byteCount = descriptor.readVarInt() - descriptor.getRemaining();
    if (descriptor.readByte() != DICTIONARY_TEXT_TAG) {
      return new Placement(byteCount, -1, 0);
    }
    var _ = RowCodes.open(file, descriptor, rowCount, byteCount);
    return new Placement(byteCount, descriptor.readVarInt(), descriptor.getLeastOffset());
  }

  /** Opens the chunk whose descriptor is the {@code length} bytes at {@code offset}. */
  public static ColumnChunk openChunk(
      ChecksummedFile file, int offset, int length, int rowCount, Representation representation) {
    return new GuardedChunk(
        GuardedChunk.runDecoder(
            () -> decodeDescriptor(file, offset, length, rowCount, representation)));
  }

  private static ColumnChunk decodeDescriptor(
      ChecksummedFile file, int offset, int length, int rowCount, Representation representation) {
    ByteCursor descriptor = new ByteCursor(file.readBytes(offset, length), 0, length);
    int byteCount = descriptor.readVarInt();
    int tag = descriptor.readByte();
    if (tag == NULL_TAG) {
      return createNullChunk(file, rowCount, representation);
    }
    Representation stored =
        switch (tag) {
          case LONG_TAG -> Representation.LONG;
          case DOUBLE_TAG -> Representation.DOUBLE;
          default -> Representation.TEXT;
        };
    if (stored != representation) {
      throw SqlException.of(
          SqlState.INTERNAL_ERROR, "cannot read a %s column chunk as %s", stored, representation);
    }
    RowCodes codes = RowCodes.open(file, descriptor, rowCount, byteCount);
    return switch (tag) {
      case LONG_TAG, DOUBLE_TAG -> openNumbers(file, descriptor, codes, tag == DOUBLE_TAG);
      case DICTIONARY_TEXT_TAG -> openDictionaryText(file, descriptor, codes);
      case PATTERN_TEXT_TAG -> {
        PatternText text = new PatternText(file, descriptor, rowCount, codes.sequence());
        yield new DirectTextChunk(codes, text, text.getPattern());
      }
      case HEAP_TEXT_TAG ->
          new DirectTextChunk(codes, new HeapText(file, descriptor, rowCount), null);
      default -> throw Corruption.createError("unknown column encoding " + tag);
    };
  }

  /** Returns a chunk of {@code rowCount} NULLs, which reads nothing from {@code file}. */
  public static ColumnChunk createNullChunk(
      ChecksummedFile file, int rowCount, Representation representation) {
    RowCodes codes = RowCodes.ofNulls(file, rowCount);
    return switch (representation) {
      case LONG -> new NumberChunk(codes, 0, 1, null, null);
      case DOUBLE -> new NumberChunk(codes, 0, 1, null, new DoubleFormat(false, 0));
      case TEXT ->
          new DictionaryTextChunk(
              codes, ColumnChunk.NO_SHARED_DICTIONARY, new HeapText(file, codes.sequence(), 0, 0));
      case OBJECT -> throw new IllegalArgumentException("OBJECT columns are not stored");
    };
  }

  private static ColumnChunk openNumbers(
      ChecksummedFile file, ByteCursor descriptor, RowCodes codes, boolean isDouble) {
    long base = descriptor.readSignedVarLong();
    long divisor = descriptor.readVarLong();
    Corruption.check(divisor > 0, "divisor is not positive");
    LongSequence dictionary =
        descriptor.readByte() == 0
            ? null
            : LongSequence.open(file, descriptor, getDictionarySize(codes));
    return new NumberChunk(
        codes,
        base,
        divisor,
        dictionary,
        isDouble ? DoubleFormat.fromByte(descriptor.readByte()) : null);
  }

  private static ColumnChunk openDictionaryText(
      ChecksummedFile file, ByteCursor descriptor, RowCodes codes) {
    int dictionaryId = descriptor.readVarInt();
    int size = getDictionarySize(codes);
    TextSequence entries =
        descriptor.readByte() == PATTERN_TEXT_TAG
            ? new PatternText(file, descriptor, size, LongSequence.open(file, descriptor, size))
            : new HeapText(file, descriptor, size);
    return new DictionaryTextChunk(codes, dictionaryId, entries);
  }

  private static int getDictionarySize(RowCodes codes) {
    Corruption.check(
        codes.minCode() >= 0
            && codes.minCode() <= codes.maxCode()
            && codes.maxCode() < codes.nullCode()
            && codes.nullCode() <= ColumnChunk.MAX_ROWS,
        "dictionary codes are out of range");
    return (int) codes.nullCode();
  }
}
