package dev.skipline.backup;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.backup.store.ObjectStore;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.storage.part.FileId;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The backups in one store.
 *
 * <pre>
 * backups/format          the version of this layout, in decimal
 * backups/NAME.summary    a {@link BackupSummary}, written first
 * backups/NAME.catalog    the {@link BackupContents}, written last: the backup is then complete
 * files/INCARNATION/XX/WRITE-INDEX.CHECKSUM.FINGERPRINT.NONCE    a copy of a stored file
 * deletions/...           see {@link DeletionList}
 * locks/...               see {@link RepositoryLock}
 * </pre>
 *
 * A key holds its file's whole identity, so a listing tells a backup what it need not copy. Backups
 * name files by identity, and share any copy. Each backup writes keys with its own nonce, so a
 * delayed deletion never removes a later copy.
 */
public final class BackupRepository {
  static final String FILES = "files/";

  /** Also matches the temporary file of an interrupted write to a directory. */
  private static final Pattern FILE_KEY =
      Pattern.compile(
          "files/[^/]+/\\p{XDigit}{2}/(\\d+)-(-?\\d+)\\.(\\p{XDigit}{8})\\.(\\p{XDigit}{8})"
              + "\\.\\p{XDigit}{16}(\\..+\\.tmp)?");

  private static final String BACKUPS = "backups/";
  private static final String FORMAT_KEY = BACKUPS + "format";

  /** Increment it if an earlier release could misread a backup, or expire a file that one needs. */
  private static final String FORMAT_VERSION = "1";

  private static final Pattern BACKUP_KEY =
      Pattern.compile("backups/(\\d{8}T\\d{6}Z-\\d{1,18})\\.(summary|catalog)");

  private static final Pattern COMMAND_KEY =
      Pattern.compile(
          "(deletions/|locks/(expire|probe)-)[\\p{XDigit}-]{36}|locks/\\d{8}T\\d{6}Z-\\d+");

  /** The state of a backup. Only a verification reads the files of a complete one. */
  public enum State {
    COMPLETE,
    RUNNING,
    INTERRUPTED,
    /** See {@link BackupRepository#listCheckedBackups}. */
    DAMAGED
  }

  /**
   * A listed backup.
   *
   * @param summary null if it is damaged
   */
  public record Listing(String name, State state, @Nullable BackupSummary summary) {
    /** Whether this backup or another of {@code backups} shows that it may hold erased rows. */
    public boolean holdsErasedRows(List<Listing> backups) {
      return summary != null
          && backups.stream()
              .anyMatch(other ->
                  other.summary != null
                      && summary.loadVersion() < other.summary.cleanLoadVersion());
    }
  }

  private final ObjectStore store;

  private final boolean hasFormatObject;

  /** Throws if a later release has written to {@code store} in another format. */
  public BackupRepository(ObjectStore store) throws IOException {
    this.store = store;
    String version = findFormatVersion(store);
    hasFormatObject = version != null;
    if (version != null && !version.equals(FORMAT_VERSION)) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s has version \"%.20s\"; this release reads version %s",
          FORMAT_KEY,
          version,
          FORMAT_VERSION);
    }
  }

  private static @Nullable String findFormatVersion(ObjectStore store) throws IOException {
    try {
      return new String(store.readObject(FORMAT_KEY), UTF_8).strip();
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  /** Keeps deletions out of a location that no backup was written to. */
  void checkInitialized() {
    checkArgument(hasFormatObject, "the location has no backups: %s is missing", FORMAT_KEY);
  }

  /** Prepares the location for a backup, unless that would not become its newest. */
  void initializeFor(Supplier<CatalogState> readState) throws IOException {
    // The state follows the listing, so it has the write IDs of all of its own listed backups.
    List<Listing> backups = listBackups();
    CatalogState state = readState.get();
    checkCluster(backups, state.clusterId());
    for (Listing backup : backups) {
      checkArgument(
          backup.state == State.INTERRUPTED || parseWriteId(backup.name) < state.nextId(),
          "backup %s is ahead of this cluster, which is a copy or was rolled back; give it a new location",
          backup.name);
    }
    if (!hasFormatObject) {
      store.writeObject(FORMAT_KEY, (FORMAT_VERSION + "\n").getBytes(UTF_8));
    }
  }

  /** Throws if another cluster's backups would compete with those of {@code clusterId}. */
  static void checkCluster(List<Listing> backups, String clusterId) {
    for (Listing backup : backups) {
      checkArgument(
          backup.summary == null || backup.summary.clusterId().equals(clusterId),
          "the location has backup %s of another cluster; give each cluster its own location",
          backup.name);
    }
  }

  private static long parseWriteId(String name) {
    return Long.parseLong(name.substring(name.indexOf('-') + 1));
  }

  ObjectStore getStore() {
    return store;
  }

  /**
   * Returns all backups, oldest first. A catalog without a summary may come from a command that was
   * expired while it ran and then died, so it is complete only if it has all of its files.
   */
  public List<Listing> listCheckedBackups() throws IOException {
    List<Listing> listings = new ArrayList<>();
    for (Listing backup : listBackups()) {
      boolean isDamaged =
          backup.state == State.COMPLETE && !hasSummary(backup.name) && !hasAllFiles(backup.name);
      listings.add(isDamaged ? new Listing(backup.name, State.DAMAGED, backup.summary) : backup);
    }
    return listings;
  }

  /** An expiration that writes its {@link DeletionList} after this check sees the catalog. */
  private boolean hasAllFiles(String name) throws IOException {
    BackupContents contents;
    try {
      contents = readContents(name);
    } catch (NoSuchFileException | SqlException _) {
      return false;
    }
    return Set.copyOf(listReusableFiles(contents.summary().incarnationId()))
        .containsAll(contents.files());
  }

  /** Like {@link #listCheckedBackups}, but every backup with a catalog counts as complete. */
  public List<Listing> listBackups() throws IOException {
    return listBackups(Instant.now());
  }

  /** Like {@link #listBackups()}, with the locks that are valid at {@code now}. */
  List<Listing> listBackups(Instant now) throws IOException {
    // A backup may end or begin during the listing, so its lock counts both before and after it.
    Set<String> lockHolders = new HashSet<>(RepositoryLock.listHolders(store, now));
    // By write ID, since the clocks of the commands' hosts may differ.
    Set<String> names =
        new TreeSet<>(
            Comparator.comparingLong(BackupRepository::parseWriteId)
                .thenComparing(Comparator.naturalOrder()));
    Set<String> keys = new HashSet<>();
    for (ObjectStore.Entry entry : store.listObjects(BACKUPS)) {
      Matcher matcher = BACKUP_KEY.matcher(entry.key());
      if (matcher.matches()) {
        names.add(matcher.group(1));
      }
      keys.add(entry.key());
    }
    // This key sorts after those of all backups, so a listing that was cut lacks it.
    if (hasFormatObject && !keys.contains(FORMAT_KEY)) {
      throw new IOException("the listing of " + BACKUPS + " is incomplete: it omits " + FORMAT_KEY);
    }
    lockHolders.addAll(RepositoryLock.listHolders(store, now));
    List<Listing> listings = new ArrayList<>();
    for (String name : names) {
      BackupSummary summary = findSummary(name);
      State state =
          keys.contains(getCatalogKey(name)) || store.hasObject(getCatalogKey(name))
              ? State.COMPLETE
              : lockHolders.contains(name) ? State.RUNNING : State.INTERRUPTED;
      listings.add(new Listing(name, state, summary));
    }
    return listings;
  }

  /** Returns the backup {@code name} if it has a catalog, or for null the newest complete one. */
  public Listing selectBackup(@Nullable String name) throws IOException {
    List<Listing> matches =
        listCheckedBackups().stream()
            .filter(
                backup -> name == null ? backup.state == State.COMPLETE : backup.name.equals(name))
            .toList();
    checkArgument(
        !matches.isEmpty(),
        "the location has no %s",
        name == null ? "complete backup" : "backup " + name);
    checkArgument(
        matches.getLast().state == State.COMPLETE || matches.getLast().state == State.DAMAGED,
        "backup %s is incomplete: it is running or was interrupted",
        name);
    return matches.getLast();
  }

  /** Throws DATA_CORRUPTED if the catalog is damaged. */
  public BackupContents readContents(String name) throws IOException {
    try {
      return CatalogCodec.decodeRecord(BackupContents.class, store.readObject(getCatalogKey(name)));
    } catch (SqlException failure) {
      throw new SqlException(
          failure.getState(),
          "backup %s is unreadable: %s: %s"
              .formatted(name, getCatalogKey(name), failure.getMessage()));
    }
  }

  boolean hasSummary(String name) throws IOException {
    return store.hasObject(getSummaryKey(name));
  }

  private @Nullable BackupSummary findSummary(String name) throws IOException {
    try {
      return CatalogCodec.decodeRecord(BackupSummary.class, store.readObject(getSummaryKey(name)));
    } catch (NoSuchFileException | SqlException _) {
      try {
        return readContents(name).summary();
      } catch (NoSuchFileException | SqlException _) {
        return null;
      }
    }
  }

  /**
   * Returns the key of one copy of each file of a catalog incarnation, if possible one that no
   * expiration may delete. The files have the lengths of their objects.
   */
  Map<LocalFile, String> listFileKeys(String incarnationId) throws IOException {
    return listFileKeys(incarnationId, DeletionList.readFileKeys(store));
  }

  /**
   * Returns the files that no expiration may delete. The caller's summary or catalog must exist.
   */
  List<LocalFile> listReusableFiles(String incarnationId) throws IOException {
    Set<String> deletionKeys = DeletionList.readFileKeys(store);
    Map<LocalFile, String> keys = listFileKeys(incarnationId, deletionKeys);
    keys.values().removeIf(deletionKeys::contains);
    return List.copyOf(keys.keySet());
  }

  private Map<LocalFile, String> listFileKeys(String incarnationId, Set<String> deletionKeys)
      throws IOException {
    // A total order, so that a restore reads the copy that a verification has read.
    Comparator<String> preference =
        Comparator.<String, Boolean>comparing(deletionKeys::contains)
            .thenComparing(Comparator.naturalOrder());
    Map<LocalFile, String> keys = new HashMap<>();
    for (ObjectStore.Entry entry : store.listObjects(FILES + incarnationId + "/")) {
      Matcher key = FILE_KEY.matcher(entry.key());
      if (key.matches() && key.group(5) == null) {
        FileId id = new FileId(Long.parseLong(key.group(1)), Integer.parseInt(key.group(2)));
        int checksum = HexFormat.fromHexDigits(key.group(3));
        int fingerprint = HexFormat.fromHexDigits(key.group(4));
        keys.merge(
            new LocalFile(id, entry.byteCount(), checksum, fingerprint),
            entry.key(),
            BinaryOperator.minBy(preference));
      }
    }
    return keys;
  }

  /**
   * Like {@link #listFileKeys(String)}, but throws DATA_CORRUPTED if one of the backup's {@code
   * files} is missing or has another length.
   */
  Map<LocalFile, String> requireFileKeys(BackupSummary summary, List<LocalFile> files)
      throws IOException {
    Map<LocalFile, String> keys = listFileKeys(summary.incarnationId());
    List<LocalFile> missing = files.stream().filter(file -> !keys.containsKey(file)).toList();
    if (!missing.isEmpty()) {
      throw SqlException.of(
          SqlState.DATA_CORRUPTED,
          "backup %s is damaged: %d files are missing or truncated, such as %s",
          summary.name(),
          missing.size(),
          getKeyPrefix(summary.incarnationId(), missing.getFirst()));
    }
    return keys;
  }

  static String getFileKey(String incarnationId, LocalFile file, long nonce) {
    return getKeyPrefix(incarnationId, file) + "." + HexFormat.of().toHexDigits(nonce);
  }

  /** Returns whether {@code key} is a copy of a file that is not in {@code namedPrefixes}. */
  static boolean isUnnamedFileKey(String key, Set<String> namedPrefixes) {
    return FILE_KEY.matcher(key).matches() && !namedPrefixes.contains(getKeyPrefix(key));
  }

  /** Returns whether {@code key} is a summary, a catalog, a deletion list or a lock. */
  static boolean isMetadataKey(String key) {
    return BACKUP_KEY.matcher(key).matches() || COMMAND_KEY.matcher(key).matches();
  }

  /** Returns {@code fileKey} without its nonce. No file has the result for a temporary file. */
  static String getKeyPrefix(String fileKey) {
    return fileKey.substring(0, fileKey.lastIndexOf('.'));
  }

  /** Returns what the keys of all copies of {@code file} have in common. */
  static String getKeyPrefix(String incarnationId, LocalFile file) {
    HexFormat hex = HexFormat.of();
    return "%s%s/%s/%s.%s"
        .formatted(
            FILES,
            incarnationId,
            hex.toHexDigits((byte) file.id().writeId()),
            file.getFileName(),
            hex.toHexDigits(file.fingerprint()));
  }

  static String getSummaryKey(String name) {
    return BACKUPS + name + ".summary";
  }

  static String getCatalogKey(String name) {
    return BACKUPS + name + ".catalog";
  }
}
