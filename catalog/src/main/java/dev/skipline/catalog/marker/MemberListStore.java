package dev.skipline.catalog.marker;

import dev.skipline.catalog.marker.MarkerProtocol.MemberList;
import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.core.error.SqlException;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest {@link MemberList} that a storage node has received. Its file is named {@code
 * EPOCH_POSITION_FINGERPRINT}, so damaged content cannot hide its position. Not thread-safe.
 */
final class MemberListStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(MemberListStore.class);
  private static final Pattern FILE_NAME =
      Pattern.compile("(\\d{1,18})_(\\d{1,18})_([0-9a-f]{1,16})");

  private final MarkerDirectory directory;
  private @Nullable MemberList list;

  MemberListStore(MarkerDirectory directory) throws IOException {
    this.directory = directory;
    // A crash can leave the previous list beside the newest.
    for (String name : directory.listNames()) {
      Matcher fields = FILE_NAME.matcher(name);
      if (fields.matches()) {
        MarkerHead head =
            new MarkerHead(
                Long.parseLong(fields.group(1)),
                Long.parseLong(fields.group(2)),
                Long.parseUnsignedLong(fields.group(3), 16));
        list = isNewer(head) ? readList(name, head) : list;
      }
    }
  }

  private MemberList readList(String name, MarkerHead head) {
    try {
      return CatalogCodec.decodeRecord(MemberList.class, directory.readFile(name));
    } catch (IOException | SqlException failure) {
      LOGGER.warn("The member list {} is damaged: {}", name, failure.toString());
      return new MemberList(head, List.of());
    }
  }

  private boolean isNewer(MarkerHead head) {
    return list == null || head.compareTo(list.head()) > 0;
  }

  @Nullable MemberList findList() {
    return list;
  }

  /** Stores {@code received} durably, unless the stored list is at least as new. */
  void storeList(MemberList received) throws IOException {
    MarkerHead head = received.head();
    if (isNewer(head)) {
      List<String> oldNames = directory.listNames();
      String name =
          head.epoch() + "_" + head.position() + "_" + Long.toHexString(head.fingerprint());
      directory.writeFile(name, CatalogCodec.encodeRecord(received));
      list = received;
      for (String oldName : oldNames) {
        if (!oldName.equals(name)) {
          directory.deleteFile(oldName);
        }
      }
    }
  }

  void deleteList() throws IOException {
    for (String name : directory.listNames()) {
      directory.deleteFile(name);
    }
    list = null;
  }
}
