package dev.skipline.cluster.input;

/** Receives the pieces that an input is cut into. */
public interface PieceSink {
  /** Appends {@code bytes[start..end)} to the current piece. */
  void appendBytes(byte[] bytes, int start, int end);

  /** Returns whether the current piece should end at the next possible position. */
  boolean isPieceFull();

  /** Ends the current piece, whose bytes {@code piece} describes. */
  void finishPiece(Piece piece);
}
