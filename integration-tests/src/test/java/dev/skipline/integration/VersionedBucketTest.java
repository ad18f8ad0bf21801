package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.backup.BackupRepository;
import dev.skipline.backup.store.DirectoryStore;
import dev.skipline.backup.store.ObjectStore;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;
import software.amazon.awssdk.services.s3.model.DeleteMarkerEntry;
import software.amazon.awssdk.services.s3.model.ObjectVersion;

/** Expires the archived backup in a bucket that keeps the versions of deleted objects. */
class VersionedBucketTest {
  private static final String LOCATION = TestS3Server.BUCKET_URL + "/site";

  @ParameterizedTest
  @ValueSource(strings = {"Enabled", "Suspended"})
  void expirationDeletesTheVersionsOfUnnamedFilesOnly(String status) throws Exception {
    try (TestS3Server s3 = new TestS3Server();
        S3Client client = s3.createClient();
        ObjectStore archive =
            new DirectoryStore(Path.of("src/test/resources/compatibility/backup-1"));
        ObjectStore store = s3.createSource(LOCATION).openStore()) {
      client.putBucketVersioning(request ->
          request
              .bucket("bucket")
              .versioningConfiguration(
                  versioning -> versioning.status(BucketVersioningStatus.ENABLED)));
      for (ObjectStore.Entry entry : archive.listObjects("")) {
        store.writeObject(entry.key(), archive.readObject(entry.key()));
      }
      String namedKey = archive.listObjects("files/").getFirst().key();
      String unnamedKey = "files/other/01/1-1.00000000.00000000.0000000000000000";
      for (String key : List.of(namedKey, unnamedKey, "files/foreign")) {
        store.writeObject(key, new byte[1]);
        store.deleteObject(key);
      }

      client.putBucketVersioning(request ->
          request
              .bucket("bucket")
              .versioningConfiguration(versioning -> versioning.status(status)));
      s3.runSkipline("backup", "expire", LOCATION, "--keep", "1").assertSuccess();
      assertThat(listVersionKeys(client))
          .contains("site/" + namedKey)
          .doesNotContain("site/" + unnamedKey);

      String name = new BackupRepository(store).selectBackup(null).name();
      s3.runSkipline("backup", "expire", LOCATION, name).assertSuccess();
      assertThat(listVersionKeys(client))
          .containsOnly("site/backups/format", "site/files/foreign", "site/space-reserve");
    }
  }

  private static List<String> listVersionKeys(S3Client client) {
    var pages = client.listObjectVersionsPaginator(request -> request.bucket("bucket"));
    return Stream.concat(
            pages.versions().stream().map(ObjectVersion::key),
            pages.deleteMarkers().stream().map(DeleteMarkerEntry::key))
        .toList();
  }
}
