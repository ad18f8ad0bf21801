package dev.skipline.cluster.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** Cuts a COPY input into {@linkplain Piece pieces} on the broker, without decoding its values. */
public final class InputSplitter {
  private static final int GZIP_BUFFER_BYTES = 1 << 16;

  private InputSplitter() {}

  /**
   * Reads {@code input} and passes its pieces to {@code sink}.
   *
   * @param footer the Parquet footer that preceded {@code input}, or no bytes
   * @param scratchDirectory holds a Parquet file while its footer is awaited
   */
  public static void splitInput(
      InputStream input,
      byte[] footer,
      List<Column> columns,
      InputOptions options,
      Path scratchDirectory,
      PieceSink sink)
      throws IOException {
    try {
      switch (options.format()) {
        case PARQUET ->
            new ParquetSplitter(columns, options, sink).splitFile(input, footer, scratchDirectory);
        case BINARY -> BinarySplitter.splitRecords(input, columns, options, sink);
        case CSV, TEXT ->
            TextSplitter.splitRecords(openText(input, options), columns, options, sink);
      }
    } catch (EOFException _) {
      throw InputErrors.createFileError(options.fileName(), "the file is truncated");
    } catch (ZipException failure) {
      throw InputErrors.createFileError(
          options.fileName(), "invalid gzip data: " + failure.getMessage());
    } catch (CharacterCodingException _) {
      throw SqlException.of(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "%s: invalid byte sequence for the file's encoding",
          options.fileName());
    }
  }

  /** Reads the copy of the Parquet footer that the footer_length option announces. */
  public static byte[] readFooter(InputStream input, InputOptions options) throws IOException {
    ParquetFooter.checkLength(options.fileName(), options.footerLength());
    return input.readNBytes(options.footerLength());
  }

  /**
   * Returns {@code input} as UTF-8. A lenient input may be gzip data and have a byte order mark.
   */
  private static InputStream openText(InputStream input, InputOptions options) throws IOException {
    Charset encoding = options.encoding();
    PeekingStream text = new PeekingStream(input);
    if (options.dialect().isLenient()) {
      if (text.startsWith(new byte[] {0x1f, (byte) 0x8b})) {
        text = new PeekingStream(new GZIPInputStream(text, GZIP_BUFFER_BYTES));
      }
      for (Charset charset : List.of(UTF_8, StandardCharsets.UTF_16LE, StandardCharsets.UTF_16BE)) {
        byte[] byteOrderMark = "\ufeff".getBytes(charset);
        if (text.startsWith(byteOrderMark)) {
          text.skipNBytes(byteOrderMark.length);
          encoding = charset;
        }
      }
    }
    return encoding.equals(UTF_8) ? text : new TranscodingStream(text, encoding);
  }

  private static final class PeekingStream extends PushbackInputStream {
    PeekingStream(InputStream input) {
      super(input, 4);
    }

    boolean startsWith(byte[] prefix) throws IOException {
      byte[] actual = readNBytes(prefix.length);
      unread(actual);
      return Arrays.equals(actual, prefix);
    }
  }
}
