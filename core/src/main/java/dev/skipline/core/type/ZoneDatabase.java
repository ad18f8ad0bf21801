package dev.skipline.core.type;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The time zone rules and abbreviations that this release ships. The JDK's rules are never used,
 * because they can differ among nodes. {@code zoneinfo.zip} holds the IANA Time Zone Database
 * (public domain) as TZif files; {@code bin/update-time-zones} creates it.
 */
public final class ZoneDatabase {
  private static final String VERSION_ENTRY = "+VERSION";
  private static final NavigableMap<String, byte[]> FILES = readFiles();
  private static final String VERSION =
      new String(requireNonNull(FILES.remove(VERSION_ENTRY)), UTF_8);
  private static final Map<String, String> ABBREVIATIONS = readAbbreviations();
  private static final Map<String, ZoneOffsets> REGIONS = new ConcurrentHashMap<>();
  private static final Map<String, ZoneOffsets> ABBREVIATED_ZONES = new ConcurrentHashMap<>();

  private ZoneDatabase() {}

  /** Returns the IANA release, such as {@code 2026f}. */
  public static String getVersion() {
    return VERSION;
  }

  public static Collection<String> listRegionNames() {
    return FILES.keySet().stream().toList();
  }

  public static Collection<String> listAbbreviations() {
    return ABBREVIATIONS.keySet().stream().toList();
  }

  /** Returns a hash of all rules and abbreviations. */
  public static long computeFingerprint() {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    FILES.forEach((name, bytes) -> hasher.putString(name, UTF_8).putBytes(bytes));
    ABBREVIATIONS.forEach((name, meaning) -> hasher.putString(name + meaning, UTF_8));
    return hasher.hash().asLong();
  }

  /** Returns the IANA zone of {@code name} in any letter case, or null. */
  static @Nullable ZoneOffsets findRegion(String name) {
    Map.Entry<String, byte[]> file = FILES.ceilingEntry(name);
    if (file == null || !Ascii.equalsIgnoreCase(file.getKey(), name)) {
      return null;
    }
    return REGIONS.computeIfAbsent(
        file.getKey(),
        region -> {
          // A colon distinguishes a region from an abbreviation of the same name, as in POSIX.
          String id = ABBREVIATIONS.containsKey(region) ? ":" + region : region;
          return ZoneOffsets.ofPeriods(id, ZoneFileReader.readPeriods(file.getValue()));
        });
  }

  /** Returns the zone that the abbreviation {@code name}, in any letter case, denotes, or null. */
  static @Nullable ZoneOffsets findAbbreviation(String name) {
    String meaning = ABBREVIATIONS.get(name);
    if (meaning == null) {
      return null;
    }
    return ABBREVIATED_ZONES.computeIfAbsent(
        Ascii.toUpperCase(name),
        abbreviation ->
            AsciiText.isLetter(meaning.charAt(0))
                ? requireNonNull(findRegion(meaning)).selectAbbreviation(abbreviation)
                : ZoneOffsets.ofFixed(abbreviation, Integer.parseInt(meaning)));
  }

  private static NavigableMap<String, byte[]> readFiles() {
    TreeMap<String, byte[]> files = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    try (ZipInputStream archive = new ZipInputStream(openResource("zoneinfo.zip"))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        files.put(entry.getName(), archive.readAllBytes());
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return files;
  }

  private static Map<String, String> readAbbreviations() {
    Properties properties = new Properties();
    try (InputStream input = openResource("abbreviations.properties")) {
      properties.load(input);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    Map<String, String> meanings = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    properties.forEach((name, meaning) -> meanings.put((String) name, (String) meaning));
    return meanings;
  }

  private static InputStream openResource(String name) {
    return requireNonNull(ZoneDatabase.class.getResourceAsStream(name), name);
  }
}
