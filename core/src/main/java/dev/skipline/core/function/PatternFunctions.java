package dev.skipline.core.function;

import static dev.skipline.core.function.Kernels.checkTextLength;
import static dev.skipline.core.function.Kernels.getConstantText;
import static dev.skipline.core.type.TypeKind.BOOLEAN;
import static dev.skipline.core.type.TypeKind.TEXT;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** LIKE and regular expressions. RE2 matches in linear time and has no back references. */
final class PatternFunctions {
  /** Limits a pattern's length times its repetition counts, because RE2 expands repetitions. */
  private static final int MAX_EXPANDED_LENGTH = 5000;

  private static final int MAX_GROUP_DEPTH = 100;
  private static final Pattern REPETITION = Pattern.compile("\\{(?:\\d{1,4},)?(\\d{1,4}),?}");
  private static final Pattern LAZY_QUANTIFIER = Pattern.compile("[^\\\\][*+?}]\\?");

  private PatternFunctions() {}

  static void registerFunctions(FunctionRegistry registry) {
    for (String name : List.of("like", "ilike")) {
      registry
          .define(name, TEXT, TEXT)
          .withConstants(1)
          .withResult(BOOLEAN)
          .asKernelFactory(call ->
              TextKernels.testRows(
                  new LikePattern(getConstantText(call, 1), name.equals("ilike"))::matches));
    }
    registry
        .define("like_escape", TEXT, TEXT)
        .asRowFunction(row -> LikePattern.convertEscape(row.getString(0), row.getString(1)));

    MatchFunction test = (matcher, _, _) -> matcher.find() ? 1L : 0L;
    defineRegex(registry, "~", 2, "", DataType.BOOLEAN, test);
    defineRegex(registry, "~*", 2, "i", DataType.BOOLEAN, test);
    defineRegex(
        registry,
        "substring",
        2,
        "",
        DataType.TEXT,
        (matcher, _, _) -> matcher.find() ? getGroups(matcher).getFirst() : null);
    for (String flags : Arrays.asList("", null)) {
      defineRegex(registry, "regexp_like", 2, flags, DataType.BOOLEAN, test);
      defineRegex(
          registry,
          "regexp_match",
          2,
          flags,
          DataType.ofArray(DataType.TEXT),
          (matcher, _, _) -> matcher.find() ? getGroups(matcher) : null);
      defineRegex(
          registry, "regexp_replace", 3, flags, DataType.TEXT, PatternFunctions::replaceMatches);
    }
  }

  private interface MatchFunction {
    @Nullable Object apply(Matcher matcher, RowArguments row, String flags);
  }

  /** Defines {@code name(text, pattern, ...)}; with null {@code fixedFlags}, flags come last. */
  private static void defineRegex(
      FunctionRegistry registry,
      String name,
      int argumentCount,
      @Nullable String fixedFlags,
      DataType resultType,
      MatchFunction function) {
    TypeKind[] parameters = new TypeKind[argumentCount + (fixedFlags == null ? 1 : 0)];
    Arrays.fill(parameters, TEXT);
    registry
        .define(name, parameters)
        .withConstants(fixedFlags == null ? new Integer[] {1, argumentCount} : new Integer[] {1})
        .withResult(_ -> resultType)
        .asRowFunctionFactory(call -> {
          String flags = fixedFlags == null ? getConstantText(call, argumentCount) : fixedFlags;
          Pattern pattern = compilePattern(getConstantText(call, 1), flags);
          return row -> function.apply(pattern.matcher(row.getString(0)), row, flags);
        });
  }

  private static Pattern compilePattern(String pattern, String flags) {
    int options =
        Pattern.DOTALL | (LAZY_QUANTIFIER.matcher(pattern).find() ? 0 : Pattern.LONGEST_MATCH);
    for (int i = 0; i < flags.length(); i++) {
      options =
          switch (flags.charAt(i)) {
            case 'i' -> options | Pattern.CASE_INSENSITIVE;
            case 'c' -> options & ~Pattern.CASE_INSENSITIVE;
            case 'g' -> options;
            default ->
                throw SqlException.of(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "regular expression option \"%c\" is not one of c, g and i",
                    flags.charAt(i));
          };
    }
    try {
      return Pattern.compile(translatePattern(pattern), options);
    } catch (PatternSyntaxException e) {
      throw new SqlException(
          SqlState.INVALID_REGULAR_EXPRESSION,
          "invalid regular expression: " + e.getDescription(),
          e);
    }
  }

  /** Translates the escapes that differ between PostgreSQL and RE2, and checks the size limits. */
  private static String translatePattern(String pattern) {
    StringBuilder output = new StringBuilder();
    IntArrayList groupStarts = new IntArrayList();
    int expandedLength = 0;
    int atomStart = 0;
    for (int start = 0, end; start < pattern.length(); start = end) {
      end = findTokenEnd(pattern, start);
      String token = pattern.substring(start, end);
      output.append(
          switch (token) {
            case "\\y" -> "\\b";
            case "\\Y" -> "\\B";
            case "\\Z" -> "\\z";
            case "\\b" -> "\\x08";
            case "\\B" -> "\\\\";
            case "\\Q" -> throw new PatternSyntaxException("invalid escape sequence", token);
            default -> token;
          });
      if (token.equals("{")) {
        Matcher repetition =
            REPETITION.matcher(pattern.substring(start, Math.min(pattern.length(), start + 12)));
        if (repetition.lookingAt()) {
          expandedLength +=
              (expandedLength - atomStart) * Math.max(0, Integer.parseInt(repetition.group(1)) - 1);
        }
      } else if (token.equals("(")) {
        groupStarts.push(expandedLength);
      } else {
        atomStart =
            token.equals(")") && !groupStarts.isEmpty() ? groupStarts.popInt() : expandedLength;
      }
      if (++expandedLength > MAX_EXPANDED_LENGTH || groupStarts.size() > MAX_GROUP_DEPTH) {
        throw SqlException.of(
            SqlState.INVALID_REGULAR_EXPRESSION,
            "regular expression exceeds %d elements with its repetitions expanded, or %d nested groups",
            MAX_EXPANDED_LENGTH,
            MAX_GROUP_DEPTH);
      }
    }
    return output.toString();
  }

  /** Returns the end of the character, escape or bracket expression at {@code start}. */
  private static int findTokenEnd(String pattern, int start) {
    int last = start;
    if (pattern.charAt(start) == '\\') {
      last++;
    } else if (pattern.charAt(start) == '[') {
      last += pattern.startsWith("^", start + 1) ? 2 : 1;
      boolean inNamedClass = false;
      for (int first = last;
          last < pattern.length()
              && (last == first || inNamedClass || pattern.charAt(last) != ']'); ) {
        inNamedClass =
            inNamedClass
                ? pattern.charAt(last) != ']'
                : pattern.startsWith("[:", last) && pattern.indexOf(":]", last) > 0;
        last += pattern.charAt(last) == '\\' ? 2 : 1;
      }
    }
    return Math.min(last + 1, pattern.length());
  }

  /** Returns the captured groups, or the whole match if the pattern has none. */
  private static List<@Nullable String> getGroups(Matcher matcher) {
    List<@Nullable String> groups = new ArrayList<>();
    for (int group = Math.min(1, matcher.groupCount()); group <= matcher.groupCount(); group++) {
      groups.add(matcher.group(group));
    }
    return groups;
  }

  private static String replaceMatches(Matcher matcher, RowArguments row, String flags) {
    String text = row.getString(0);
    String replacement = row.getString(2);
    StringBuilder output = new StringBuilder();
    int copiedEnd = 0;
    int searchStart = 0;
    while (matcher.find(searchStart)) {
      output.append(text, copiedEnd, matcher.start());
      appendReplacement(output, replacement, matcher);
      copiedEnd = matcher.end();
      if (!flags.contains("g") || matcher.start() == text.length()) {
        break;
      }
      searchStart =
          matcher.start() == copiedEnd ? text.offsetByCodePoints(copiedEnd, 1) : copiedEnd;
    }
    return output.append(text, copiedEnd, text.length()).toString();
  }

  private static void appendReplacement(StringBuilder output, String replacement, Matcher matcher) {
    for (int i = 0; i < replacement.length(); i++) {
      char escaped =
          replacement.charAt(i) == '\\' && i + 1 < replacement.length()
              ? replacement.charAt(i + 1)
              : 0;
      int group = "&123456789".indexOf(escaped);
      if (group < 0) {
        output.append(replacement.charAt(i));
      } else if (group <= matcher.groupCount()) {
        output.append(Objects.requireNonNullElse(matcher.group(group), ""));
      }
      i += group >= 0 || escaped == '\\' ? 1 : 0;
      checkTextLength(output.length());
    }
  }
}
