package dev.skipline.core.access;

import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The grants of the objects of one kind that the owner of {@code access} will create.
 *
 * @param schemaName if null, {@code access} replaces the built-in default; otherwise it adds to the
 *     default for relations in that schema
 */
public record DefaultAccess(Securable.Kind kind, @Nullable String schemaName, ObjectAccess access) {
  /** Returns what applies without ALTER DEFAULT PRIVILEGES. */
  public static DefaultAccess createBuiltIn(
      Securable.Kind kind, @Nullable String schemaName, String owner) {
    return new DefaultAccess(
        kind,
        schemaName,
        schemaName == null
            ? ObjectAccess.createDefault(kind, owner)
            : new ObjectAccess(owner, Map.of()));
  }

  public boolean isBuiltIn() {
    return access.grants().size() == (schemaName == null ? 1 : 0)
        && equals(createBuiltIn(kind, schemaName, access.owner()));
  }

  public boolean hasSameScope(DefaultAccess other) {
    return kind == other.kind
        && Objects.equals(schemaName, other.schemaName)
        && access.owner().equals(other.access.owner());
  }
}
