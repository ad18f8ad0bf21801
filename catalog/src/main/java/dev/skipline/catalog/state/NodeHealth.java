package dev.skipline.catalog.state;

import dev.skipline.core.codec.Tag;

/** What the catalog leader concludes from a storage node's heartbeats. */
public enum NodeHealth {
  @Tag(1)
  UP,
  /** Serves queries and takes no new files. */
  @Tag(2)
  DISK_FULL,
  /** Sends no heartbeats. A broker may still be able to reach it. */
  @Tag(3)
  DOWN
}
