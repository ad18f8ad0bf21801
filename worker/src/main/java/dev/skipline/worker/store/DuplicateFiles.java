package dev.skipline.worker.store;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.storage.part.FileId;
import java.nio.file.Path;
import java.util.List;

/** The unused copies of files that were rebuilt on another drive of the node. Thread-safe. */
final class DuplicateFiles {
  record Duplicate(Drive drive, LocalFile file) {
    Path getPath() {
      return drive.fileDirectory.resolve(file.getFileName());
    }
  }

  private final ListMultimap<FileId, Duplicate> copies = ArrayListMultimap.create();

  synchronized void add(Duplicate duplicate) {
    remove(duplicate);
    copies.put(duplicate.file.id(), duplicate);
  }

  /** Returns whether a copy with the same path was listed. */
  synchronized boolean remove(Duplicate duplicate) {
    return copies
        .get(duplicate.file.id())
        .removeIf(other -> other.getPath().equals(duplicate.getPath()));
  }

  synchronized void removeCopies(FileId id) {
    copies.removeAll(id);
  }

  synchronized void removeDrive(Drive drive) {
    copies.values().removeIf(duplicate -> duplicate.drive.equals(drive));
  }

  synchronized List<Duplicate> listCopies(FileId id) {
    return List.copyOf(copies.get(id));
  }

  synchronized List<Duplicate> listAll() {
    return List.copyOf(copies.values());
  }
}
