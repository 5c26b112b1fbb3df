package io.cutwatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HeadlineTest {
  @Test
  void aProcessWithSeveralEntriesInTheCutIsListedAndCountedOnce() {
    List<CutEntry> cut = Stream.of("a", "a", "b", "c", "c", "d").map(HeadlineTest::arc).toList();
    Detection ring = new Detection("ring", "0", Map.of(), cut, null, null, List.of());

    Headline headline = Headline.of(new Reported(1, ring));

    assertThat(headline.processes()).containsExactly("a", "b", "c");
    assertThat(headline.width()).isEqualTo(4);
  }

  private static CutEntry arc(String process) {
    CutEntry.Hold hold = new CutEntry.Hold("waits", false);
    return new CutEntry(
        process, process, 1, false, 1, 2, Map.of(), false, true, false, null, null, null, 0,
        Map.of(), hold);
  }
}
