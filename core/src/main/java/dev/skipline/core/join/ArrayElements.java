package dev.skipline.core.join;

import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.core.vector.VectorList;
import java.util.List;

/** The elements of a constant array by subscript. Row 0 is NULL, for subscripts out of range. */
public record ArrayElements(Vector bySubscript) implements VectorList.Index {
  public static ArrayElements of(List<?> array, DataType elementType) {
    if (array instanceof VectorList list) {
      return list.getIndex(ArrayElements.class, elements -> prependNull(elements, elementType));
    }
    return prependNull(VectorBuilder.buildVector(elementType, array), elementType);
  }

  private static ArrayElements prependNull(Vector elements, DataType elementType) {
    VectorBuilder builder = new VectorBuilder(elementType, elements.size() + 1);
    builder.appendNull();
    builder.appendVector(elements);
    return new ArrayElements(builder.build());
  }

  @Override
  public long estimateBytes() {
    return bySubscript.estimateBytes();
  }
}
