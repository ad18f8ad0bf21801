package dev.skipline.core.codec;

import com.google.protobuf.CodedOutputStream;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.TaskMemory;
import it.unimi.dsi.fastutil.objects.Reference2IntMap;
import it.unimi.dsi.fastutil.objects.Reference2IntMaps;
import it.unimi.dsi.fastutil.objects.Reference2IntOpenHashMap;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Output in one growing buffer or, for a message between nodes, in several. */
final class FieldOutput {
  static final int NOT_WRITTEN = -1;

  /** The top-level fields of a message. */
  static final int BODY_FIELD = 1;

  static final int PREFIX_FIELD = 2;

  /** A leaf's length is known only afterwards, so its varint is padded to this size. */
  private static final int LEAF_LENGTH_BYTES = 5;

  private static final int FIELD_BUFFER_BYTES = 128;

  /** A longer message is continued in new buffers instead of being copied to a larger one. */
  private static final int MAX_COPIED_BYTES = 256 << 10;

  private static final int MIN_SEGMENT_BYTES = 16 << 10;

  /** Must not be used within {@link #writeLeaf}. */
  final CodedOutputStream fields =
      CodedOutputStream.newInstance(
          new OutputStream() {
            @Override
            public void write(int value) {
              writeByte(value);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) {
              reserveBytes(length).put(bytes, offset, length);
            }
          },
          FIELD_BUFFER_BYTES);

  /** The number of hints that enclose the current field. Objects in a hint are not shared. */
  int hintDepth;

  /** Null if the output is one buffer whose bytes depend on values alone, not on identities. */
  private final @Nullable MessagePrefix prefix;

  private final List<ByteBuffer> segments = new ArrayList<>(0);
  private Reference2IntMap<Object> sharedIndexes = Reference2IntMaps.emptyMap();
  private ByteBuffer buffer = allocateBuffer(256);
  private long segmentBytes;
  private long overheadBytes;

  FieldOutput(@Nullable MessagePrefix prefix) {
    this.prefix = prefix;
  }

  <T> void writeRoot(int number, Class<T> type, T value) {
    try {
      RecordCodec.getCodec(type).writeField(this, number, value);
      fields.flush();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Writes the length and content of a bytes field, which {@code writer} puts in the buffers. */
  <T> void writeLeaf(BiConsumer<FieldOutput, T> writer, T value) throws IOException {
    fields.flush();
    int lengthPosition = reserveBytes(LEAF_LENGTH_BYTES).position();
    int lengthSegmentIndex = segments.size();
    buffer.position(lengthPosition + LEAF_LENGTH_BYTES);
    long start = segmentBytes + buffer.position();
    writer.accept(this, value);
    long length = segmentBytes + buffer.position() - start;
    ByteBuffer target =
        lengthSegmentIndex < segments.size() ? segments.get(lengthSegmentIndex) : buffer;
    for (int i = 0; i < LEAF_LENGTH_BYTES; i++) {
      int continuationBit = i < LEAF_LENGTH_BYTES - 1 ? 0x80 : 0;
      target.put(lengthPosition + i, (byte) ((length >>> (7 * i) & 0x7F) | continuationBit));
    }
  }

  /** A large read-only heap buffer becomes a part of the message, so many messages can share it. */
  void writeBuffer(ByteBuffer value) {
    if (prefix == null
        || !value.isReadOnly()
        || value.isDirect()
        || value.remaining() < MIN_SEGMENT_BYTES) {
      reserveBytes(value.remaining()).put(value.slice());
      return;
    }
    segmentBytes += buffer.position() + value.remaining();
    segments.add(buffer.flip());
    segments.add(value.slice());
    buffer = allocateBuffer(FIELD_BUFFER_BYTES);
  }

  /** Returns the little-endian buffer with room for {@code byteCount} more bytes. */
  ByteBuffer reserveBytes(long byteCount) {
    if (byteCount > buffer.remaining()) {
      growBuffer(byteCount);
    }
    return buffer;
  }

  private void growBuffer(long byteCount) {
    long required = buffer.position() + byteCount;
    if (segmentBytes + required > RecordCodec.MAX_MESSAGE_BYTES) {
      throw SqlException.of(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "message between nodes exceeds %d MiB",
          RecordCodec.MAX_MESSAGE_BYTES >> 20);
    }
    TaskMemory.chargeBuffer(prefix == null ? 3 * required : segmentBytes + required);
    if (prefix != null && segmentBytes + required > MAX_COPIED_BYTES) {
      segmentBytes += buffer.position();
      segments.add(buffer.flip());
      buffer = allocateBuffer(Math.max(byteCount + 256, MIN_SEGMENT_BYTES));
    } else {
      buffer = allocateBuffer(Math.max(2L * buffer.capacity(), required + 256)).put(buffer.flip());
    }
  }

  private static ByteBuffer allocateBuffer(long capacity) {
    return ByteBuffer.allocate((int) Math.min(capacity, RecordCodec.MAX_MESSAGE_BYTES))
        .order(ByteOrder.LITTLE_ENDIAN);
  }

  void writeByte(int value) {
    reserveBytes(1).put((byte) value);
  }

  void writeInt(int value) {
    reserveBytes(Integer.BYTES).putInt(value);
  }

  /** Records heap bytes that the decoded value takes beyond those written for it. */
  void addOverhead(long byteCount) {
    overheadBytes += byteCount;
  }

  /**
   * Returns the index that {@link #addShared} gave to this very object, or {@link #NOT_WRITTEN}.
   */
  int findShared(Object value) {
    return prefix == null
        ? NOT_WRITTEN
        : sharedIndexes.getOrDefault(value, prefix.sharedIndexes.getOrDefault(value, NOT_WRITTEN));
  }

  void addShared(Object value) {
    if (prefix != null && hintDepth == 0) {
      if (sharedIndexes.isEmpty()) {
        sharedIndexes = new Reference2IntOpenHashMap<>();
      }
      sharedIndexes.put(value, prefix.sharedIndexes.size() + sharedIndexes.size());
    }
  }

  Reference2IntMap<Object> getSharedIndexes() {
    return sharedIndexes;
  }

  ByteBuffer finish() {
    return buffer.flip();
  }

  EncodedMessage finishMessage() {
    long byteCount = segmentBytes + buffer.position();
    segments.add(buffer.flip());
    return new EncodedMessage(segments, byteCount, byteCount + overheadBytes);
  }
}
