package dev.skipline.benchmark.mix;

import java.util.List;
import java.util.Locale;

/** A half of the templates, or both. The engine is never tuned on the held-back half. */
public enum TemplateSet {
  TUNING,
  HELD_BACK,
  ALL;

  List<TemplateSet> listHalves() {
    return this == ALL ? List.of(TUNING, HELD_BACK) : List.of(this);
  }

  /** The name on the command line and of the half's resource directory. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
