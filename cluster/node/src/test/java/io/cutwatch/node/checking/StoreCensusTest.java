package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.Findings;
import io.cutwatch.checker.MemoryPageFile;
import io.cutwatch.checker.StoredLengths;
import io.cutwatch.checker.base.Base;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.RunFacts;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.wire.Address;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How a checker learns what the cluster has of a lost history. */
class StoreCensusTest implements Findings {
  private static final List<Address> NODES =
      IntStream.range(0, 5).mapToObj(i -> Address.parse("127.0.0.1:" + (7000 + 10 * i))).toList();

  @Test
  void takesTheLongestCopyThoughOneNodeIsSilent() {
    assertThat(census(5, false, held(10), held(30), holding(false), holding(false)))
        .isEqualTo(new StoredLengths(Map.of(1L, 30L), true));
  }

  @Test
  void twoSilentNodesMayHaveAHistoryThatNoOtherKnows() {
    assertThat(census(5, false, holding(false), holding(false), holding(false)))
        .isEqualTo(StoredLengths.UNKNOWN);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, true"})
  void oneSilentNodeIsADoubtBesideARefillOrIfItWasAlone(boolean refilling, boolean alone) {
    assertThat(census(3, alone, held(10), holding(refilling))).isEqualTo(StoredLengths.UNKNOWN);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, true"})
  void neitherIsADoubtIfAllAnswer(boolean refilling, boolean alone) {
    assertThat(census(2, alone, held(10), holding(refilling)))
        .isEqualTo(new StoredLengths(Map.of(1L, 10L), true));
  }

  @Test
  void twoSilentNodesMayHaveMoreOfAKnownHistory() {
    assertThat(census(5, false, held(10), held(30), holding(false)))
        .isEqualTo(StoredLengths.UNKNOWN);
  }

  @Test
  void aNodeThatIsCutOffKnowsNothing() {
    assertThat(census(2, false, held(10))).isEqualTo(StoredLengths.UNKNOWN);
    assertThat(census(3, false, held(10))).isEqualTo(StoredLengths.UNKNOWN);
  }

  @Test
  void aSurveyAsksAgainUntilTheCheckerLacksNothing() {
    var checker =
        Checker.at(
            Base.START,
            new Checker.Resources((id, at, into, length) -> {}, new MemoryPageFile(), 1 << 20),
            this);
    List<CompletableFuture<StoredLengths>> asked = new ArrayList<>();
    var survey =
        new LossSurvey(
            checker,
            () -> {
              asked.add(new CompletableFuture<>());
              return asked.get(asked.size() - 1);
            });
    survey.factsChanged(RunFacts.NONE);
    assertThat(asked).isEmpty();

    var loss = new RunFacts.Loss(1L, "a", "abandoned");
    var facts = new RunFacts(1, null, false, List.of(), List.of(), List.of(loss));
    checker.factsChanged(facts);
    survey.factsChanged(facts);
    // The only copy that had those bytes goes before this node has fetched them.
    List<StoredLengths> answers =
        List.of(new StoredLengths(Map.of(1L, 30L), true), StoredLengths.NO_MORE);
    for (int i = 0; i < answers.size(); i++) {
      assertThat(checker.lacksLostHistory()).isTrue();
      asked.get(i).complete(answers.get(i));
      survey.step(i * LossSurvey.AGAIN_NANOS);
      survey.step((i + 1) * LossSurvey.AGAIN_NANOS);
    }
    assertThat(checker.lacksLostHistory()).isFalse();
    assertThat(survey.isOpen()).isFalse();
  }

  private static StoreCensus.Answer held(long length) {
    return holding(false, new Peer.Held(1, "a", length, 0));
  }

  private static StoreCensus.Answer holding(boolean refilling, Peer.Held... histories) {
    return new StoreCensus.Answer(new NodeHealth.Store(0, 0, null, refilling), List.of(histories));
  }

  /** The first nodes answer, and the rest are silent. */
  private static StoredLengths census(int nodes, boolean alone, StoreCensus.Answer... answers) {
    Map<Address, StoreCensus.Answer> byNode = new HashMap<>();
    for (int node = 0; node < answers.length; node++) {
      byNode.put(NODES.get(node), answers[node]);
    }
    return StoreCensus.of(byNode, NODES.subList(0, nodes), node -> alone);
  }

  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public void detected(Detection detection) {}

  @Override
  public void concluded(Conclusion conclusion) {}
}
