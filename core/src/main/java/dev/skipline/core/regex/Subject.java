package dev.skipline.core.regex;

import dev.skipline.core.regex.Regex.Scan;
import java.util.ArrayList;
import java.util.List;

/** The UTF-8 text {@code bytes[start..end)} that one thread matches with one pattern. */
final class Subject {
  private static final int MAX_RECENT_AUTOMATA = 12;

  private record RecentAutomaton(RegexNode node, int skippedCount, Scan scan, Dfa automaton) {}

  byte[] bytes = {};
  int start;
  int end;

  /** These count the characters read by two kinds of scan, to pace the checks for cancellation. */
  long stepCount;

  long scannedBytes;

  private final List<RecentAutomaton> recentAutomata = new ArrayList<>(0);

  /** Finding an automaton in the expression's shared cache would take longer than a short scan. */
  Dfa getAutomaton(Regex regex, RegexNode node, int skippedCount, Scan scan) {
    for (RecentAutomaton recent : recentAutomata) {
      if (recent.node == node && recent.skippedCount == skippedCount && recent.scan == scan) {
        return recent.automaton;
      }
    }
    Dfa automaton = regex.getAutomaton(node, skippedCount, scan);
    if (recentAutomata.size() < MAX_RECENT_AUTOMATA) {
      recentAutomata.add(new RecentAutomaton(node, skippedCount, scan, automaton));
    }
    return automaton;
  }
}
