package io.cutwatch.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.wire.ClusterView.Run;
import io.cutwatch.wire.ClusterView.RunState;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ViewPartsTest {
  @Test
  void theOtherEndHasEachViewWholeThoughANameComesFreeAgain() {
    var receiver = new ViewParts();
    ClusterView last = null;
    for (ClusterView next : List.of(view("b"), view("a", "b"), view("a", "b"), view("a", "c"))) {
      List<Message> parts = ViewParts.split(last, next);
      parts.subList(0, parts.size() - 1).forEach(part -> receiver.add((Message.DeletedRuns) part));

      assertThat(receiver.join((Message.View) parts.get(parts.size() - 1))).isEqualTo(next);
      last = next;
    }
  }

  @Test
  void aNameIsSentOnce() {
    assertThat(ViewParts.split(view("a"), view("a", "b")))
        .containsExactly(new Message.DeletedRuns(List.of("b"), false), new Message.View(view()));
  }

  private static ClusterView view(String... deleted) {
    Stream<Run> gone = Stream.of(deleted).map(name -> new Run(name, RunState.DELETED, List.of()));
    var live = new Run("live", RunState.RUNNING, List.of(), 7);
    return new ClusterView("cluster", 1, List.of(), Stream.concat(Stream.of(live), gone).toList());
  }
}
