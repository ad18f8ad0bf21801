package dev.skipline.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Column;
import dev.skipline.core.task.TaskMemory;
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
import java.util.function.UnaryOperator;

/**
 * Cuts a COPY input into {@linkplain InputSplit splits} on the broker, without decoding its values.
 */
public final class InputSplitter {

  private InputSplitter() {}

  /**
   * Reads {@code input} and passes its splits to {@code sink}.
   *
   * @param observeDecompressed wraps the decompressed bytes of {@code input}, if it is compressed
   * @param footer the Parquet footer that preceded {@code input}, or no bytes
   * @param scratchDirectory holds a Parquet file while its footer is awaited
   * @param memory is charged for long rows, and for decompression and metadata until it is closed
   * @param report receives the decisions about the input as a whole
   */
  public static void splitInput(
      InputStream input,
      UnaryOperator<InputStream> observeDecompressed,
      byte[] footer,
      List<Column> columns,
      InputOptions options,
      Path scratchDirectory,
      MemoryBudget memory,
      InputReport report,
      SplitSink sink)
      throws IOException {
    TaskMemory.callBound(
        memory,
        () -> {
          try {
            switch (options.format()) {
              case PARQUET ->
                  new ParquetSplitter(columns, options, memory, report, sink)
                      .splitFile(input, footer, scratchDirectory);
              case BINARY -> BinarySplitter.splitRecords(input, columns, options, report, sink);
              case CSV, TEXT ->
                  TextSplitter.splitRecords(
                      openText(input, observeDecompressed, options, memory),
                      columns,
                      options,
                      report,
                      sink);
            }
          } catch (EOFException _) {
            throw InputErrors.createFileError(options.fileName(), "the file is truncated");

          } catch (CharacterCodingException _) {
            throw SqlException.of(
                SqlState.CHARACTER_NOT_IN_REPERTOIRE,
                "%s: invalid byte sequence for the file's encoding",
                options.fileName());
          } catch (IOException failure) {
            throw SqlException.fromIoFailure(
                options.fileName() + ": cannot read the input", failure);
          }
          return null;
        });
  }

  /** Reads the copy of the Parquet footer that the footer_length option announces. */
  public static byte[] readFooter(InputStream input, InputOptions options, MemoryBudget memory)
      throws IOException {
    ParquetFooter.checkLength(options.fileName(), options.footerLength());
    memory.reserveBytes(options.footerLength());
    return input.readNBytes(options.footerLength());
  }

  /**
   * Returns {@code input} as UTF-8. A lenient input may be compressed and have a byte order mark.
   */
  private static InputStream openText(
      InputStream input,
      UnaryOperator<InputStream> observeDecompressed,
      InputOptions options,
      MemoryBudget memory)
      throws IOException {
    TextEncoding encoding = options.encoding();
    PeekingStream text = new PeekingStream(input);
    if (options.dialect().isLenient()) {
      InputStream content =
          Decompression.openStream(text, text.peekBytes(Decompression.SIGNATURE_BYTES), memory);
      if (!content.equals(text)) {
        text = new PeekingStream(observeDecompressed.apply(content));
      }
      if (text.startsWith(new byte[] {'P', 'K', 3, 4})) {
        throw InputErrors.createFileError(
            options.fileName(),
            "the file is a ZIP archive or a spreadsheet; extract it or save it as CSV");
      }
      for (Charset charset : List.of(UTF_8, StandardCharsets.UTF_16LE, StandardCharsets.UTF_16BE)) {
        byte[] byteOrderMark = "\ufeff".getBytes(charset);
        if (text.startsWith(byteOrderMark)) {
          text.skipNBytes(byteOrderMark.length);
          encoding = new TextEncoding(charset);
        }
      }
      if (text.peekBytes(1).length == 0) {
        throw InputErrors.createFileError(
            options.fileName(), "the file is empty; it needs at least a header");
      }
    }
    return encoding.charset().equals(UTF_8) ? text : new TranscodingStream(text, encoding);
  }

  private static final class PeekingStream extends PushbackInputStream {
    PeekingStream(InputStream input) {
      super(input, Decompression.SIGNATURE_BYTES);
    }

    boolean startsWith(byte[] prefix) throws IOException {
      return Arrays.equals(peekBytes(prefix.length), prefix);
    }

    byte[] peekBytes(int length) throws IOException {
      byte[] bytes = readNBytes(length);
      unread(bytes);
      return bytes;
    }
  }
}
