package dev.skipline.core.regex;

import static dev.skipline.core.regex.PatternReader.END;
import static dev.skipline.core.regex.PatternReader.createSyntaxError;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.skipline.core.regex.RegexNode.Preference;
import dev.skipline.core.regex.RegexNode.Repetition;
import dev.skipline.core.regex.RegexNode.Sequence;
import dev.skipline.core.regex.RegexNode.Traits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses PostgreSQL's advanced regular expressions, without back references and lookaround. */
final class RegexParser {
  private static final int MAX_PATTERN_LENGTH = 100_000;
  private static final int MAX_SIZE = 20_000;
  private static final int MAX_DEPTH = 100;
  private static final int MAX_REPETITION_COUNT = 255;

  /** The character sets of the parsed pattern. */
  final List<RangeSet<Integer>> characterSets = new ArrayList<>();

  int groupCount;

  private final PatternReader reader;
  private final RegexOptions options;

  RegexParser(String pattern, RegexOptions options) {
    if (pattern.length() > MAX_PATTERN_LENGTH) {
      throw createSyntaxError("it is longer than " + MAX_PATTERN_LENGTH + " characters");
    }
    this.reader = new PatternReader(pattern);
    this.options = options;
  }

  RegexNode parsePattern() {
    if (!options.isLiteral) {
      parsePrefixes();
    }
    if (options.isLiteral) {
      List<RegexNode> items = new ArrayList<>();
      while (reader.peekUnit(0) != END) {
        items.add(createLiteral(reader.readCodePoint()));
      }
      return checkSize(new Sequence(items));
    }
    RegexNode root = parseChoice(0);
    if (reader.peekUnit(0) != END) {
      throw createSyntaxError("parentheses () not balanced");
    }
    return root;
  }

  private void parsePrefixes() {
    if (reader.skipText("***=")) {
      options.isLiteral = true;
      return;
    }
    reader.skipText("***:");
    if (PatternReader.isLetter(reader.peekUnit(2)) && reader.skipText("(?")) {
      while (!reader.skipText(")")) {
        if (!options.applyLetter(reader.readCodePoint())) {
          throw createSyntaxError("invalid embedded option");
        }
      }
    }
  }

  private RegexNode parseChoice(int depth) {
    if (depth > MAX_DEPTH) {
      throw createSyntaxError("it has more than " + MAX_DEPTH + " nested groups");
    }
    List<RegexNode> branches = new ArrayList<>();
    do {
      branches.add(parseBranch(depth));
    } while (reader.skipText("|"));
    return checkSize(branches.size() == 1 ? branches.getFirst() : new RegexNode.Choice(branches));
  }

  /**
   * Neighboring items with no group and one preference form one item. As in PostgreSQL, they take
   * their longest or shortest match together, not one after the other.
   */
  private RegexNode parseBranch(int depth) {
    List<RegexNode> items = new ArrayList<>();
    List<RegexNode> run = new ArrayList<>();
    Traits runTraits = Traits.NONE;
    for (skipIgnoredText(); !isBranchEnd(reader.peekUnit(0)); skipIgnoredText()) {
      Boundary boundary = parseBoundary();
      RegexNode item =
          boundary != null ? new RegexNode.Constraint(boundary) : parseQuantifier(parseAtom(depth));
      runTraits = runTraits.append(item.traits);
      if (runTraits.isMixed() || runTraits.hasGroup()) {
        appendRun(items, run);
        items.add(item);
        runTraits = Traits.NONE;
      } else {
        run.add(item);
      }
    }
    appendRun(items, run);
    return items.size() == 1 ? items.getFirst() : new Sequence(items);
  }

  private static boolean isBranchEnd(int unit) {
    return unit == END || unit == '|' || unit == ')';
  }

  private static void appendRun(List<RegexNode> items, List<RegexNode> run) {
    if (!run.isEmpty()) {
      items.add(new Sequence(run));
      run.clear();
    }
  }

  private void skipIgnoredText() {
    skipSpace();
    while (reader.skipText("(?#")) {
      reader.skipPast(')');
      skipSpace();
    }
  }

  private void skipSpace() {
    if (options.ignoresSpace) {
      reader.skipSpace();
    }
  }

  private @Nullable Boundary parseBoundary() {
    if (reader.skipText("^")) {
      return options.anchorsAtNewline ? Boundary.LINE_START : Boundary.TEXT_START;
    } else if (reader.skipText("$")) {
      return options.anchorsAtNewline ? Boundary.LINE_END : Boundary.TEXT_END;
    } else if (reader.skipText("\\A")) {
      return Boundary.TEXT_START;
    } else if (reader.skipText("\\Z")) {
      return Boundary.TEXT_END;
    } else if (reader.skipText("\\m") || reader.skipText("[[:<:]]")) {
      return Boundary.WORD_START;
    } else if (reader.skipText("\\M") || reader.skipText("[[:>:]]")) {
      return Boundary.WORD_END;
    } else if (reader.skipText("\\y")) {
      return Boundary.WORD_EDGE;
    }
    return reader.skipText("\\Y") ? Boundary.NO_WORD_EDGE : null;
  }

  private RegexNode parseAtom(int depth) {
    RangeSet<Integer> classMembers = reader.readClassEscape();
    if (classMembers != null) {
      return createCharacters(classMembers);
    }
    int codePoint = reader.skipBoundStart(options.ignoresSpace) ? '*' : reader.readCodePoint();
    return switch (codePoint) {
      case '*', '+', '?' -> throw createSyntaxError("quantifier operand invalid");
      case '(' -> parseGroup(depth + 1);
      case '.' -> createNegation(TreeRangeSet.create());
      case '[' -> {
        boolean isNegated = reader.skipText("^");
        RangeSet<Integer> members = foldCase(reader.readBracketMembers(groupCount));
        yield isNegated ? createNegation(members) : createCharacters(members);
      }
      case '\\' -> createLiteral(reader.readCharacterEscape(groupCount, false));
      default -> createLiteral(codePoint);
    };
  }

  private RegexNode parseGroup(int depth) {
    if (List.of("?=", "?!", "?<=", "?<!").stream().anyMatch(reader::skipText)) {
      throw PatternReader.createUnsupportedError("lookahead and lookbehind constraints");
    }
    int number = reader.skipText("?:") ? 0 : ++groupCount;
    RegexNode body = parseChoice(depth);
    if (!reader.skipText(")")) {
      throw createSyntaxError("parentheses () not balanced");
    }
    return number == 0 ? body : new RegexNode.Group(body, number);
  }

  private RegexNode parseQuantifier(RegexNode atom) {
    skipIgnoredText();
    int minCount;
    int maxCount;
    boolean isExact = false;
    if (reader.skipBoundStart(options.ignoresSpace)) {
      minCount = parseCount();
      isExact = !reader.skipText(",");
      skipSpace();
      if (isExact) {
        maxCount = minCount;
      } else {
        maxCount = PatternReader.isDigit(reader.peekUnit(0)) ? parseCount() : Repetition.UNBOUNDED;
      }
      if (minCount > maxCount || !reader.skipText("}")) {
        throw createSyntaxError("invalid repetition count");
      }
    } else if ("*+?".indexOf(reader.peekUnit(0)) >= 0) {
      int quantifier = reader.readCodePoint();
      minCount = quantifier == '+' ? 1 : 0;
      maxCount = quantifier == '?' ? 1 : Repetition.UNBOUNDED;
    } else {
      return atom;
    }
    Preference preference = reader.skipText("?") ? Preference.SHORTEST : Preference.LONGEST;
    return maxCount == 0
        ? new Sequence(List.of())
        : checkSize(
            new Repetition(atom, minCount, maxCount, isExact ? Preference.NONE : preference));
  }

  private int parseCount() {
    int count = 0;
    for (; PatternReader.isDigit(reader.peekUnit(0)); skipSpace()) {
      count = 10 * count + reader.readCodePoint() - '0';
      if (count > MAX_REPETITION_COUNT) {
        throw createSyntaxError("a repetition count exceeds " + MAX_REPETITION_COUNT);
      }
    }
    return count;
  }

  private RegexNode createLiteral(int codePoint) {
    return createCharacters(foldCase(CharacterSets.createRange(codePoint, codePoint)));
  }

  private RegexNode createNegation(RangeSet<Integer> members) {
    if (options.stopsAtNewline) {
      members.add(Range.closedOpen((int) '\n', '\n' + 1));
    }
    return createCharacters(CharacterSets.createComplement(members));
  }

  private RegexNode createCharacters(RangeSet<Integer> members) {
    characterSets.add(members);
    return new RegexNode.Characters(members);
  }

  private RangeSet<Integer> foldCase(RangeSet<Integer> members) {
    if (options.ignoresCase) {
      CharacterSets.addOtherCase(members);
    }
    return members;
  }

  private static RegexNode checkSize(RegexNode node) {
    if (node.size > MAX_SIZE) {
      throw createSyntaxError(
          "it has more than " + MAX_SIZE + " elements with its repetitions expanded");
    }
    return node;
  }
}
