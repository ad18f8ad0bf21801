package dev.skipline.core.access;

import dev.skipline.core.schema.Column;
import java.util.List;
import java.util.Map;

/**
 * A view, which every statement binds from its text.
 *
 * @param renamesColumns whether {@code columns} has other names than the outputs of the text
 * @param timeZone that in which the text's timestamp literals are read
 * @param usesInvokerRights whether it reads with the rights of the session, not of its owner
 * @param references by each relation name in the text, as it is written there
 */
public record ViewDefinition(
    String queryText,
    List<Column> columns,
    boolean renamesColumns,
    String timeZone,
    boolean usesInvokerRights,
    Map<String, Reference> references) {
  /**
   * What a name meant when the view was created.
   *
   * @param storedName follows the relation when it is renamed or moved
   * @param columns those that the text may read. It sees no others, so {@code *} never grows.
   * @param offsets where the text has the name, other than as that of a CTE
   */
  public record Reference(String storedName, List<Column> columns, List<Integer> offsets) {}

  public boolean readsRelation(String storedName) {
    return references.values().stream()
        .anyMatch(reference -> reference.storedName.equals(storedName));
  }

  public ViewDefinition withReferences(Map<String, Reference> changed) {
    return new ViewDefinition(
        queryText, columns, renamesColumns, timeZone, usesInvokerRights, Map.copyOf(changed));
  }
}
