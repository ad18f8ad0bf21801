package dev.skipline.core.access;

/** One permission that {@code grantor} gave to {@code grantee}, which may be {@link #PUBLIC}. */
public record Grant(String grantee, String grantor, Permission permission, boolean isGrantable) {
  /** The grantee that stands for every role. No role can have this name. */
  public static final String PUBLIC = "";

  public Grant withGrantOption(boolean hasOption) {
    return new Grant(grantee, grantor, permission, hasOption);
  }

  public boolean namesRole(String roleName) {
    return grantee.equals(roleName) || grantor.equals(roleName);
  }
}
