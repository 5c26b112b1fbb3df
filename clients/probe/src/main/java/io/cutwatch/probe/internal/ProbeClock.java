package io.cutwatch.probe.internal;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * One probe's view of a clock. Equal times count as an overlap, and a thread can act for two probes
 * within a microsecond. So a reading that follows another probe's waits for the next microsecond.
 */
public final class ProbeClock implements LongSupplier {
  /** Far more than fit in a microsecond. A clock that is coarse or frozen must hold up no call. */
  private static final int MAX_READINGS = 200;

  private static final int SEVERAL = 0;

  /** A clock that probes share. */
  public static final class Shared {
    public static final Shared SYSTEM = new Shared(WallClock.SYSTEM);

    private final LongSupplier micros;
    private final AtomicInteger readers = new AtomicInteger();

    /** The low half of the latest time that was read, and then who read it. */
    private final AtomicLong latest = new AtomicLong();

    Shared(LongSupplier micros) {
      this.micros = micros;
    }
  }

  private final Shared clock;
  private final int reader;

  public ProbeClock(Shared clock) {
    this.clock = clock;
    reader = clock.readers.incrementAndGet();
  }

  @Override
  public long getAsLong() {
    long latest = clock.latest.get();
    long first = clock.micros.getAsLong();
    long now = first;
    for (int readings = 1; clock.readers.get() > 1 && readings < MAX_READINGS; readings++) {
      boolean taken = (int) (latest >>> Integer.SIZE) == (int) now && (int) latest != reader;
      long mark = now << Integer.SIZE | (taken ? SEVERAL : reader);
      // Whoever read a later time than the first did not come before this call.
      if ((!taken || now != first)
          && (mark == latest || clock.latest.compareAndSet(latest, mark))) {
        break;
      }
      latest = clock.latest.get();
      now = clock.micros.getAsLong();
    }
    return now;
  }
}
