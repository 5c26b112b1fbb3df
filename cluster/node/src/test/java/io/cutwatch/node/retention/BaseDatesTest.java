package io.cutwatch.node.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Retention;
import io.cutwatch.ledger.Retention.StoredBase;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BaseDatesTest {
  private static final long RETAIN_MICROS = 6_000_000;
  private static final long NOW = 1_800_000_000_000_000L;
  private static final long HOUR = 3_600_000_000L;

  private final BaseDates dates = new BaseDates();

  @ParameterizedTest
  @ValueSource(longs = {-HOUR, 0, HOUR})
  void aBaseExpiresAfterTheRetentionWhateverItsMakersClockSaid(long skew) {
    expired(NOW - 1);
    StoredBase base = new StoredBase(1, 0, NOW + skew, 0);

    assertThat(expired(NOW, base)).isZero();
    assertThat(expired(NOW + RETAIN_MICROS - 1, base)).isZero();
    assertThat(expired(NOW + RETAIN_MICROS, base)).isOne();
  }

  @Test
  void aRestartMakesNoBaseYoungAgain() {
    assertThat(expired(NOW, new StoredBase(1, 0, NOW - RETAIN_MICROS, 0))).isOne();
  }

  @Test
  void aBaseThatIsMadeAgainForALateWatchKeepsItsAge() {
    expired(NOW - 1);
    expired(NOW, new StoredBase(1, 0, NOW, 0));

    assertThat(expired(NOW + RETAIN_MICROS, new StoredBase(2, 0, NOW, 1))).isEqualTo(2);
  }

  private long expired(long nowMicros, StoredBase... after) {
    List<StoredBase> bases = new ArrayList<>(List.of(new StoredBase(0, 0, 1, 0)));
    bases.addAll(List.of(after));
    var retention = new Retention(RETAIN_MICROS / 1_000, bases);
    return dates.byOwnClock(retention, nowMicros).expiredBy(nowMicros).number();
  }
}
