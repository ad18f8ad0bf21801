package dev.skipline.formats;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;

/**
 * Decodes BIG5 as PostgreSQL does, except for five of the codes that it replaces with U+FFFD. Those
 * get the characters of code page 950 and iconv. The JDK merges three of them with other codes.
 */
final class Big5Decoder extends CharsetDecoder {
  static final String CHARSET_NAME = "x-Big5-Solaris";

  private final CharsetDecoder delegate;

  Big5Decoder(Charset charset) {
    super(charset, 0.5f, 1);
    delegate = charset.newDecoder();
  }

  @Override
  protected CoderResult decodeLoop(ByteBuffer input, CharBuffer output) {
    int inputIndex = input.position();
    int outputStart = output.position();
    CoderResult result = delegate.decode(input, output, false);
    // Each character comes from one ASCII byte or from two bytes.
    for (int index = outputStart; index < output.position(); index++) {
      int leadByte = input.get(inputIndex++) & 0xff;
      if (leadByte >= 0x80) {
        int code = (leadByte << 8) | (input.get(inputIndex++) & 0xff);
        output.put(index, correctCharacter(code, output.get(index)));
      }
    }
    return result;
  }

  private static char correctCharacter(int code, char decoded) {
    return switch (code) {
      case 0xa15a -> '╴';
      case 0xa1fe -> '／';
      case 0xa240 -> '＼';
      default -> decoded;
    };
  }
}
