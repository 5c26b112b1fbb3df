package io.cutwatch.wire;

import static io.cutwatch.wire.ClusterView.RunState.DELETED;
import static io.cutwatch.wire.ClusterView.RunState.FINISHED;
import static io.cutwatch.wire.ClusterView.RunState.RUNNING;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.wire.ClusterView.Run;
import io.cutwatch.wire.ClusterView.RunState;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ViewPartsTest {
  private final ViewParts receiver = new ViewParts();

  @Test
  void theOtherEndHasEachViewWholeThoughANameComesFreeAgain() {
    var awaiting = new Run("b", FINISHED, List.of(HostId.named("h")), 7);
    ClusterView last = null;
    for (ClusterView next :
        List.of(
            view(run("b", RUNNING)),
            view(run("a", DELETED), awaiting),
            view(run("a", DELETED), run("b", FINISHED)),
            view(run("a", DELETED), run("b", FINISHED)),
            view(run("a", DELETED), run("c", DELETED)),
            view())) {
      assertThat(join(ViewParts.split(last, next))).isEqualTo(next);
      last = next;
    }
  }

  @Test
  void aNamesakeThatDiffersOnlyInItsStartTakesItsPlace() {
    ClusterView first = view(new Run("a", RUNNING, List.of(), 7));
    ClusterView second = view(new Run("a", RUNNING, List.of(), 8));

    assertThat(join(ViewParts.split(null, first))).isEqualTo(first);
    assertThat(join(ViewParts.split(first, second))).isEqualTo(second);
    assertThat(join(ViewParts.split(second, first))).isEqualTo(first);
  }

  @Test
  void aRunThatHasNotChangedOutlastsOneThatGoes() {
    ClusterView both = view(run("a", RUNNING), run("b", DELETED));
    join(ViewParts.split(null, both));

    assertThat(join(ViewParts.split(both, view(run("a", RUNNING)))))
        .isEqualTo(view(run("a", RUNNING)));
  }

  @Test
  void aRunIsSentOnce() {
    assertThat(ViewParts.split(view(run("a", DELETED)), view(run("a", DELETED), run("b", DELETED))))
        .containsExactly(new Message.View(view(run("b", DELETED))));
  }

  @Test
  void aRunThatIsListedBothWaysIsDeleted() {
    ClusterView torn = view(run("a", FINISHED), run("a", DELETED));

    assertThat(join(ViewParts.split(null, torn))).isEqualTo(view(run("a", DELETED)));
    assertThat(join(ViewParts.split(torn, torn))).isEqualTo(view(run("a", DELETED)));
  }

  @ParameterizedTest
  @EnumSource
  void eachPartFitsAFrameHoweverManyRunsThereAre(RunState state) {
    ClusterView many =
        view(
            IntStream.range(10_000, 22_001)
                .mapToObj(number -> run("語".repeat(250) + number, state))
                .toArray(Run[]::new));

    List<Message> parts = ViewParts.split(null, many);

    for (Message part : parts) {
      var frame = new Encoder();
      MessageWriter.write(part, frame);
      assertThat(frame.size()).isLessThan(Transport.MAX_FRAME_BYTES);
    }
    assertThat(join(parts).equals(many)).isTrue();
  }

  private ClusterView join(List<Message> parts) {
    parts.subList(0, parts.size() - 1).forEach(part -> receiver.add((Message.Runs) part));
    return receiver.join((Message.View) parts.get(parts.size() - 1));
  }

  private static Run run(String name, RunState state) {
    return new Run(name, state, List.of(), state == DELETED ? Run.UNKNOWN_START : 7);
  }

  private static ClusterView view(Run... runs) {
    return new ClusterView("cluster", 1, List.of(), List.of(runs));
  }
}
