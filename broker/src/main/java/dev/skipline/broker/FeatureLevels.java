package dev.skipline.broker;

import dev.skipline.planner.database.Snapshot;

/** Tells the front ends which additions every node of the cluster supports. */
public final class FeatureLevels {
  private FeatureLevels() {}

  /** {@code snapshot} must come from a {@link Broker}. */
  public static int getFeatureLevel(Snapshot snapshot) {
    return ((BrokerSnapshot) snapshot).lease().getState().featureLevel();
  }
}
