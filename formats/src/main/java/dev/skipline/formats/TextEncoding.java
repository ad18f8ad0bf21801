package dev.skipline.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Ascii;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;

/**
 * A character encoding as PostgreSQL defines it: the nearest charset of the JDK, in whose output
 * each of {@code decodedCharacters} stands for the one at the same index of {@code replacements}.
 */
public record TextEncoding(Charset charset, String decodedCharacters, String replacements) {
  /** The JDK's GB18030-2022 exchanges these codes of the 2000 edition, which PostgreSQL 15 has. */
  private static final String GB18030_STANDARD_CHARACTERS = "︐︒︑︓︔︕︖︗︘︙ḿ龴龵龶龷龸龹龺龻";

  private static final String GB18030_PRIVATE_CHARACTERS =
      "\ue78d\ue78e\ue78f\ue790\ue791\ue792\ue793\ue794\ue795\ue796"
          + "\ue7c7\ue81e\ue826\ue82b\ue82c\ue832\ue843\ue854\ue864";

  TextEncoding(Charset charset) {
    this(charset, "", "");
  }

  /**
   * Returns the encoding that PostgreSQL means by {@code name}, or else the one that Java means.
   *
   * @throws IllegalArgumentException if the name is unknown or the JDK lacks the encoding
   */
  static TextEncoding parse(String name) {
    // PostgreSQL ignores letter case and punctuation.
    String key = Ascii.toLowerCase(name).replaceAll("[^a-z0-9]", "").replace("windows", "win");
    return switch (key) {
      case "latin6", "iso885910" ->
          new TextEncoding(
              ISO_8859_1,
              "¡¢£¤¥¦¨©ª«¬®¯±²³´µ¶¸¹º»¼½¾¿ÀÇÈÊÌÑÒ×Ùàçèêìñò÷ùÿ",
              "ĄĒĢĪĨĶĻĐŠŦŽŪŊąēģīĩķļđšŧž―ūŋĀĮČĘĖŅŌŨŲāįčęėņōũųĸ");
      case "latin8", "iso885914" ->
          new TextEncoding(
              ISO_8859_1, "¡¢¤¥¦¨ª«¬¯°±²³´µ·¸¹º»¼½¾¿Ð×Þð÷þ", "ḂḃĊċḊẀẂḋỲŸḞḟĠġṀṁṖẁṗẃṠỳẄẅṡŴṪŶŵṫŷ");
      case "eucjp" -> new TextEncoding(Charset.forName("x-eucJP-Open"), "—〜‖−¢£¬¦", "―～∥－￠￡￢￤");
      case "shiftjis2004" -> new TextEncoding(Charset.forName("x-SJIS_0213"), "＼～", "\\~");
      case "gb18030" ->
          new TextEncoding(
              Charset.forName("GB18030"),
              GB18030_STANDARD_CHARACTERS + GB18030_PRIVATE_CHARACTERS,
              GB18030_PRIVATE_CHARACTERS + GB18030_STANDARD_CHARACTERS);
      default -> new TextEncoding(Charset.forName(findJavaName(key, name)));
    };
  }

  private static String findJavaName(String key, String name) {
    return switch (key) {
      case "utf8", "unicode", "sqlascii" -> "UTF-8";
      case "latin7" -> "ISO-8859-13";
      case "koi8", "koi8r" -> "KOI8-R";
      case "koi8u" -> "KOI8-U";
      case "win866", "alt" -> "IBM866";
      case "win" -> "windows-1251";
      case "abc", "tcvn", "tcvn5712", "vscii" -> "windows-1258";
      case "sjis", "shiftjis", "mskanji" -> "windows-31j";
      case "euccn" -> "GB2312";
      case "euckr" -> "EUC-KR";
      case "euctw" -> "x-EUC-TW";
      case "uhc" -> "x-windows-949";
      case "gbk", "win936" -> "x-mswin-936";
      case "big5", "win950" -> Big5Decoder.CHARSET_NAME;
      default ->
          key.matches("(?:win|iso8859|latin)\\d+")
              ? key.replace("win", "windows-").replace("iso8859", "ISO-8859-")
              : name;
    };
  }

  CharsetDecoder createDecoder() {
    return charset.name().equals(Big5Decoder.CHARSET_NAME)
        ? new Big5Decoder(charset)
        : charset.newDecoder();
  }

  /** Applies the replacements to {@code characters[0..count)}. */
  void replaceCharacters(char[] characters, int count) {
    for (int i = 0; i < count && !replacements.isEmpty(); i++) {
      int index = decodedCharacters.indexOf(characters[i]);
      characters[i] = index < 0 ? characters[i] : replacements.charAt(index);
    }
  }
}
