package dev.skipline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.Commit;
import dev.skipline.rpc.ProtocolVersion;
import java.util.List;
import org.junit.jupiter.api.Test;

class UpgradeRulesTest {
  private final TestCatalog catalog = new TestCatalog(3, 3, 4);

  @Test
  void refusesOnlyTheReplacementsOfAnEarlierBroker() {
    catalog.changeSchema(TestCatalog.createTable("calls"));
    Commit original = createLoad("first");
    assertThat(isRefused(original, 0)).isFalse();
    catalog.submitCommand(original);
    assertThat(isRefused(createLoad("first").withRemovedLoads(List.of("load")), 0)).isFalse();

    Commit replacement = createLoad("second").withRemovedLoads(List.of("load"));
    assertThat(isRefused(replacement, 0)).isTrue();
    assertThat(isRefused(replacement, ProtocolVersion.LATEST)).isFalse();

    // The reply of an earlier leader may have been lost.
    catalog.submitCommand(replacement);
    catalog.submitCommand(createLoad("third").withRemovedLoads(List.of("load")));
    assertThat(isRefused(replacement, 0)).isFalse();
  }

  private Commit createLoad(String digest) {
    return Commit.of(catalog.beginWrite(), catalog.getTable().schema(), List.of(), List.of())
        .withLoad("load", digest);
  }

  private boolean isRefused(Commit commit, int protocolVersion) {
    CatalogCommand command =
        new CatalogCommand.Authorized(List.of(), new CatalogCommand.PublishCommit(commit, 0));
    return UpgradeRules.isUncheckedReplacement(
        catalog.getState(), new CatalogProtocol.SubmitRequest("request", command, protocolVersion));
  }
}
