package dev.skipline.core.regex;

import dev.skipline.core.regex.RegexNode.Repetition;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Thompson's automaton for one node, which reads the text forward or backward. A state tests a
 * character or a boundary and has one successor, or it has no test and two successors.
 */
final class Nfa {
  static final int ACCEPT = 0;

  final boolean isBackward;
  final int startState;
  final List<@Nullable RegexNode> tests = new ArrayList<>();
  final IntArrayList successors = new IntArrayList();
  final IntArrayList alternatives = new IntArrayList();

  Nfa(RegexNode node, boolean isBackward) {
    this.isBackward = isBackward;
    addState(null, ACCEPT, ACCEPT);
    startState = compileNode(node, ACCEPT);
  }

  /** Returns the state from which a match of {@code node} leads to state {@code next}. */
  private int compileNode(RegexNode node, int next) {
    return switch (node) {
      case RegexNode.Characters _, RegexNode.Constraint _ -> addState(node, next, next);
      case RegexNode.Group group -> compileNode(group.body, next);
      case Repetition repetition -> compileRepetition(repetition, next);
      case RegexNode.Sequence sequence -> {
        int state = next;
        for (RegexNode item : isBackward ? sequence.items : sequence.items.reversed()) {
          state = compileNode(item, state);
        }
        yield state;
      }
      case RegexNode.Choice choice -> {
        int state = compileNode(choice.branches.getFirst(), next);
        for (RegexNode branch : choice.branches.subList(1, choice.branches.size())) {
          state = addState(null, compileNode(branch, next), state);
        }
        yield state;
      }
    };
  }

  private int compileRepetition(Repetition repetition, int next) {
    int state = next;
    int requiredCount = repetition.minCount;
    if (repetition.maxCount == Repetition.UNBOUNDED) {
      int loop = addState(null, next, next);
      int body = compileNode(repetition.body, loop);
      successors.set(loop, body);
      state = requiredCount == 0 ? loop : body;
      requiredCount--;
    } else {
      for (int count = repetition.minCount; count < repetition.maxCount; count++) {
        state = addState(null, compileNode(repetition.body, state), next);
      }
    }
    for (int count = 0; count < requiredCount; count++) {
      state = compileNode(repetition.body, state);
    }
    return state;
  }

  private int addState(@Nullable RegexNode test, int successor, int alternative) {
    tests.add(test);
    successors.add(successor);
    alternatives.add(alternative);
    return tests.size() - 1;
  }
}
