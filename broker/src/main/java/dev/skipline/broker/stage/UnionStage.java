package dev.skipline.broker.stage;

import dev.skipline.broker.dispatch.StageOutput;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** The outputs of several stages that have the same partitioning. */
record UnionStage(List<Stage> branches) implements Stage {
  @Override
  public void completeOutputs() {
    branches.forEach(Stage::completeOutputs);
  }

  @Override
  public List<StageOutput> listOutputs() {
    return branches.stream().flatMap(branch -> branch.listOutputs().stream()).toList();
  }

  @Override
  public void discardOutputs(Set<UUID> resultIds) {
    branches.forEach(branch -> branch.discardOutputs(resultIds));
  }

  @Override
  public int getEpoch() {
    return branches.stream().mapToInt(Stage::getEpoch).sum();
  }

  @Override
  public boolean mayChangeEpoch() {
    return branches.stream().anyMatch(Stage::mayChangeEpoch);
  }

  @Override
  public boolean mayRestart() {
    return branches.stream().anyMatch(Stage::mayRestart);
  }

  @Override
  public void close() {
    branches.forEach(Stage::close);
  }
}
