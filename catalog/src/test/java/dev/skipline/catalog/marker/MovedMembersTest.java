package dev.skipline.catalog.marker;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.catalog.TestCatalog;
import dev.skipline.catalog.marker.SimulatedGroup.Member;
import dev.skipline.catalog.state.CatalogCommand;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Shows why members must not adopt new addresses: their disks may be copies of a running group. */
class MovedMembersTest {
  private final CatalogSimulation simulation =
      new CatalogSimulation(0, FaultProfile.OLD_DISKS, OldRule.TRUSTED_STORED_MEMBERS);
  private final SimulatedGroup copies = new SimulatedGroup(simulation, "copy.invalid", 3, 3);

  @Test
  void originalsServeStaleReadsIfCopiesAreTrusted() {
    startCopies();
    getLeader(copies)
        .submitCommand(new CatalogCommand.ChangeSchema(TestCatalog.createTable("added")), _ -> {});
    runSteps();
    assertThat(getLeader(copies).history.getServedLog().state().tables()).containsKey("added");
    assertThat(getLeader(simulation.catalog).history.getServedLog().state().tables())
        .doesNotContainKey("added");
  }

  private void startCopies() {
    simulation.operator.healCluster();
    for (Member copy : copies.members) {
      copy.disk = simulation.catalog.getMember(copy.address).disk;
      copy.appendEntry(copy.disk.term(), UnaryOperator.identity(), List.of(copy.configuredMembers));
      copy.start();
    }
    runSteps();
  }

  private void runSteps() {
    for (int step = 0; step < 400; step++) {
      simulation.runMember(copies, simulation.chooseElement(copies.members));
      simulation.nodes.forEach(node -> simulation.runStorageNode(copies, node));
      simulation.network.deliverEvents(60);
    }
  }

  private static SimulatedLeader getLeader(SimulatedGroup group) {
    return requireNonNull(group.findConfirmedLeader());
  }
}
