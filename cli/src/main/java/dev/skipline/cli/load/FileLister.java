package dev.skipline.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Expands the arguments of the {@code load} command into files. */
final class FileLister {

  /**
   * A file to load.
   *
   * @param absoluteName its absolute path
   */
  record ListedFile(LoadRequest.InputFile input, String absoluteName, long byteCount) {}

  private final List<String> skippedNames = new ArrayList<>();
  private final List<IOException> failures = new ArrayList<>();

  /**
   * Returns the usable files in {@code arguments} and, in name order, below its directories.
   *
   * @param areFilesCurrent whether arguments that are files are exempt from {@link StaleFileGuard}
   */
  List<ListedFile> listFiles(List<String> arguments, boolean areFilesCurrent) throws IOException {
    StaleFileGuard guard = new StaleFileGuard();
    List<ListedFile> files = new ArrayList<>();
    for (String argument : arguments) {
      checkArgument(!argument.isEmpty(), "a FILE argument must not be empty");
      Path path = Path.of(argument);
      for (Path file : Files.isDirectory(path) ? walkDirectory(path) : List.of(path)) {
        try {
          ListedFile listed = describeFile(file);
          if (!areFilesCurrent || !file.equals(path)) {
            guard.checkFile(file);
          }
          files.add(listed);
        } catch (IOException failure) {
          failures.add(failure);
        }
      }
    }
    Set<String> absoluteNames = new HashSet<>();
    for (ListedFile file : files) {
      checkArgument(
          absoluteNames.add(file.absoluteName), "%s is listed more than once", file.input.name());
    }
    return files;
  }

  private static ListedFile describeFile(Path file) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
    if (!attributes.isRegularFile()) {
      throw new IOException(file + " is not a regular file");
    }
    String absoluteName = file.toAbsolutePath().normalize().toString();
    // The name becomes a load ID and partition values.
    if (absoluteName.contains("\ufffd")) {
      throw new IOException(file + ": the path is not valid UTF-8; rename the file");
    }
    return new ListedFile(LoadRequest.InputFile.of(file), absoluteName, attributes.size());
  }

  /** Returns a failure for each file or directory that {@link #listFiles} could not use. */
  List<IOException> getFailures() {
    return failures;
  }

  /** Returns the hidden entries and markers, such as _SUCCESS, of the listed directories. */
  List<String> getSkippedNames() {
    return skippedNames;
  }

  private static boolean isHidden(String name) {
    return name.matches("\\..*|_[^=]*");
  }

  private List<Path> walkDirectory(Path root) throws IOException {
    List<Path> files = new ArrayList<>();
    Files.walkFileTree(
        root,
        Set.of(FileVisitOption.FOLLOW_LINKS),
        Integer.MAX_VALUE,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
            if (directory.equals(root)) {
              return FileVisitResult.CONTINUE;
            }
            return skipIfHidden(directory)
                ? FileVisitResult.SKIP_SUBTREE
                : FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            if (!skipIfHidden(file)) {
              files.add(file);
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure) {
            if (file.equals(root) || !skipIfHidden(file)) {
              failures.add(failure);
            }
            return FileVisitResult.CONTINUE;
          }

          private boolean skipIfHidden(Path entry) {
            boolean isHidden = isHidden(entry.getFileName().toString());
            if (isHidden) {
              skippedNames.add(entry.toString());
            }
            return isHidden;
          }
        });
    if (files.isEmpty()) {
      failures.add(new IOException("the directory " + root + " has no files"));
    }
    return files.stream().sorted().toList();
  }
}
