package io.cutwatch.shipper;

import io.cutwatch.model.ClockOffset;
import io.cutwatch.model.DelayBudget;
import io.cutwatch.wire.Clock;
import org.jspecify.annotations.Nullable;

/**
 * When a shipper does what. Ticks fall on round times of a store's clock, so that stores and
 * checkers get those of all hosts together. All but shipping waits for a <em>round</em>, which is
 * every call only while something happens. Upkeep costs many rounds' worth, and grows rarer still.
 */
final class Timetable {
  /** The time between calls while somebody waits for more than the next page. */
  private static final long HURRIED_MILLIS = 10;

  /** A call may come so much before its time. */
  static final long EARLY_MILLIS = HURRIED_MILLIS / 2;

  private static final long CALM_ROUND_MILLIS = 250;

  /** Every call is a round for so long after a stir. */
  private static final long ALERT_MILLIS = 1_000;

  private static final long LEAST_UPKEEP_MILLIS = 100;
  private static final long MOST_UPKEEP_MILLIS = 5_000;

  private final Clock clock;
  private long tickMillis = DelayBudget.DEFAULT_MILLIS / 2;
  private long lagMicros;
  private long tickAtMillis;
  private long stirredAtMillis;
  private long roundAtMillis;
  private long upkeptAtMillis = -MOST_UPKEEP_MILLIS;

  Timetable(Clock clock) {
    this.clock = clock;
  }

  void aimAt(int delayBudgetMillis) {
    tickMillis = delayBudgetMillis / 2;
  }

  /** Goes by a timekeeper's clock. The error is half a round trip, which a page takes too. */
  void follow(@Nullable ClockOffset offset) {
    lagMicros = offset == null ? lagMicros : offset.errorMicros() - offset.micros();
  }

  /** Whether a tick has come since the last call. */
  boolean takeTick() {
    long before = tickAtMillis;
    tickAtMillis = Math.floorDiv(arrivalMillis() + EARLY_MILLIS, tickMillis) * tickMillis;
    return tickAtMillis != before;
  }

  long millisUntilNextCall(boolean hurried) {
    long untilTick =
        Math.max(1, Math.min(2 * tickMillis, tickAtMillis + tickMillis - arrivalMillis()));
    return hurried && untilTick >= HURRIED_MILLIS + EARLY_MILLIS ? HURRIED_MILLIS : untilTick;
  }

  /** The time by the timekeeper's wall clock at which a page sent now would reach it. */
  private long arrivalMillis() {
    return Math.floorDiv(clock.wallMicros() + lagMicros + 500, 1_000);
  }

  /** Something has happened, or is unfinished. */
  void stir(long nowMillis) {
    stirredAtMillis = nowMillis;
    roundSoon();
  }

  void roundSoon() {
    roundAtMillis = 0;
  }

  boolean isRoundDue(long nowMillis) {
    return nowMillis + EARLY_MILLIS >= roundAtMillis;
  }

  void roundEnded(long nowMillis, boolean settled) {
    boolean calm = settled && nowMillis >= stirredAtMillis + ALERT_MILLIS;
    roundAtMillis = calm ? nowMillis + CALM_ROUND_MILLIS / tickMillis * tickMillis : nowMillis;
  }

  /** Whether upkeep has become due. It waits half as long as all had been calm at the last. */
  boolean takeUpkeep(long nowMillis) {
    long calmMillis = upkeptAtMillis - stirredAtMillis;
    long waitMillis = Math.max(LEAST_UPKEEP_MILLIS, Math.min(MOST_UPKEEP_MILLIS, calmMillis / 2));
    boolean due = nowMillis + EARLY_MILLIS >= upkeptAtMillis + waitMillis;
    upkeptAtMillis = due ? nowMillis : upkeptAtMillis;
    return due;
  }
}
