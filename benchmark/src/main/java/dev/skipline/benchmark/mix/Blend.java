package dev.skipline.benchmark.mix;

import static com.google.common.base.Preconditions.checkArgument;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.RandomBits;
import dev.skipline.benchmark.workload.Mix;
import dev.skipline.benchmark.workload.MixQuery;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;

/**
 * All other mixes at once. Each block of queries is a seeded shuffle with the exact shares, and
 * takes consecutive queries of each mix, which preserves its sessions and repeated texts. A label
 * starts with the name of its mix, as in {@code bi.long}.
 */
record Blend(List<Component> components, long seed, String labelPrefix) implements Mix {
  /** {@code mix} supplies {@link MixKind#blendPercent} queries of each block. */
  record Component(MixKind kind, Mix mix) {}

  static Blend create(TemplateSet templateSet, Dataset dataset, long seed) {
    return new Blend(
        MixKind.listBlendedKinds().stream()
            .map(kind ->
                new Component(
                    kind,
                    kind.createMix(
                        templateSet,
                        dataset,
                        RandomBits.mix(seed, kind.toString().hashCode()),
                        OptionalInt.empty())))
            .toList(),
        seed,
        "");
  }

  @Override
  public MixQuery createMixQuery(long queryIndex, int loadCount) {
    List<Component> block = new ArrayList<>();
    for (Component component : components) {
      block.addAll(Collections.nCopies(component.kind().blendPercent(), component));
    }
    long blockIndex = queryIndex / block.size();
    int offset = (int) (queryIndex % block.size());
    Collections.shuffle(block, new SplittableRandom(RandomBits.mix(seed, blockIndex)));
    Component component = block.get(offset);
    long precedingCount =
        block.subList(0, offset).stream().filter(other -> other.kind() == component.kind()).count();
    return component
        .mix()
        .createMixQuery(blockIndex * component.kind().blendPercent() + precedingCount, loadCount)
        .withMixName(component.kind().toString());
  }

  /** {@code prefix} is empty, a mix's name, or that name, a dot and a prefix within that mix. */
  @Override
  public Blend selectLabel(String prefix) {
    if (prefix.isEmpty()) {
      return this;
    }
    String[] names = prefix.split("\\.", 2);
    List<Component> selected =
        components.stream()
            .filter(component -> component.kind().toString().equals(names[0]))
            .map(component ->
                new Component(
                    component.kind(),
                    component.mix().selectLabel(names.length == 2 ? names[1] : "")))
            .toList();
    checkArgument(
        !selected.isEmpty(),
        "no label starts with \"%s\"; a label of the blend starts with one of %s",
        prefix,
        MixKind.listBlendedKinds());
    return new Blend(selected, seed, prefix);
  }
}
