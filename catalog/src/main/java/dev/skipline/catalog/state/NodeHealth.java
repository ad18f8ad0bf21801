package dev.skipline.catalog.state;

/** What the catalog leader concludes from a storage node's heartbeats. */
public enum NodeHealth {
  UP,
  /** Serves queries and takes no new files. */
  DISK_FULL,
  /** Sends no heartbeats. A broker may still be able to reach it. */
  DOWN
}
