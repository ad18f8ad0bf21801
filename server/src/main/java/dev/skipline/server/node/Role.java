package dev.skipline.server.node;

import java.util.Locale;

/** The job of a process. */
public enum Role {
  CATALOG,
  BROKER,
  STORAGE;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
