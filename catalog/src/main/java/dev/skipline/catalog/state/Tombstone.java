package dev.skipline.catalog.state;

import dev.skipline.storage.part.FileId;
import java.util.List;

/** Permits one node to delete {@code files} once no lease is older than {@code position}. */
public record Tombstone(long position, List<FileId> files) {}
