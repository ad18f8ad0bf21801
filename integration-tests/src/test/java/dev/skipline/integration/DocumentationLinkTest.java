package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DocumentationLinkTest {
  private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();
  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([\\w./-]*)(?:#([\\w-]+))?\\)");

  @Test
  void packagedPagesLinkOnlyToPackagedPagesAndTheirHeadings() throws IOException {
    List<Path> pages =
        new ArrayList<>(List.of(ROOT.resolve("README.md"), ROOT.resolve("CHANGELOG.md")));
    try (Stream<Path> files = Files.walk(ROOT.resolve("docs"))) {
      files.forEach(pages::add);
    }
    List<String> deadLinks = new ArrayList<>();
    int linkCount = 0;
    for (Path page : pages.stream().filter(file -> file.toString().endsWith(".md")).toList()) {
      for (MatchResult link : RELATIVE_LINK.matcher(Files.readString(page)).results().toList()) {
        linkCount++;
        Path target =
            link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1)).normalize();
        if (!pages.contains(target)
            || (link.group(2) != null && !listAnchors(target).contains(link.group(2)))) {
          deadLinks.add(page.getFileName() + ": " + link.group());
        }
      }
    }
    assertThat(linkCount).isGreaterThan(pages.size());
    assertThat(deadLinks).isEmpty();
  }

  private static List<String> listAnchors(Path page) throws IOException {
    return Files.readAllLines(page).stream()
        .filter(line -> line.startsWith("#"))
        .map(line ->
            line.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").strip().replace(' ', '-'))
        .toList();
  }
}
