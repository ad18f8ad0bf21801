package dev.skipline.core.schema;

import static java.util.Objects.requireNonNullElse;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.function.FloorQuotient;
import dev.skipline.core.function.FunctionRegistry;
import dev.skipline.core.task.SemanticsVersion;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TimeZones;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.type.ZoneOffsets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The part of the {@link SemanticsVersion} on which the stored values of a rollup depend. */
public final class RollupSemantics {
  /** These have given the same results in every release, for the types of {@link #isStable}. */
  private static final Set<String> STABLE_FUNCTIONS =
      Set.of(
          "=",
          "<>",
          "<",
          "<=",
          ">",
          ">=",
          "in",
          "is_distinct",
          "is_null",
          "is_true",
          "is_false",
          "and",
          "or",
          "not",
          "case",
          "coalesce",
          "+",
          "-",
          "*",
          "/",
          "%",
          "cast",
          "timezone",
          "date_trunc",
          "date_bin",
          "extract");

  private final Set<ZoneOffsets> zones = new LinkedHashSet<>();
  private boolean usesRevisedFunction;
  private boolean usesCorrectedCall;

  /** Whether rows can name any zone or abbreviation. */
  private boolean usesAnyZone;

  public RollupSemantics(List<Expression> keys, List<AggregateCall> aggregates) {
    keys.forEach(this::visitExpression);
    for (AggregateCall aggregate : aggregates) {
      aggregate.arguments().forEach(this::visitExpression);
      visitExpression(aggregate.filter());
    }
  }

  /**
   * Returns a number that changes with any function or time zone rule that the rollup uses. It is 0
   * if no release has changed them, which is also the value in a rollup that was stored without it.
   */
  public long computeFingerprint() {
    long fingerprint = computeUncorrectedFingerprint();
    return usesCorrectedCall
        ? 31 * fingerprint + SemanticsVersion.CORRECTION_REVISION
        : fingerprint;
  }

  /** Whether a node of an earlier release, which can be in the cluster, computes wrong values. */
  public boolean usesCorrectedCall() {
    return usesCorrectedCall;
  }

  private long computeUncorrectedFingerprint() {
    if (usesAnyZone) {
      return SemanticsVersion.CURRENT;
    }
    long fingerprint = usesRevisedFunction ? SemanticsVersion.FUNCTION_REVISION : 0;
    for (ZoneOffsets zone : zones) {
      fingerprint = zone.isFixed() ? fingerprint : 31 * fingerprint + zone.getFingerprint();
    }
    return fingerprint;
  }

  /** Returns the zones that the expressions name, in order of first use. */
  public List<ZoneOffsets> listZones() {
    return List.copyOf(zones);
  }

  private void visitExpression(Expression expression) {
    usesRevisedFunction |= !isStable(expression.type());
    if (!(expression instanceof Call call)) {
      return;
    }
    List<Expression> arguments = call.arguments();
    arguments.forEach(this::visitExpression);
    usesRevisedFunction |= !STABLE_FUNCTIONS.contains(call.function());
    usesCorrectedCall |= isCorrected(call);
    if (call.function().equals("cast")) {
      boolean parsesText = getScalarKind(arguments.getFirst().type()) == TypeKind.TEXT;
      usesRevisedFunction |= parsesText || call.type().kind() == TypeKind.TEXT;
      usesAnyZone |= parsesText && getScalarKind(call.type()).isDateTime();
    }
    int zoneIndex = findZoneIndex(call);
    if (zoneIndex >= 0) {
      ZoneOffsets zone =
          arguments.get(zoneIndex) instanceof Constant(String name, _)
              ? TimeZones.findZone(name)
              : null;
      usesAnyZone |= zone == null;
      if (zone != null) {
        zones.add(zone);
        zones.add(zone.getRegion());
      }
    }
  }

  /** Whether {@link SemanticsVersion#CORRECTION_REVISION} has changed results of {@code call}. */
  private static boolean isCorrected(Call call) {
    return FloorQuotient.hasWideDividend(call)
        || (call.function().equals("sqrt") && call.type().kind() == TypeKind.NUMERIC);
  }

  /** Returns the index of the argument that names a time zone, or -1. */
  static int findZoneIndex(Call call) {
    int lastIndex = call.arguments().size() - 1;
    return switch (call.function()) {
      case "timezone" -> 0;
      case "cast" -> lastIndex == 1 ? 1 : -1;
      case "nullif", "date_trunc" -> lastIndex == 2 ? 2 : -1;
      case "make_timestamptz" -> lastIndex;
      default -> FunctionRegistry.usesSessionZone(call) ? lastIndex : -1;
    };
  }

  private static boolean isStable(DataType type) {
    TypeKind kind = getScalarKind(type);
    return !kind.isFloatingPoint() && kind != TypeKind.NUMERIC;
  }

  private static TypeKind getScalarKind(DataType type) {
    return requireNonNullElse(type.elementType(), type).kind();
  }
}
