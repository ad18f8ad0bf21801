package dev.skipline.benchmark.mix;

import java.util.List;
import java.util.Locale;

/** The query mixes. All but the reference mix are written as templates. */
public enum MixKind {
  REFERENCE,
  BI,
  DRILL_DOWN,
  CARE,
  WIDE,
  HISTORY;

  public static List<MixKind> listTemplateKinds() {
    return List.of(BI, DRILL_DOWN, CARE, WIDE, HISTORY);
  }

  /** The name on the command line and of the template files. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
