package dev.skipline.backup.transfer;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.skipline.backup.store.StoreLocation;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.storage.part.FileId;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupProtocolTest {
  /** A node decodes a request with the same constructors. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "notes.txt",
        "files/a/01/1-1.00000000.00000000.0000000000000000/../x",
        "locks/probe-/../x"
      })
  void requestsNameOnlyKeysOfTheBackupLayout(String key) {
    StoreLocation location = new StoreLocation("/backups", null);
    LocalFile file = LocalFile.of(new FileId(1, 1), new byte[1]);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new BackupProtocol.UploadRequest(location, key, file));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new BackupProtocol.DownloadRequest(location, key, file, List.of(), true));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new BackupProtocol.ProbeRequest(location, key, null));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new BackupProtocol.ProbeRequest(location, "backups/a.summary", key));
  }
}
