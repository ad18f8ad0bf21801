package dev.skipline.catalog.marker;

import java.io.IOException;
import java.util.List;

/** The files of a {@link MarkerStore}. Thread-safe. */
interface MarkerDirectory {
  List<String> listNames() throws IOException;

  byte[] readFile(String name) throws IOException;

  /** Creates the file atomically and durably. */
  void writeFile(String name, byte[] content) throws IOException;

  void deleteFile(String name) throws IOException;
}
