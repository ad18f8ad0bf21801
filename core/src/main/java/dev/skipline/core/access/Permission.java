package dev.skipline.core.access;

/** A privilege on one column, or with {@link #WHOLE_OBJECT} on the object and all its columns. */
public record Permission(ObjectPrivilege privilege, int columnId) {
  public static final int WHOLE_OBJECT = 0;

  public static Permission of(ObjectPrivilege privilege) {
    return new Permission(privilege, WHOLE_OBJECT);
  }

  public boolean includesPermission(Permission other) {
    return privilege == other.privilege && (columnId == WHOLE_OBJECT || columnId == other.columnId);
  }
}
