package dev.skipline.catalog.maintenance;

import dev.skipline.catalog.placement.PlacementInput;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A segment or manifest of a live or retained part, or of a released one that may be in use. */
record LiveFile(long tableId, Part part, StoredFile file, boolean recent) {
  static void forEachFile(CatalogState state, Consumer<LiveFile> action) {
    for (Table table : state.tables().values()) {
      long tableId = table.schema().id();
      int firstRecentDay = PlacementInput.findFirstRecentDay(table);
      table.partsByProjection().values().stream()
          .flatMap(PartSet::streamParts)
          .forEach(part -> {
            for (StoredFile file : CatalogState.listFiles(part)) {
              action.accept(new LiveFile(tableId, part, file, part.day() >= firstRecentDay));
            }
          });
    }
    for (long tableId : state.retained().partsByTable().keySet()) {
      for (Part part : state.retained().listParts(tableId)) {
        CatalogState.listFiles(part)
            .forEach(file -> action.accept(new LiveFile(tableId, part, file, false)));
      }
    }
    state
        .retained()
        .holds()
        .streamParts()
        .forEach(part -> {
          for (StoredFile file : CatalogState.listFiles(part)) {
            action.accept(new LiveFile(CatalogState.NO_TABLE_ID, part, file, false));
          }
        });
  }

  /** Passes the files of the parts that were released after {@code deletablePosition}. */
  static void forEachReleasedFile(
      CatalogState state, long deletablePosition, Consumer<LiveFile> action) {
    state
        .released()
        .streamPartsAfter(deletablePosition)
        .forEach(part -> {
          for (StoredFile file : CatalogState.listFiles(part)) {
            action.accept(new LiveFile(CatalogState.NO_TABLE_ID, part, file, false));
          }
        });
  }

  boolean isReleased(CatalogState state) {
    return state.released().parts().containsKey(part.getId());
  }

  static List<LiveFile> findFiles(CatalogState state, Set<FileId> ids) {
    List<LiveFile> files = new ArrayList<>();
    if (!ids.isEmpty()) {
      forEachFile(
          state,
          file -> {
            if (ids.contains(file.file().id())) {
              files.add(file);
            }
          });
    }
    return files;
  }

  /** Returns, for each of {@code nodeIds}, its files that satisfy {@code filter}. */
  static Map<Integer, List<LiveFile>> groupByNode(
      CatalogState state, Collection<Integer> nodeIds, Predicate<LiveFile> filter) {
    Map<Integer, List<LiveFile>> filesByNode = new HashMap<>();
    nodeIds.forEach(nodeId -> filesByNode.put(nodeId, new ArrayList<>()));
    forEachFile(
        state,
        file -> {
          if (filter.test(file)) {
            for (Integer nodeId : file.file().replicas()) {
              List<LiveFile> files = filesByNode.get(nodeId);
              if (files != null) {
                files.add(file);
              }
            }
          }
        });
    return filesByNode;
  }
}
