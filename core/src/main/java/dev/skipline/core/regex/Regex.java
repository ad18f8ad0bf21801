package dev.skipline.core.regex;

import com.google.common.base.Suppliers;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.regex.RegexNode.Preference;
import dev.skipline.core.regex.RegexNode.Repetition;
import dev.skipline.core.regex.RegexNode.Sequence;
import java.lang.ref.SoftReference;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * A compiled regular expression. Thread-safe. Its automata are a cache: they are dropped when they
 * outgrow a limit or the heap runs short, and built again on demand.
 */
public final class Regex {
  private static final long MAX_CACHE_BYTES = 4 << 20;

  /** How an automaton reads the text. */
  enum Scan {
    FORWARD,
    BACKWARD,
    UNANCHORED_FORWARD,
    UNANCHORED_BACKWARD
  }

  private record AutomatonKey(RegexNode node, int skippedCount, Scan scan) {}

  /** A test of the text {@code bytes[start..end)}. */
  public interface MatchTest {
    boolean hasMatch(byte[] bytes, int start, int end);
  }

  final RegexNode root;

  private final boolean isAnchored;

  private final int groupCount;
  private final Alphabet alphabet;
  private final Supplier<Optional<GreedyProgram>> greedyProgram;
  private final AtomicLong cacheBytes = new AtomicLong();
  private volatile SoftReference<Map<AutomatonKey, Dfa>> cache = new SoftReference<>(null);

  /** {@code flags} holds PostgreSQL's option letters, other than {@code g}. */
  public Regex(String pattern, String flags) {
    RegexOptions options = new RegexOptions();
    for (int letter : flags.codePoints().toArray()) {
      if (!options.applyLetter(letter)) {
        throw SqlException.of(
            SqlState.INVALID_PARAMETER_VALUE, "invalid regular expression option: \"%c\"", letter);
      }
    }
    RegexParser parser = new RegexParser(pattern, options);
    root = parser.parsePattern();
    isAnchored = RegexBounds.isAnchored(root, Boundary.TEXT_START);
    groupCount = parser.groupCount;
    greedyProgram =
        Suppliers.memoize(() -> Optional.ofNullable(GreedyProgram.compilePattern(this)));
    alphabet = new Alphabet(parser.characterSets);
  }

  public int getGroupCount() {
    return groupCount;
  }

  /** Whether every match begins at the start of the text. */
  public boolean isAnchoredAtStart() {
    return isAnchored;
  }

  public boolean isAnchoredAtEnd() {
    return RegexBounds.isAnchored(root, Boundary.TEXT_END);
  }

  /** Whether group number {@code group} takes part in every match. */
  public boolean isGroupRequired(int group) {
    return RegexBounds.isGroupRequired(root, group);
  }

  /** Returns a bound on the characters of a match and one neighbor, which constraints can see. */
  public long findContextLength() {
    return RegexBounds.findMaxLength(root) + 1;
  }

  /** Returns what every string that matches starts with, which may be nothing. */
  public byte[] findPrefix() {
    return RegexBounds.findPrefix(root);
  }

  public RequiredBytes findRequiredBytes() {
    return RequiredBytes.analyzePattern(root);
  }

  /** Returns a test for one batch of texts. It takes time linear in their length. */
  public MatchTest createTest() {
    return getSearchAutomaton()::hasMatch;
  }

  public AsciiAutomaton createAutomaton() {
    return new AsciiAutomaton(getSearchAutomaton(), alphabet);
  }

  private Dfa getSearchAutomaton() {
    return getAutomaton(root, 0, isAnchored ? Scan.FORWARD : Scan.UNANCHORED_FORWARD);
  }

  /** Returns a matcher for one batch of texts. */
  public RegexMatcher createMatcher() {
    return new RegexMatcher(this, greedyProgram.get().orElse(null));
  }

  /** Omits the first {@code skippedCount} items of a sequence, or iterations of a repetition. */
  Dfa getAutomaton(RegexNode node, int skippedCount, Scan scan) {
    Map<AutomatonKey, Dfa> automata = cache.get();
    if (automata == null) {
      automata = new ConcurrentHashMap<>();
      cache = new SoftReference<>(automata);
    }
    AutomatonKey key = new AutomatonKey(node, skippedCount, scan);
    Dfa automaton = automata.get(key);
    if (automaton == null) {
      automaton = buildAutomaton(key);
      automata.put(key, automaton);
    }
    return automaton;
  }

  private Dfa buildAutomaton(AutomatonKey key) {
    Nfa nfa =
        new Nfa(
            createRemainder(key.node, key.skippedCount),
            key.scan == Scan.BACKWARD || key.scan == Scan.UNANCHORED_BACKWARD);
    recordAllocation(24L * nfa.tests.size() + 8L * alphabet.edgeSymbol);
    return new Dfa(
        nfa,
        alphabet,
        key.scan == Scan.FORWARD || key.scan == Scan.BACKWARD,
        this::recordAllocation);
  }

  /** Returns whether the cache was dropped, upon which the calling automaton drops its states. */
  private boolean recordAllocation(long bytes) {
    boolean isFull = cacheBytes.addAndGet(bytes) > MAX_CACHE_BYTES;
    if (isFull) {
      cacheBytes.set(0);
      cache.clear();
    }
    return isFull;
  }

  private static RegexNode createRemainder(RegexNode node, int skippedCount) {
    return switch (node) {
      case Sequence sequence ->
          new Sequence(sequence.items.subList(skippedCount, sequence.items.size()));
      case Repetition repetition ->
          new Repetition(
              repetition.body,
              Math.max(0, repetition.minCount - skippedCount),
              repetition.maxCount
                  - (repetition.maxCount == Repetition.UNBOUNDED ? 0 : skippedCount),
              Preference.NONE);
      default -> node;
    };
  }
}
