package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.node.checking.MemoryAccount.Grant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MemoryAccountTest {
  private static final long TOTAL_BYTES = 512L << 20;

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
  void ninetyRunsAreAllAdmittedAndSeldomResized() {
    for (int run = 0; run < 90; run++) {
      assertThat(ask(10).bytes()).isPositive();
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

  private Grant ask(int processes) {
    Grant grant = account.newGrant(() -> changes++);
    grant.ask(processes);
    return grant;
  }
}
