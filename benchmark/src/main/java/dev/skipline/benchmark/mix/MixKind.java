package dev.skipline.benchmark.mix;

import static com.google.common.base.Preconditions.checkArgument;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.workload.Mix;
import dev.skipline.benchmark.workload.Workload;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.stream.Stream;

/** The query mixes. All but the reference mix and the blend are written as templates. */
public enum MixKind {
  REFERENCE(45),
  BI(25),
  DRILL_DOWN(12),
  CARE(10),
  WIDE(4),
  HISTORY(4),
  BLEND(0);

  private final int blendPercent;

  MixKind(int blendPercent) {
    this.blendPercent = blendPercent;
  }

  public static List<MixKind> listTemplateKinds() {
    return List.of(BI, DRILL_DOWN, CARE, WIDE, HISTORY);
  }

  static List<MixKind> listBlendedKinds() {
    return Stream.of(values()).filter(kind -> kind.blendPercent > 0).toList();
  }

  /** The mix's share of the blend's queries. */
  int blendPercent() {
    return blendPercent;
  }

  /** {@code incidentLoad} is as in {@link Workload}. */
  Mix createMix(TemplateSet templateSet, Dataset dataset, long seed, OptionalInt incidentLoad) {
    checkArgument(
        incidentLoad.isEmpty() || this == REFERENCE,
        "--incident requires --mix reference, not %s",
        this);
    return switch (this) {
      case REFERENCE -> new Workload(dataset, seed, incidentLoad, "");
      case BLEND -> Blend.create(templateSet, dataset, seed);
      case BI, DRILL_DOWN, CARE, WIDE, HISTORY ->
          TemplateMix.create(this, templateSet, dataset, seed);
    };
  }

  /** The name on the command line and of the template files. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
