package dev.skipline.broker.pgcatalog;

import dev.skipline.core.access.Grant;
import dev.skipline.core.access.ObjectAccess;
import dev.skipline.core.access.Permission;
import dev.skipline.core.access.Securable;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Formats grants as arrays of PostgreSQL's {@code aclitem}, such as {@code ann=r*d/owner}. */
final class AclFormatter {
  private AclFormatter() {}

  /** Returns null for the default. */
  static @Nullable List<String> formatObjectAcl(ObjectAccess access, Securable.Kind kind) {
    List<String> items = formatItems(access, Permission.WHOLE_OBJECT);
    return items.equals(formatDefault(kind, access.owner())) ? null : items;
  }

  static @Nullable List<String> formatColumnAcl(ObjectAccess access, int columnId) {
    List<String> items = formatItems(access, columnId);
    return items.isEmpty() ? null : items;
  }

  static List<String> formatDefault(Securable.Kind kind, String owner) {
    return formatItems(ObjectAccess.createDefault(kind, owner), Permission.WHOLE_OBJECT);
  }

  /** Lists the owner's grants first, so that a dump restores a grant option before its use. */
  static List<String> formatItems(ObjectAccess access, int columnId) {
    List<Grant> grants =
        access
            .streamGrants()
            .filter(grant -> grant.permission().columnId() == columnId)
            .sorted(
                Comparator.comparing((Grant grant) -> !grant.grantor().equals(access.owner()))
                    .thenComparing(grant -> !grant.grantee().equals(access.owner())))
            .toList();
    Map<List<String>, StringBuilder> codes = new LinkedHashMap<>();
    for (Grant grant : grants) {
      codes
          .computeIfAbsent(List.of(grant.grantee(), grant.grantor()), _ -> new StringBuilder())
          .append(grant.permission().privilege().getCode())
          .append(grant.isGrantable() ? "*" : "");
    }
    return codes.entrySet().stream()
        .map(entry ->
            quoteRole(entry.getKey().getFirst())
                + "="
                + entry.getValue()
                + "/"
                + quoteRole(entry.getKey().getLast()))
        .toList();
  }

  private static String quoteRole(String name) {
    return name.matches("\\w*") ? name : '"' + name.replace("\"", "\"\"") + '"';
  }
}
