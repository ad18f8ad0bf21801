package dev.skipline.storage.synopsis;

import static com.google.common.base.Preconditions.checkArgument;

import dev.skipline.core.type.Representation;
import dev.skipline.storage.io.ByteCursor;
import dev.skipline.storage.io.ByteSink;
import java.util.List;

/** The one-byte form of the representations that files hold. */
public final class StoredRepresentations {
  private static final List<Representation> BY_TAG =
      List.of(Representation.LONG, Representation.DOUBLE, Representation.TEXT);

  private StoredRepresentations() {}

  public static void writeRepresentation(Representation representation, ByteSink sink) {
    checkArgument(
        BY_TAG.contains(representation), "representation %s cannot be stored", representation);
    sink.writeByte(BY_TAG.indexOf(representation));
  }

  public static Representation readRepresentation(ByteCursor cursor) {
    return BY_TAG.get(cursor.readVarInt(BY_TAG.size() - 1));
  }
}
