package io.cutwatch.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class WatchProgressTest {
  @Test
  void aWatchIsAsFarAsTheBestCheckerOfItsWorstShare() {
    WatchProgress whole = merge(share(0, 2, 5), share(0, 2, 90), share(1, 2, 20), share(1, 2, 30));
    assertThat(whole.lagBytes()).isEqualTo(20);
    assertThat(whole.waitingFor()).isEqualTo("p1");
    assertThat(whole.gaps()).extracting(Gap::process).containsExactly("p0", "p1");
  }

  @Test
  void aSplitWithEveryShareCheckedComesBeforeOneThatIsFurther() {
    assertThat(merge(share(0, 1, 70), share(0, 2, 1)).lagBytes()).isEqualTo(70);
    assertThat(merge(share(0, 1, 70), share(0, 2, 1), share(1, 2, 2)).lagBytes()).isEqualTo(2);
  }

  @Test
  void sharesWithNoCheckerAreNamed() {
    assertThat(merge(share(1, 3, 0)).waitingFor()).isEqualTo("a checker for 2 of its 3 shares");
  }

  @Test
  void sharesOfDifferentSizesMakeUpTheWatch() {
    var half = new Share(1, 2);
    Spread spread = Spread.even(2).split(half, List.of(List.of(), List.of())).narrow(half);
    var reports = List.of(share(0, 2, 5), share(1, 4, 9), share(3, 4, 7));
    assertThat(WatchProgress.merge(reports, spread))
        .extracting(WatchProgress::lagBytes, WatchProgress::waitingFor)
        .containsExactly(9L, "p1");
  }

  private static WatchProgress merge(WatchProgress... reports) {
    return WatchProgress.merge(List.of(reports), Spread.even(1));
  }

  private static WatchProgress share(int share, int shares, long lag) {
    String process = "p" + share;
    List<Gap> gaps = List.of(Gap.late(process, "late"));
    return new WatchProgress("w", lag, process, gaps, List.of(), share, shares);
  }
}
