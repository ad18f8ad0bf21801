package dev.skipline.sql;

import org.jspecify.annotations.Nullable;

/** A role in a statement. Without a {@code name} it is SESSION_USER or else CURRENT_USER. */
public record RoleName(@Nullable String name, boolean isSessionUser) {
  public static final RoleName CURRENT = new RoleName(null, false);

  public static RoleName of(String name) {
    return new RoleName(name, false);
  }
}
