package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.node.checking.MemoryAccount.Grant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MemoryAccountTest {
  private static final long TOTAL_BYTES = 512L << 20;
  private static final long TERMS = 2 * TOTAL_BYTES / WatchSizes.HEAP_BYTES_PER_TERM;

  private final MemoryAccount account = new MemoryAccount(TOTAL_BYTES);
  private int changes;

  @Test
  void aSoleRunHasMostOfItUntilOthersComeAndOnceTheyHaveGone() {
    Grant sole = ask(10_000);
    assertThat(sole.bytes()).isGreaterThan(TOTAL_BYTES * 3 / 4);

    Grant second = ask(10_000);
    assertThat(List.of(sole.bytes(), second.bytes())).allMatch(bytes -> bytes < TOTAL_BYTES / 2);

    second.giveBack();
    assertThat(sole.bytes()).isGreaterThan(TOTAL_BYTES * 3 / 4);
  }

  @Test
  void processesThatComeAndGoGetNoLargerCaches() {
    Grant grant = new MemoryAccount(64 * TOTAL_BYTES).newGrant(() -> {});
    grant.ask(600, 600);
    long atFirst = grant.bytes();
    grant.ask(20_000, 600);

    assertThat(grant.bytes()).isEqualTo(atFirst);
  }

  @Test
  void ninetyRunsAreAllAdmitted() {
    for (int run = 0; run < 90; run++) {
      assertThat(ask(10).bytes()).isPositive();
    }
  }

  @Test
  void ofAHundredRunsThoseThatFitAreAdmittedAndSeldomResized() {
    for (int run = 0; run < 100; run++) {
      assertThat(ask(10).bytes() > 0).as("run %d is admitted", run).isEqualTo(run < 92);
    }
    assertThat(changes).isLessThan(90 * 15);
  }

  @Test
  void theGrantsNeverAddUpToMoreThanThereIs() {
    var random = new Random(1);
    List<Grant> open = new ArrayList<>();
    for (int step = 0; step < 2_000; step++) {
      if (open.isEmpty() || random.nextInt(5) < 3) {
        open.add(ask(1 << random.nextInt(13)));
      } else {
        open.remove(random.nextInt(open.size())).giveBack();
      }
      assertThat(open.stream().mapToLong(Grant::bytes).sum()).isLessThanOrEqualTo(TOTAL_BYTES);
    }
    assertThat(open).anyMatch(grant -> grant.bytes() == 0);
  }

  @Test
  void aWatchThatCannotFitKeepsNoTermsFromOtherRuns() {
    Grant huge = ask(10);
    assertThat(huge.reserveTerms(TERMS + 1, 5).stream()).containsExactly(1);

    assertThat(ask(10).reserveTerms(TERMS - 5).stream()).containsExactly(0);
    assertThat(huge.couldHaveMoreTerms()).isFalse();
  }

  @Test
  void ofTwoRunsThatWaitForTermsOneGoesOnWhenAThirdEnds() {
    Grant ending = ask(10);
    Grant first = ask(10);
    Grant second = ask(10);
    ending.reserveTerms(TERMS * 6 / 10);
    assertThat(first.reserveTerms(TERMS * 8 / 10).stream()).isEmpty();
    assertThat(second.reserveTerms(TERMS * 7 / 10).stream()).isEmpty();
    assertThat(List.of(first, second)).noneMatch(Grant::couldHaveMoreTerms);

    ending.giveBack();
    assertThat(List.of(first, second)).allMatch(Grant::couldHaveMoreTerms);
    assertThat(second.reserveTerms(TERMS * 7 / 10).stream()).containsExactly(0);
    assertThat(first.couldHaveMoreTerms()).isFalse();

    second.giveBack();
    assertThat(first.couldHaveMoreTerms()).isTrue();
  }

  private Grant ask(int processes) {
    Grant grant = account.newGrant(() -> changes++);
    grant.ask(processes, processes);
    return grant;
  }
}
