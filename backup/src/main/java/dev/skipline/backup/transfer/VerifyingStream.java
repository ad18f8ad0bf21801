package dev.skipline.backup.transfer;

import dev.skipline.catalog.files.LocalFile;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * A file's content, read piece by piece. A damaged file fails with DATA_CORRUPTED before its last
 * piece is returned, so no consumer ever has all of its bytes.
 */
final class VerifyingStream extends InputStream {
  /** Is called with ascending offsets, and returns fewer bytes than a piece only at the end. */
  interface PieceSource {
    byte[] readPiece(long offset) throws IOException;
  }

  private final LocalFile file;
  private final String name;
  private final PieceSource source;
  private final CRC32C checksum = new CRC32C();
  private final CRC32 fingerprint = new CRC32();
  private long offset;
  private byte[] piece = {};
  private int pieceIndex;

  VerifyingStream(LocalFile file, String name, PieceSource source) {
    this.file = file;
    this.name = name;
    this.source = source;
  }

  /** Returns the next piece, or an empty array at the end. */
  byte[] readPiece() throws IOException {
    if (offset == file.byteCount()) {
      return new byte[0];
    }
    byte[] content = source.readPiece(offset);
    checksum.update(content);
    fingerprint.update(content);
    long end = offset + content.length;
    if (content.length != Math.min(BackupProtocol.PIECE_BYTES, file.byteCount() - offset)
        || (end == file.byteCount() && !matchesIdentity())) {
      throw SqlException.of(
          SqlState.DATA_CORRUPTED, "%s does not match its length or checksum", name);
    }
    offset = end;
    return content;
  }

  /** A fingerprint is the file's CRC32C or its CRC-32. */
  private boolean matchesIdentity() {
    return (int) checksum.getValue() == file.checksum()
        && (file.fingerprint() == file.checksum()
            || file.fingerprint() == (int) fingerprint.getValue());
  }

  /** Writes whole pieces instead of the 16 KiB of the default. */
  @Override
  public long transferTo(OutputStream output) throws IOException {
    long startOffset = offset - (piece.length - pieceIndex);
    output.write(piece, pieceIndex, piece.length - pieceIndex);
    pieceIndex = piece.length;
    while (offset < file.byteCount()) {
      output.write(readPiece());
    }
    return offset - startOffset;
  }

  @Override
  public int read() throws IOException {
    byte[] single = new byte[1];
    return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
  }

  @Override
  public int read(byte[] target, int targetOffset, int length) throws IOException {
    if (pieceIndex == piece.length) {
      piece = readPiece();
      pieceIndex = 0;
    }
    int count = Math.min(length, piece.length - pieceIndex);
    System.arraycopy(piece, pieceIndex, target, targetOffset, count);
    pieceIndex += count;
    return piece.length == 0 ? -1 : count;
  }
}
