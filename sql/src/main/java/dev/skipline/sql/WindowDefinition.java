package dev.skipline.sql;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.engine.plan.WindowCall.BoundKind;
import dev.skipline.engine.plan.WindowCall.FrameUnit;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The content of an OVER or WINDOW clause.
 *
 * @param baseName the named window that this one extends
 */
public record WindowDefinition(
    @Nullable String baseName, List<Node> partition, List<OrderItem> order, @Nullable Frame frame) {
  public record Frame(FrameUnit unit, FrameBound start, FrameBound end) {
    public static final Frame DEFAULT =
        new Frame(
            FrameUnit.RANGE,
            new FrameBound(BoundKind.UNBOUNDED_PRECEDING, null),
            new FrameBound(BoundKind.CURRENT_ROW, null));
  }

  public record FrameBound(BoundKind kind, @Nullable Node offset) {}

  /** Returns this definition merged with its base, which is among the resolved {@code windows}. */
  public WindowDefinition resolveBase(Map<String, WindowDefinition> windows) {
    if (baseName == null) {
      return this;
    }
    WindowDefinition base = windows.get(baseName);
    if (base == null) {
      throw SqlException.of(SqlState.UNDEFINED_OBJECT, "window \"%s\" does not exist", baseName);
    }
    if (partition.isEmpty() && order.isEmpty() && frame == null) {
      return base;
    }
    if (!partition.isEmpty() || (!order.isEmpty() && !base.order.isEmpty()) || base.frame != null) {
      throw SqlException.of(
          SqlState.WINDOWING_ERROR, "cannot override a clause of window \"%s\"", baseName);
    }
    return new WindowDefinition(null, base.partition, order.isEmpty() ? base.order : order, frame);
  }
}
