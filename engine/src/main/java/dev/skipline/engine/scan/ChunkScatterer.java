package dev.skipline.engine.scan;

import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.collect.NumericText;
import dev.skipline.engine.radix.RadixAggregation;
import dev.skipline.engine.radix.RadixBuffer;
import java.util.ArrayList;
import java.util.BitSet;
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

  /** The indexes of the strings that are added as words. Each change of form costs new pages. */
  private final BitSet packedValues = new BitSet();

  ChunkScatterer(RadixAggregation aggregation, ChunkReader reader) {
    this.aggregation = aggregation;
    this.reader = reader;
    buffer = aggregation.openBuffer();
    keys = new KeyHasher(aggregation.getKeys(), reader, aggregation.getKeyWords());
    values = ChunkExpression.compileAll(aggregation.listValues(), reader);
    for (int index = 0; index < values.size(); index++) {
      packedValues.set(index, aggregation.acceptsNumericText(index));
    }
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
    for (int index = 0; index < values.size(); index++) {
      columns.add(
          packedValues.get(index)
              ? readPacked(index, block)
              : values.get(index).readTransient(block));
    }
    buffer.addRows(new Batch(block.getCount(), columns), hashes);
    buffer.compactIfGrown();
  }

  /** Returns strings, now and from then on, if one is not numeric. */
  private Vector readPacked(int index, RowBlock block) {
    LongVector packed = values.get(index).readNumericText(block);
    if (packed != null) {
      return packed;
    }
    TextVector text = (TextVector) values.get(index).readTransient(block);
    long[] words = new long[text.size()];
    packedValues.set(index, NumericText.packRows(text, words));
    return packedValues.get(index) ? new LongVector(text.size(), words, text.nulls()) : text;
  }

  void finishRows() {
    aggregation.finishBuffer(buffer);
  }
}
