package dev.skipline.cli.load;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Collects notices of the form "FILE: text", so that many files with one text take one line. */
final class LoadNotices {
  private static final String SEPARATOR = ": ";

  private final Set<String> fileNames;
  private final Map<String, NavigableSet<String>> fileNamesByText = new TreeMap<>();

  LoadNotices(Collection<String> fileNames) {
    this.fileNames = Set.copyOf(fileNames);
  }

  synchronized void addNotice(String notice) {
    // A file name may contain the separator.
    int index = notice.indexOf(SEPARATOR);
    while (index >= 0 && !fileNames.contains(notice.substring(0, index))) {
      index = notice.indexOf(SEPARATOR, index + 1);
    }
    int nameEnd = Math.max(0, index);
    fileNamesByText
        .computeIfAbsent(notice.substring(nameEnd), _ -> new TreeSet<>())
        .add(notice.substring(0, nameEnd));
  }

  synchronized List<String> formatLines() {
    return fileNamesByText.entrySet().stream()
        .map(entry -> describeFiles(entry.getValue()) + entry.getKey())
        .sorted()
        .toList();
  }

  private static String describeFiles(NavigableSet<String> names) {
    return names.size() <= 2
        ? String.join(" and ", names)
        : names.first() + " and " + (names.size() - 1) + " other files";
  }
}
