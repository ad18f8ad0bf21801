package dev.skipline.formats;

import dev.skipline.core.schema.Column;
import dev.skipline.core.vector.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What all splits of one input share.
 *
 * @param partitionValues the columns that the input lacks and its directories name
 */
public record InputContext(
    String fileName, ValueOptions valueOptions, List<PartitionValue> partitionValues) {
  /** Returns whether the input has a FILE_NAME, as every input of the {@code load} command does. */
  boolean isNamedFile() {
    return !fileName.equals(InputOptions.DEFAULT_FILE_NAME);
  }

  /** Returns {@code source} with a constant column for each of the partition values. */
  public ColumnSource addPartitionColumns(ColumnSource source) {
    return partitionValues.isEmpty() ? source : new PartitionedSource(this, source);
  }

  private record PartitionedSource(InputContext input, ColumnSource source)
      implements ColumnSource {
    @Override
    public int getRowCount() {
      return source.getRowCount();
    }

    @Override
    public @Nullable Vector readColumn(Column column, VectorBuffer buffer) {
      for (PartitionValue value : input.partitionValues) {
        if (value.column().id() == column.id()) {
          return value
              .parseValue(input.fileName, input.valueOptions)
              .selectRows(new int[getRowCount()], getRowCount());
        }
      }
      return source.readColumn(column, buffer);
    }

    @Override
    public @Nullable CodedColumn readCodes(Column column, VectorBuffer buffer) {
      return source.readCodes(column, buffer);
    }
  }
}
