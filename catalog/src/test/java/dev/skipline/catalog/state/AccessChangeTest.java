package dev.skipline.catalog.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.sun.management.ThreadMXBean;
import dev.skipline.catalog.TestCatalog;
import dev.skipline.core.access.AccessChange;
import dev.skipline.core.access.AccessChange.Action;
import dev.skipline.core.access.AccessChange.GrantClause;
import dev.skipline.core.access.ObjectPrivilege;
import dev.skipline.core.access.Permission;
import dev.skipline.core.access.Securable;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.schema.Authorization;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.User;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Changes of grants and owners take linear work, and have the effects that they had in 0.2.0. */
class AccessChangeTest {
  private static final List<Permission> SELECT = List.of(Permission.of(ObjectPrivilege.SELECT));

  private final TestCatalog catalog = new TestCatalog(3, 1, 5);
  private final Random random = new Random(1);

  @Test
  void grantsOnManyColumnsInLinearWork() {
    List<String> roles = createRoles(300);
    Securable table = createTables(1).getFirst();
    List<Permission> permissions =
        IntStream.rangeClosed(1, 250)
            .mapToObj(columnId -> new Permission(ObjectPrivilege.SELECT, columnId))
            .toList();
    for (Action action : List.of(Action.GRANT_WITH_OPTION, Action.REVOKE_OPTION, Action.REVOKE)) {
      GrantClause clause = new GrantClause(action, permissions, false, roles, true);
      assertThat(measureAllocation(List.of(new AccessChange.ChangeGrants(table, clause))))
          .as("bytes allocated by %s", action)
          .isLessThan(2000L * roles.size() * permissions.size());
    }
  }

  @Test
  void changesManyTablesInLinearWork() {
    String role = createRoles(1).getFirst();
    List<Securable> tables = createTables(1500);
    GrantClause clause = new GrantClause(Action.GRANT, SELECT, false, List.of(role), false);
    List<Function<Securable, AccessChange>> factories =
        List.of(
            table -> new AccessChange.ChangeGrants(table, clause),
            table -> new AccessChange.SetOwner(table, role));
    for (Function<Securable, AccessChange> factory : factories) {
      assertThat(measureAllocation(tables.stream().map(factory).toList()))
          .isLessThan(20_000L * tables.size());
    }
  }

  @Test
  void replaysRepeatedDropOwnedInLinearWork() {
    String role = createRoles(1).getFirst();
    createTables(500);
    assertThat(
            measureAllocation(Collections.nCopies(5000, new AccessChange.DropOwned(role, false))))
        .isLessThan(5000L * 1000);
  }

  /** Members of both releases apply the same log. The expected digest is that of 0.2.0. */
  @Test
  void randomChangesHaveTheEffectsOfTheEarlierRelease() {
    List<String> roles = createRoles(5);
    List<Securable> tables = createTables(2);
    Hasher hasher = Hashing.sha256().newHasher();
    int acceptedCount = 0;
    for (int step = 0; step < 20_000; step++) {
      List<AccessChange> changes = new ArrayList<>();
      do {
        changes.add(createRandomChange(roles, tables));
      } while (random.nextInt(8) == 0);
      User actor = catalog.getState().users().get(random.nextInt(4) == 0 ? "admin" : choose(roles));
      try {
        catalog.submitCommand(
            new CatalogCommand.Authorized(
                List.of(Authorization.of(actor, null)), createCommand(changes)));
        acceptedCount++;
      } catch (SqlException rejection) {
        hasher.putString(rejection.getMessage(), UTF_8);
      }
      hasher.putString(catalog.getState().namespace().access().toString(), UTF_8);
    }
    assertThat(acceptedCount).isGreaterThan(5000);
    assertThat(hasher.hash().toString()).startsWith("add1b708c32f4b59");
  }

  private AccessChange createRandomChange(List<String> roles, List<Securable> tables) {
    Action action =
        random.nextBoolean() ? Action.GRANT_WITH_OPTION : choose(List.of(Action.values()));
    List<Permission> permissions =
        IntStream.range(0, 1 + random.nextInt(3))
            .mapToObj(_ ->
                new Permission(
                    choose(List.of(ObjectPrivilege.SELECT, ObjectPrivilege.INSERT)),
                    random.nextInt(3)))
            .distinct()
            .toList();
    List<String> grantees = List.of(choose(roles), random.nextInt(20) == 0 ? "" : choose(roles));
    GrantClause clause =
        new GrantClause(action, permissions, random.nextBoolean(), grantees, random.nextBoolean());
    return switch (random.nextInt(40)) {
      case 0 ->
          new AccessChange.ChangeMembership(
              random.nextInt(4) == 0 ? Action.GRANT : Action.REVOKE, choose(roles), choose(roles));
      case 1 -> new AccessChange.DropOwned(choose(roles.subList(1, roles.size())), false);
      case 2 -> new AccessChange.SetOwner(choose(tables), roles.getFirst());
      case 3 ->
          new AccessChange.ChangeDefaultGrants(
              choose(roles),
              Securable.Kind.RELATION,
              random.nextBoolean() ? "public" : null,
              new GrantClause(action, SELECT, false, grantees, true));
      default -> new AccessChange.ChangeGrants(choose(tables), clause);
    };
  }

  private <T> T choose(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private List<String> createRoles(int count) {
    List<String> names = IntStream.range(0, count).mapToObj(index -> "role_" + index).toList();
    names.forEach(name ->
        catalog.changeSchema(
            new SchemaChange.CreateUser(new User(name, name.hashCode(), "", Set.of()))));
    return names;
  }

  private List<Securable> createTables(int count) {
    IntStream.range(0, count)
        .forEach(index -> catalog.changeSchema(TestCatalog.createTable("table_" + index)));
    return catalog.getState().tables().values().stream()
        .map(table -> Securable.ofTable(table.schema()))
        .toList();
  }

  private static CatalogCommand createCommand(List<AccessChange> changes) {
    return new CatalogCommand.ChangeSchema(
        new SchemaChange.ChangeAll(
            changes.stream().<SchemaChange>map(SchemaChange.ChangeAccess::new).toList()));
  }

  /** Unlike time, the allocated bytes do not depend on the machine's load. */
  private long measureAllocation(List<AccessChange> changes) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    CatalogCommand command = createCommand(changes);
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    catalog.submitCommand(command);
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }
}
