package dev.skipline.core.codec;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.filter.TextDomain;
import dev.skipline.core.type.DataType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compact codecs for the two forms of an IN list, which can have a million values. */
final class ValueListCodecs {
  /** A byte array's header and padding, and the reference to it. */
  private static final int BOUND_OVERHEAD_BYTES = 28;

  /** A flag replaces each bound that is the successor of the previous one. */
  static final Codec<TextDomain> TEXT_DOMAIN =
      Codec.ofLeaf(ValueListCodecs::writeDomain, ValueListCodecs::readDomain);

  /** A {@link Call} as it is sent. The constants of an IN list follow its other arguments. */
  private record CompactCall(
      String function,
      List<Expression> arguments,
      DataType type,
      @Nullable DataType itemType,
      @Nullable List<@Nullable Object> itemValues) {}

  private ValueListCodecs() {}

  private static void writeDomain(FieldOutput output, TextDomain domain) {
    byte[][] bounds = domain.bounds();
    output.writeInt(bounds.length);
    for (int index = 0; index < bounds.length; index++) {
      byte[] bound = bounds[index];
      boolean isImplied = index > 0 && isSuccessor(bounds[index - 1], bound);
      output.writeByte(isImplied ? 1 : 0);
      output.addOverhead(BOUND_OVERHEAD_BYTES + (isImplied ? bound.length : 0));
      if (!isImplied) {
        ArrayCodec.BYTES.writePrefix(output, bound, bound.length);
      }
    }
    output.writeByte(domain.includesNull() ? 1 : 0);
  }

  private static boolean isSuccessor(byte[] low, byte[] high) {
    return high.length == low.length + 1
        && high[low.length] == 0
        && Arrays.mismatch(low, high) == low.length;
  }

  private static TextDomain readDomain(ByteBuffer input) {
    List<byte[]> bounds = new ArrayList<>();
    for (int remaining = input.getInt(); remaining > 0; remaining--) {
      bounds.add(
          input.get() == 0
              ? ArrayCodec.BYTES.readArray(input)
              : TextDomain.getSuccessor(bounds.getLast()));
    }
    return new TextDomain(bounds.toArray(byte[][]::new), input.get() != 0);
  }

  static Codec<Call> createCallCodec() {
    return RecordCodec.getTypedCodec(CompactCall.class)
        .adaptType(ValueListCodecs::compactCall, ValueListCodecs::expandCall);
  }

  private static CompactCall compactCall(Call call) {
    List<Expression> items = findListItems(call);
    if (items.isEmpty()) {
      return new CompactCall(call.function(), call.arguments(), call.type(), null, null);
    }
    List<@Nullable Object> values = new ArrayList<>(items.size());
    items.forEach(item -> values.add(((Constant) item).value()));
    return new CompactCall(
        call.function(),
        call.arguments().subList(0, 1),
        call.type(),
        items.getFirst().type(),
        values);
  }

  private static Call expandCall(CompactCall call) {
    List<Expression> arguments = call.arguments();
    if (call.itemType() != null && call.itemValues() != null) {
      for (Object value : call.itemValues()) {
        arguments.add(new Constant(value, call.itemType()));
      }
    }
    return new Call(call.function(), arguments, call.type());
  }

  /** Returns the items of an IN list if they are constants of one type, and otherwise none. */
  private static List<Expression> findListItems(Call call) {
    if (!call.function().equals("in")) {
      return List.of();
    }
    List<Expression> items = call.arguments().subList(1, call.arguments().size());
    return items.stream()
            .allMatch(
                item -> item instanceof Constant && item.type().equals(items.getFirst().type()))
        ? items
        : List.of();
  }
}
