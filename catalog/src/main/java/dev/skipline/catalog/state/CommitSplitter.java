package dev.skipline.catalog.state;

import dev.skipline.storage.part.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Divides a commit into commands that each fit a Raft entry. Only the last one changes a table. */
public final class CommitSplitter {
  /** Well below the limit of an entry, so that a piece does not hold up other commands for long. */
  private static final long MAX_PIECE_BYTES = 2 << 20;

  // Upper estimates of encoded sizes.
  private static final int REFERENCE_BYTES = 48;
  private static final int PART_BYTES = 96;
  private static final int FILE_BYTES = 64;
  private static final int LOAD_NUMBER_BYTES = 8;

  private CommitSplitter() {}

  public static List<CatalogCommand> splitCommit(Commit commit) {
    return splitCommit(commit, 1);
  }

  /** Splits one of {@code commitCount} commits whose last commands share an entry. */
  public static List<CatalogCommand> splitCommit(Commit commit, int commitCount) {
    var removed = splitList(commit.removedParts(), _ -> REFERENCE_BYTES);
    var added = splitList(commit.addedParts(), CommitSplitter::estimateBytes);
    var retained = splitList(commit.retainedParts(), CommitSplitter::estimateBytes);
    long byteCount =
        (long) REFERENCE_BYTES * commit.removedParts().size()
            + Stream.concat(commit.addedParts().stream(), commit.retainedParts().stream())
                .mapToLong(CommitSplitter::estimateBytes)
                .sum();
    if (byteCount <= MAX_PIECE_BYTES / commitCount) {
      return List.of(commit);
    }
    List<CatalogCommand> commands = new ArrayList<>();
    long writeId = commit.writeId();
    removed.forEach(parts ->
        commands.add(
            new CatalogCommand.StageParts(writeId, commands.size(), parts, List.of(), List.of())));
    added.forEach(parts ->
        commands.add(
            new CatalogCommand.StageParts(writeId, commands.size(), List.of(), parts, List.of())));
    retained.forEach(parts ->
        commands.add(
            new CatalogCommand.StageParts(writeId, commands.size(), List.of(), List.of(), parts)));
    commands.add(
        new CatalogCommand.PublishCommit(
            commit.withParts(List.of(), List.of(), List.of()), commands.size()));
    return commands;
  }

  private static long estimateBytes(Part part) {
    return PART_BYTES
        + FILE_BYTES * (part.segments().size() + 2L)
        + (long) LOAD_NUMBER_BYTES * part.loadNumbers().size();
  }

  private static <T> List<List<T>> splitList(List<T> items, ToLongFunction<T> estimateBytes) {
    List<List<T>> pieces = new ArrayList<>();
    long pieceBytes = 0;
    for (T item : items) {
      pieceBytes += estimateBytes.applyAsLong(item);
      if (pieces.isEmpty() || pieceBytes > MAX_PIECE_BYTES) {
        pieces.add(new ArrayList<>());
        pieceBytes = estimateBytes.applyAsLong(item);
      }
      pieces.getLast().add(item);
    }
    return pieces;
  }
}
