package dev.skipline.benchmark.mix;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.workload.Mix;
import dev.skipline.benchmark.workload.Workload;
import java.util.OptionalInt;
import picocli.CommandLine.Option;

/** The options that select a mix. */
public final class MixOptions {
  @Option(
      names = "--mix",
      paramLabel = "NAME",
      defaultValue = "reference",
      description = "One of ${COMPLETION-CANDIDATES}.")
  private MixKind kind;

  @Option(
      names = "--templates",
      paramLabel = "SET",
      defaultValue = "tuning",
      description =
          "One of ${COMPLETION-CANDIDATES}. The held-back half is for final figures only. The reference mix has no halves.")
  private TemplateSet templateSet;

  @Option(
      names = "--class",
      paramLabel = "LABEL",
      defaultValue = "",
      description =
          "Selects one class or template, such as ad_hoc, ad_hoc.like, short or, in the blend, bi.long.")
  private String labelPrefix;

  public MixKind getKind() {
    return kind;
  }

  /** {@code incidentLoad} is as in {@link Workload}. */
  public Mix createMix(Dataset dataset, long seed, OptionalInt incidentLoad) {
    return kind.createMix(templateSet, dataset, seed, incidentLoad).selectLabel(labelPrefix);
  }
}
