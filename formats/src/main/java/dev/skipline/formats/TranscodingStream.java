package dev.skipline.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.Reader;
import java.io.Writer;
import java.nio.ByteBuffer;

/** Converts a stream to UTF-8. An invalid byte sequence throws instead of being replaced. */
final class TranscodingStream extends InputStream {
  private final TextEncoding encoding;
  private final Reader reader;
  private final char[] characters = new char[1 << 14];
  private final ByteArrayOutputStream encoded = new ByteArrayOutputStream();
  private final Writer writer = new OutputStreamWriter(encoded, UTF_8);
  private ByteBuffer pending = ByteBuffer.allocate(0);

  TranscodingStream(InputStream input, TextEncoding encoding) {
    this.encoding = encoding;
    reader = new InputStreamReader(input, encoding.createDecoder());
  }

  @Override
  public int read() throws IOException {
    return fillBuffer() ? pending.get() & 0xff : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (!fillBuffer()) {
      return -1;
    }
    int count = Math.min(length, pending.remaining());
    pending.get(target, offset, count);
    return count;
  }

  private boolean fillBuffer() throws IOException {
    while (!pending.hasRemaining()) {
      int count = reader.read(characters);
      if (count < 0) {
        return false;
      }
      encoding.replaceCharacters(characters, count);
      encoded.reset();
      writer.write(characters, 0, count);
      writer.flush();
      pending = ByteBuffer.wrap(encoded.toByteArray());
    }
    return true;
  }
}
