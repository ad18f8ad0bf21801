package dev.skipline.benchmark.mix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.workload.Mix;
import dev.skipline.benchmark.workload.MixQuery;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BlendTest {
  private static final Dataset DATASET = new Dataset(1, 40, 267_000, LocalDate.of(2026, 10, 1));
  private static final Blend BLEND = Blend.create(TemplateSet.TUNING, DATASET, 1);

  @Test
  void hasTheSharesOfAWorkingDay() {
    assertThat(
            createQueries(BLEND, 1000).stream()
                .collect(Collectors.groupingBy(MixQuery::mixName, Collectors.counting())))
        .isEqualTo(
            Map.of(
                "reference",
                450L,
                "bi",
                250L,
                "drill-down",
                120L,
                "care",
                100L,
                "wide",
                40L,
                "history",
                40L));
  }

  @Test
  void preservesTheSequenceOfEachMix() {
    List<MixQuery> queries = createQueries(BLEND, 1000);
    for (Blend.Component component : BLEND.components()) {
      List<String> texts =
          listTexts(
              queries.stream()
                  .filter(query -> query.mixName().equals(component.kind().toString()))
                  .toList());
      assertThat(texts).isEqualTo(listTexts(createQueries(component.mix(), texts.size())));
    }
  }

  @Test
  void selectsAMixOrOneOfItsClasses() {
    assertThat(createQueries(BLEND.selectLabel("care"), 50))
        .allMatch(query -> query.getLabel().startsWith("care."));
    assertThat(createQueries(BLEND.selectLabel("bi.long"), 50))
        .allMatch(query -> query.getClassLabel().equals("bi.long"));
    assertThatThrownBy(() -> BLEND.selectLabel("long")).hasMessageContaining("drill-down");
  }

  private static List<MixQuery> createQueries(Mix mix, int queryCount) {
    return IntStream.range(0, queryCount)
        .mapToObj(index -> mix.createMixQuery(index, 600))
        .toList();
  }

  private static List<String> listTexts(List<MixQuery> queries) {
    return queries.stream().map(query -> query.sql().text()).toList();
  }
}
