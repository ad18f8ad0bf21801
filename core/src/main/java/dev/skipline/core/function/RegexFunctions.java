package dev.skipline.core.function;

import static dev.skipline.core.function.Kernels.checkTextLength;
import static dev.skipline.core.function.Kernels.getConstantText;
import static dev.skipline.core.type.TypeKind.INTEGER;
import static dev.skipline.core.type.TypeKind.TEXT;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.regex.Regex;
import dev.skipline.core.regex.RegexMatcher;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.type.Utf8Text;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The operators and functions whose arguments start with a text and a regular expression. */
final class RegexFunctions {
  private static final DataType TEXT_ARRAY = DataType.ofArray(DataType.TEXT);

  /** What one array element costs beyond its text. */
  private static final int ELEMENT_BYTES = 48;

  private interface MatchFunction {
    @Nullable Object apply(Search search);
  }

  private RegexFunctions() {}

  static void registerFunctions(FunctionRegistry registry) {
    defineTest(registry, "~", "", TEXT, TEXT);
    defineTest(registry, "~*", "i", TEXT, TEXT);
    defineTest(registry, "regexp_like", "", TEXT, TEXT);
    defineTest(registry, "regexp_like", "", TEXT, TEXT, TEXT);
    defineExtraction(registry, "substring", 1);
    defineExtraction(registry, "regexp_substr", 0);
    registry
        .define("regexp_instr", TEXT, TEXT)
        .withConstants(1)
        .withResult(INTEGER)
        .asKernelFactory(call -> {
          Regex regex = compileRegex(call, "");
          return (arguments, rowCount) -> findPositions(regex, (TextVector) arguments[0], rowCount);
        });
    defineFamily(registry, "regexp_match", TEXT_ARRAY, "tp|f", RegexFunctions::listGroups);
    defineFamily(registry, "regexp_split_to_array", TEXT_ARRAY, "tp|f", RegexFunctions::splitText);
    defineFamily(registry, "regexp_count", DataType.INTEGER, "tp|sf", RegexFunctions::countMatches);
    defineSelection(registry, "regexp_substr", "tps|nfg", Search::findSelectedGroup);
    defineFamily(
        registry, "regexp_instr", DataType.INTEGER, "tps|nefg", RegexFunctions::getPosition);
    for (String signature : List.of("tpr|f", "tprs|nf")) {
      defineKernels(
          registry,
          "regexp_replace",
          DataType.TEXT,
          signature,
          searches ->
              (arguments, rowCount) ->
                  TextOutput.writeRows(
                      rowCount,
                      Kernels.mergeNulls(arguments, rowCount),
                      (row, output) ->
                          replaceMatches(
                              searches.apply(new RowArguments(arguments, row)), output)));
    }
  }

  private static void defineFamily(
      FunctionRegistry registry,
      String name,
      DataType resultType,
      String signature,
      MatchFunction function) {
    defineKernels(
        registry,
        name,
        resultType,
        signature,
        searches -> Kernels.mapRows(resultType, row -> function.apply(searches.apply(row))));
  }

  /** Defines a function whose result is a group of a match, which shares the text's bytes. */
  private static void defineSelection(
      FunctionRegistry registry, String name, String signature, ToIntFunction<Search> groupFinder) {
    defineKernels(
        registry,
        name,
        DataType.TEXT,
        signature,
        searches ->
            (arguments, rowCount) -> {
              boolean[] argumentNulls = Kernels.mergeNulls(arguments, rowCount);
              boolean[] nulls = new boolean[rowCount];
              int[] starts = new int[rowCount];
              int[] ends = new int[rowCount];
              for (int row = 0; row < rowCount; row++) {
                Cancellation.checkCurrent(row);
                Search search =
                    Kernels.isPresent(argumentNulls, row)
                        ? searches.apply(new RowArguments(arguments, row))
                        : null;
                int group = search == null ? -1 : groupFinder.applyAsInt(search);
                nulls[row] = group < 0;
                if (search != null && group >= 0) {
                  starts[row] = search.matcher.getStart(group);
                  ends[row] = search.matcher.getEnd(group);
                }
              }
              return new TextVector(
                  rowCount, ((TextVector) arguments[0]).bytes(), starts, ends, nulls);
            });
  }

  /** Defines a function that returns {@code group} of the first match, or without one all of it. */
  private static void defineExtraction(FunctionRegistry registry, String name, int group) {
    registry
        .define(name, TEXT, TEXT)
        .withConstants(1)
        .asKernelFactory(call -> {
          Regex regex = compileRegex(call, "");
          return (arguments, rowCount) ->
              regex
                  .createMatcher()
                  .extractGroup(
                      (TextVector) arguments[0], rowCount, Math.min(group, regex.getGroupCount()));
        });
  }

  /**
   * Returns a kernel that copies no text if {@code call} replaces a match of the whole text by one
   * of its groups, which every match has. Otherwise returns null.
   */
  private static @Nullable Kernel createGroupReplacement(Call call, Regex regex) {
    if (!call.function().equals("regexp_replace")
        || call.arguments().size() != 3
        || !(call.arguments().get(2) instanceof Constant(String replacement, _))
        || !replacement.matches("\\\\[1-9]")) {
      return null;
    }
    int group = replacement.charAt(1) - '0';
    if (!regex.isAnchoredAtStart() || !regex.isAnchoredAtEnd() || !regex.isGroupRequired(group)) {
      return null;
    }
    return (arguments, rowCount) -> {
      TextVector text = (TextVector) arguments[0];
      TextVector groups = regex.createMatcher().extractGroup(text, rowCount, group);
      for (int row = 0; row < rowCount; row++) {
        if (groups.isNull(row)) {
          groups.starts()[row] = text.starts()[row];
          groups.ends()[row] = text.ends()[row];
        }
      }
      return Kernels.shareValues(groups, rowCount, text.nulls());
    };
  }

  private static void defineTest(
      FunctionRegistry registry, String name, String fixedFlags, TypeKind... parameters) {
    boolean hasFlags = parameters.length == 3;
    registry
        .define(name, parameters)
        .withConstants(hasFlags ? new Integer[] {1, 2} : new Integer[] {1})
        .withResult(TypeKind.BOOLEAN)
        .asKernelFactory(call -> {
          Regex regex = compileRegex(call, hasFlags ? getConstantText(call, 2) : fixedFlags);
          byte[] literal = LiteralBitmap.findCommonLiteral(regex.findRequiredBytes());
          return (arguments, rowCount) ->
              TextKernels.testRows(createTest(regex, literal, (TextVector) arguments[0], rowCount))
                  .apply(arguments, rowCount);
        });
  }

  /** Runs the automaton only on the rows that contain {@code literal}, if there is one. */
  private static TextKernels.TextPredicate createTest(
      Regex regex, byte[] literal, TextVector text, int rowCount) {
    Regex.MatchTest test = regex.createTest();
    int bufferEnd = literal.length == 0 ? -1 : LiteralBitmap.findDenseEnd(text, rowCount);
    if (bufferEnd < 0) {
      return test::hasMatch;
    }
    LiteralBitmap occurrences = LiteralBitmap.markLiteral(text.bytes(), bufferEnd, literal, true);
    return (bytes, start, end) ->
        occurrences.findNext(start, end - literal.length) <= end - literal.length
            && test.hasMatch(bytes, start, end);
  }

  /**
   * Defines an overload for each number of arguments. {@code signature} has a letter per parameter,
   * and a bar before the optional ones: text, pattern, replacement, flags, start position, number
   * of the match, end option and group.
   */
  private static void defineKernels(
      FunctionRegistry registry,
      String name,
      DataType resultType,
      String signature,
      Function<Function<RowArguments, Search>, Kernel> kernelFactory) {
    String allLetters = signature.replace("|", "");
    int requiredCount = signature.split("\\|", -1)[0].length();
    for (int count = requiredCount; count <= allLetters.length(); count++) {
      String letters = allLetters.substring(0, count);
      int flagsIndex = letters.indexOf('f');
      TypeKind[] parameters = new TypeKind[count];
      Arrays.setAll(
          parameters, index -> "tprf".indexOf(letters.charAt(index)) < 0 ? INTEGER : TEXT);
      registry
          .define(name, parameters)
          .withConstants(flagsIndex < 0 ? new Integer[] {1} : new Integer[] {1, flagsIndex})
          .withResult(_ -> resultType)
          .asKernelFactory(call -> {
            String flags = flagsIndex < 0 ? "" : getConstantText(call, flagsIndex);
            Regex regex = compileRegex(call, flags);
            boolean isGlobal = flags.contains("g");
            Kernel groupReplacement = createGroupReplacement(call, regex);
            if (groupReplacement != null) {
              return groupReplacement;
            }
            return (arguments, rowCount) -> {
              Search search = new Search(regex, arguments, letters, isGlobal);
              return kernelFactory
                  .apply(row -> search.startRow(row.row()))
                  .apply(arguments, rowCount);
            };
          });
    }
  }

  private static Regex compileRegex(Call call, String flags) {
    if (flags.contains("g") && !call.function().equals("regexp_replace")) {
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s() does not support the \"global\" option",
          call.function());
    }
    return new Regex(getConstantText(call, 1), flags.replace("g", ""));
  }

  /** The matcher of one batch, at one of its rows. */
  private static final class Search {
    final byte[] bytes;
    final int groupCount;
    final boolean isGlobal;
    final RegexMatcher matcher;
    final Vector[] arguments;

    /** The index of the argument of each letter of the signature, or -1. */
    private final int[] argumentIndexes = new int['z' - 'a' + 1];

    int row;
    int start;
    int end;

    /** The replacement bytes read so far, which pace the checks for cancellation. */
    long stepCount;

    Search(Regex regex, Vector[] arguments, String letters, boolean isGlobal) {
      this.arguments = arguments;
      this.isGlobal = isGlobal;
      bytes = ((TextVector) arguments[0]).bytes();
      groupCount = regex.getGroupCount();
      matcher = regex.createMatcher();
      Arrays.setAll(argumentIndexes, letter -> letters.indexOf('a' + letter));
    }

    Search startRow(int newRow) {
      row = newRow;
      start = ((TextVector) arguments[0]).starts()[row];
      end = ((TextVector) arguments[0]).ends()[row];
      matcher.setText(bytes, start, end);
      int skippedCount = getArgument('s', "start", 1, 1, Integer.MAX_VALUE) - 1;
      if (skippedCount > 0) {
        matcher.skipTo(
            skippedCount > Utf8Text.countCharacters(bytes, start, end)
                ? end + 1
                : Utf8Text.skipCharacters(bytes, start, end, skippedCount));
      }
      return this;
    }

    int getArgument(char letter, String name, int defaultValue, int minValue, int maxValue) {
      int index = argumentIndexes[letter - 'a'];
      int value = index < 0 ? defaultValue : (int) Kernels.getLongs(arguments[index])[row];
      if (value < minValue || value > maxValue) {
        throw SqlException.of(
            SqlState.INVALID_PARAMETER_VALUE,
            "invalid value for parameter \"%s\": %d",
            name,
            value);
      }
      return value;
    }

    boolean findMatch(int number) {
      boolean isFound = true;
      for (int count = 0; count < number && isFound; count++) {
        isFound = matcher.findNext();
      }
      return isFound;
    }

    /**
     * Finds the match that the arguments select, and returns their group if it took part, or -1.
     */
    int findSelectedGroup() {
      int number = getArgument('n', "n", 1, 1, Integer.MAX_VALUE);
      int requested = getArgument('g', "subexpr", 0, 0, Integer.MAX_VALUE);
      // Group 1 of a pattern without groups is the whole match.
      int group = groupCount == 0 && requested == 1 ? 0 : requested;
      return findMatch(number) && group <= groupCount && matcher.getStart(group) >= 0 ? group : -1;
    }

    @Nullable String getGroup(int group) {
      return matcher.getStart(group) < 0
          ? null
          : decodeRange(matcher.getStart(group), matcher.getEnd(group));
    }

    String decodeRange(int rangeStart, int rangeEnd) {
      return new String(bytes, rangeStart, rangeEnd - rangeStart, UTF_8);
    }
  }

  /** Returns the groups, or the whole match if the pattern has none. */
  private static @Nullable List<@Nullable String> listGroups(Search search) {
    if (!search.findMatch(1)) {
      return null;
    }
    List<@Nullable String> groups = new ArrayList<>();
    long byteCount = 0;
    for (int group = Math.min(1, search.groupCount); group <= search.groupCount; group++) {
      byteCount =
          checkTextLength(
              byteCount + search.matcher.getEnd(group) - search.matcher.getStart(group));
      groups.add(search.getGroup(group));
    }
    return groups;
  }

  /** An empty match is no delimiter at either end of the text or just after another match. */
  private static List<String> splitText(Search search) {
    List<String> fields = new ArrayList<>();
    RegexMatcher matcher = search.matcher;
    int fieldStart = search.start;
    int previousEnd = search.start;
    for (; matcher.findNext(); previousEnd = matcher.getEnd(0)) {
      if (matcher.getStart(0) < search.end && matcher.getEnd(0) > previousEnd) {
        checkTextLength((long) ELEMENT_BYTES * fields.size());
        fields.add(search.decodeRange(fieldStart, matcher.getStart(0)));
        fieldStart = matcher.getEnd(0);
      }
    }
    fields.add(search.decodeRange(fieldStart, search.end));
    return fields;
  }

  private static long countMatches(Search search) {
    long count = 0;
    while (search.matcher.findNext()) {
      count++;
    }
    return count;
  }

  /** Returns the 1-based position of the first match in each row, or 0. */
  private static LongVector findPositions(Regex regex, TextVector text, int rowCount) {
    TextVector matches = regex.createMatcher().extractGroup(text, rowCount, 0);
    boolean isAscii = TextKernels.isAscii(text);
    long[] positions = ScratchArrays.takeLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      int start = text.starts()[row];
      int match = matches.starts()[row];
      if (!matches.isNull(row)) {
        positions[row] =
            1L + (isAscii ? match - start : Utf8Text.countCharacters(text.bytes(), start, match));
      }
    }
    return new LongVector(rowCount, positions, text.nulls());
  }

  private static long getPosition(Search search) {
    boolean returnsEnd = search.getArgument('e', "endoption", 0, 0, 1) == 1;
    int group = search.findSelectedGroup();
    if (group < 0) {
      return 0;
    }
    int offset = returnsEnd ? search.matcher.getEnd(group) : search.matcher.getStart(group);
    return 1L + Utf8Text.countCharacters(search.bytes, search.start, offset);
  }

  private static void replaceMatches(Search search, TextOutput output) {
    // Number 0 stands for every match.
    int number = search.getArgument('n', "n", search.isGlobal ? 0 : 1, 0, Integer.MAX_VALUE);
    int copiedEnd = search.start;
    for (boolean isFound = search.findMatch(Math.max(1, number));
        isFound;
        isFound = number == 0 && search.matcher.findNext()) {
      output.appendBytes(
          search.bytes, /* start= */ copiedEnd, /* end= */ search.matcher.getStart(0));
      appendReplacement(output, search);
      copiedEnd = search.matcher.getEnd(0);
    }
    output.appendBytes(search.bytes, copiedEnd, search.end);
  }

  private static void appendReplacement(TextOutput output, Search search) {
    TextVector replacements = (TextVector) search.arguments[2];
    byte[] bytes = replacements.bytes();
    int end = replacements.ends()[search.row];
    for (int index = replacements.starts()[search.row]; index < end; index++) {
      Cancellation.checkCurrent(++search.stepCount);
      int escaped = bytes[index] == '\\' && index + 1 < end ? bytes[index + 1] : 0;
      int group = escaped == '&' ? 0 : escaped >= '1' && escaped <= '9' ? escaped - '0' : -1;
      if (group < 0) {
        output.appendByte(bytes[index]);
      } else if (group <= search.groupCount && search.matcher.getStart(group) >= 0) {
        output.appendBytes(
            search.bytes, search.matcher.getStart(group), search.matcher.getEnd(group));
      }
      index += group >= 0 || escaped == '\\' ? 1 : 0;
    }
  }
}
