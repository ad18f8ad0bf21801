package dev.skipline.benchmark.data;

import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/** The rows of one of the {@code fileCount} files, of about equal size, that hold a load. */
public record LoadFile(Dataset dataset, int loadIndex, int fileIndex, int fileCount) {
  private static final int MAX_SINGLE_FILE_ROWS = 10_000_000;

  /** Returns one shard's files. A large or sharded load has a file per Parquet row group. */
  public static List<LoadFile> listFiles(
      Dataset dataset, int loadIndex, int shardIndex, int shardCount) {
    int filesPerShard =
        shardCount == 1 && dataset.rowsPerLoad() <= MAX_SINGLE_FILE_ROWS
            ? 1
            : Math.ceilDiv(
                dataset.getBlockCount(loadIndex),
                ParquetLoadWriter.BLOCKS_PER_ROW_GROUP * shardCount);
    return IntStream.range(shardIndex * filesPerShard, (shardIndex + 1) * filesPerShard)
        .mapToObj(index -> new LoadFile(dataset, loadIndex, index, filesPerShard * shardCount))
        .toList();
  }

  String getName(String table) {
    return dataset.getLoadId(table, loadIndex)
        + (fileCount == 1 ? "" : "-%04d".formatted(fileIndex));
  }

  int getBlockCount() {
    return getFirstBlock(fileIndex + 1) - getFirstBlock(fileIndex);
  }

  GeneratedBlock createBlock(int blockIndex) {
    return dataset.createBlock(loadIndex, getFirstBlock(fileIndex) + blockIndex);
  }

  Iterator<GeneratedBlock> iterateBlocks() {
    return IntStream.range(0, getBlockCount()).mapToObj(this::createBlock).iterator();
  }

  public long countRows() {
    return IntStream.range(0, getBlockCount())
        .mapToLong(index -> createBlock(index).rowCount())
        .sum();
  }

  private int getFirstBlock(int index) {
    return (int) ((long) dataset.getBlockCount(loadIndex) * index / fileCount);
  }
}
