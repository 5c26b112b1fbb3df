package io.cutwatch.model;

import static io.cutwatch.model.Clocks.Distance.APART;
import static io.cutwatch.model.Clocks.Distance.SAME_HOST;
import static io.cutwatch.model.Clocks.Distance.SAME_MACHINE;
import static io.cutwatch.model.Clocks.Order.BEFORE;
import static io.cutwatch.model.Clocks.Order.NOT_BEFORE;
import static io.cutwatch.model.Clocks.Order.TOO_CLOSE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Clocks.Breach;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClocksTest {
  private final Clocks clocks =
      new Clocks(10, List.of(new Breach(1_500, 3_000, "b"), new Breach(1_000, 2_000, "a")));

  @Test
  void onlyMachinesThatAreApartNeedTheTolerance() {
    assertThat(clocks.order(89, 100, APART)).isEqualTo(BEFORE);
    assertThat(clocks.order(90, 100, APART)).isEqualTo(TOO_CLOSE);
    assertThat(clocks.order(109, 100, APART)).isEqualTo(TOO_CLOSE);
    assertThat(clocks.order(110, 100, APART)).isEqualTo(NOT_BEFORE);
    assertThat(clocks.order(99, 100, SAME_MACHINE)).isEqualTo(BEFORE);
    assertThat(clocks.order(100, 100, SAME_MACHINE)).isEqualTo(NOT_BEFORE);
  }

  @Test
  void timesOfTwoHostsInBreachesThatOverlapHaveNoOrder() {
    assertThat(clocks.order(1_000, 2_999, SAME_MACHINE)).isEqualTo(TOO_CLOSE);
    assertThat(clocks.order(2_999, 1_000, SAME_MACHINE)).isEqualTo(TOO_CLOSE);
    assertThat(clocks.order(1_000, 2_999, SAME_HOST)).isEqualTo(BEFORE);
  }

  @Test
  void aTimeInABreachStillLiesBetweenThoseAroundIt() {
    assertThat(clocks.order(989, 2_500, APART)).isEqualTo(BEFORE);
    assertThat(clocks.order(990, 2_500, APART)).isEqualTo(TOO_CLOSE);
    assertThat(clocks.order(3_010, 1_000, APART)).isEqualTo(NOT_BEFORE);
  }

  @Test
  void aBreachWithNoBoundsOverflowsNothing() {
    var broken = new Clocks(10, List.of(new Breach(Long.MIN_VALUE, Long.MAX_VALUE, "c")));

    assertThat(broken.earliest(5, -1_000, APART)).isEqualTo(-Clocks.FOREVER);
    assertThat(broken.latest(5, 1_000, APART)).isEqualTo(Clocks.FOREVER);
  }
}
