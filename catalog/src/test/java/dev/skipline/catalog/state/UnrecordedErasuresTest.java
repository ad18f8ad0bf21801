package dev.skipline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.catalog.TestCatalog;
import dev.skipline.core.schema.SchemaChange;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The load "original" was replaced before any erasure, so no erasure has seen its rows. */
class UnrecordedErasuresTest {
  private final TestCatalog catalog = new TestCatalog(0, 1, LoadRecord.FEATURE_LEVEL - 1);

  @BeforeEach
  void replaceLoad() {
    catalog.changeSchema(TestCatalog.createTable("calls"));
    catalog.submitCommand(createLoad("original"));
    catalog.submitCommand(createLoad("corrected").withRemovedLoads(List.of("original")));
  }

  @Test
  void backupKeepsTheEffectOfAnErasureFromBeforeTheUpgrade() {
    completeErasure();
    finalizeUpgrade();
    assertThat(isOriginalErased(restoreBackup(extractBackup()))).isTrue();
  }

  @Test
  void backupWithoutErasureAllowsTheReplacement() {
    CatalogState earlyBackup = extractBackup();
    assertThat(restoreBackup(earlyBackup).erasures().erasures()).isEmpty();
    finalizeUpgrade();
    assertThat(isOriginalErased(restoreBackup(earlyBackup))).isFalse();
    assertThat(isOriginalErased(restoreBackup(extractBackup()))).isFalse();
  }

  @Test
  void backupFromBeforeTheUpgradeCountsAsErased() {
    completeErasure();
    CatalogState backup = extractBackup();
    assertThat(restoreBackup(backup).loads()).isEqualTo(catalog.getState().loads());
    assertThat(restoreBackup(backup).erasures().listPurging()).hasSize(1);
    finalizeUpgrade();
    assertThat(isOriginalErased(restoreBackup(backup))).isTrue();
  }

  @Test
  void clusterOfALowerFeatureLevelRefusesTheBackup() {
    CatalogState target = catalog.getState();
    finalizeUpgrade();
    assertThatThrownBy(() -> BackupState.adaptToTarget(extractBackup(), false, target))
        .hasMessageContaining("the backup has feature level 6, and the cluster has level 5");
  }

  @Test
  void laterErasuresOfAnotherTableDoNotEvictIt() {
    completeErasure();
    finalizeUpgrade();
    catalog.changeSchema(TestCatalog.createTable("other"));
    for (int index = 0; index < 1100; index++) {
      completeErasure("other");
    }
    assertThat(catalog.getState().erasures().erasures()).hasSize(1001);
    assertThat(isOriginalErased(catalog.getState())).isTrue();
  }

  private Commit createLoad(String loadId) {
    return Commit.of(catalog.beginWrite(), catalog.getTable().schema(), List.of(), List.of())
        .withLoad(loadId, "digest of " + loadId);
  }

  private void finalizeUpgrade() {
    catalog.submitCommand(new CatalogCommand.RaiseFeatureLevel(LoadRecord.FEATURE_LEVEL));
  }

  private void completeErasure() {
    completeErasure("calls");
  }

  private void completeErasure(String table) {
    CatalogState state = catalog.getState();
    catalog.changeSchema(
        new SchemaChange.BeginErasure(
            state.tables().get(table).schema().id(), state.loadVersion()));
    long erasureId = catalog.getState().erasures().erasures().getLast().id();
    for (var phase :
        List.of(Erasure.Phase.PURGING, Erasure.Phase.CLEARING, Erasure.Phase.VERIFYING)) {
      catalog.submitCommand(new CatalogCommand.AdvanceErasure(erasureId, phase, List.of()));
    }
    assertThat(catalog.getState().erasures().erasures().getLast().phase())
        .isEqualTo(Erasure.Phase.COMPLETE);
  }

  private CatalogState extractBackup() {
    return CatalogSnapshot.of(BackupState.extractContents(catalog.getState())).toState();
  }

  private CatalogState restoreBackup(CatalogState backup) {
    CatalogState state = catalog.getState();
    return BackupState.adaptToTarget(backup, !state.erasures().erasures().isEmpty(), state);
  }

  private static boolean isOriginalErased(CatalogState state) {
    return UnrecordedErasures.listLoads(state, state.tables().get("calls")).stream()
        .anyMatch(load -> load.loadId().equals("original") && load.hasDeletedRows());
  }
}
