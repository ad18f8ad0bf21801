package dev.skipline.engine.scan;

import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.radix.RadixAggregation;
import dev.skipline.engine.radix.RadixBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Adds the selected rows of one worker's chunks to a {@link RadixAggregation}. */
final class ChunkScatterer {
  private final RadixAggregation aggregation;
  private final ChunkReader reader;
  private final RadixBuffer buffer;
  private final KeyHasher keys;
  private final List<ChunkExpression> values;
  private final BlockSplitter splitter;

  ChunkScatterer(RadixAggregation aggregation, ChunkReader reader) {
    this.aggregation = aggregation;
    this.reader = reader;
    buffer = aggregation.openBuffer();
    keys = new KeyHasher(aggregation.getKeys(), reader, aggregation.getKeyWords());
    values = ChunkExpression.compileAll(aggregation.listValues(), reader);
    splitter =
        BlockSplitter.forBufferedExpressions(
            Stream.concat(keys.listExpressions().stream(), values.stream()).toList());
  }

  void addGroups(Aggregator aggregator) {
    aggregator.visitPartialBatches(Aggregator.TRANSIENT_BATCH_ROWS, buffer::addPartial);
    buffer.compactIfGrown();
  }

  void addRows(RowSelection selection) {
    int rowCount = selection.countRows();
    reader.setSelectedPages(selection.getPages());
    keys.prepareChunk(rowCount);
    values.forEach(value -> value.prepareChunk(rowCount));
    selection.forEachBlock(splitter, this::addBlock);
  }

  private void addBlock(RowBlock block) {
    long[] hashes = keys.hashRows(block);
    List<Vector> columns = new ArrayList<>(keys.getEncodedKeys());
    values.forEach(value -> columns.add(value.readTransient(block)));
    buffer.addRows(new Batch(block.getCount(), columns), hashes);
    buffer.compactIfGrown();
  }

  void finishRows() {
    aggregation.finishBuffer(buffer);
  }
}
