package dev.skipline.server.pgwire;

import dev.skipline.core.error.SqlException;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;

/** Splits a client's bytes into messages: a type byte, a length that counts itself, and a body. */
final class MessageReader {
  /** The limit on any message but CopyData, whose body is streamed. */
  static final int MAX_MESSAGE_BYTES = 16 << 20;

  /** The limit on messages before authentication. */
  static final int MAX_LOGIN_MESSAGE_BYTES = 10_000;

  private static final int HEADER_BYTES = 5;

  private final DataInputStream input;
  private int remainingBytes;

  MessageReader(InputStream input) {
    this.input = new DataInputStream(new BufferedInputStream(input, 4096));
  }

  /** Reads a message that has no type byte: a startup, TLS or cancel request. */
  MessageBody readStartupMessage() throws IOException {
    readLength();
    return readBody(MAX_LOGIN_MESSAGE_BYTES);
  }

  /** Skips the unread part of the previous message and returns the type of the next. */
  int readHeader() throws IOException {
    input.skipNBytes(remainingBytes);
    remainingBytes = 0;
    input.mark(HEADER_BYTES);
    try {
      int type = input.readUnsignedByte();
      readLength();
      return type;
    } catch (SqlException cancellation) {
      input.reset();
      throw cancellation;
    }
  }

  int getBodyLength() {
    return remainingBytes;
  }

  MessageBody readBody() throws IOException {
    return readBody(MAX_MESSAGE_BYTES);
  }

  /** Memory grows with the bytes received, not with the length that the header claims. */
  MessageBody readBody(int maxBytes) throws IOException {
    if (remainingBytes > maxBytes) {
      throw new ProtocolException(
          "message of " + remainingBytes + " bytes exceeds the limit of " + maxBytes + " bytes");
    }
    byte[] bytes = input.readNBytes(remainingBytes);
    if (bytes.length < remainingBytes) {
      throw new EOFException();
    }
    remainingBytes = 0;
    return new MessageBody(bytes);
  }

  boolean hasUnreadBody() {
    return remainingBytes > 0;
  }

  /** Reads at least one byte of the current body. */
  int readBodyPart(byte[] target, int offset, int length) throws IOException {
    int count = input.read(target, offset, Math.min(length, remainingBytes));
    if (count < 0) {
      throw new EOFException();
    }
    remainingBytes -= count;
    return count;
  }

  private void readLength() throws IOException {
    int length = input.readInt();
    if (length < Integer.BYTES) {
      throw new ProtocolException("invalid message length " + length);
    }
    remainingBytes = length - Integer.BYTES;
  }
}
