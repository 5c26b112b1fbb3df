package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.Timeline;
import java.util.ArrayList;
import java.util.List;

/** The questions that a watch in a lane expects to ask about a batch of changes. */
public final class Forecast {
  public static final Forecast NONE = new Forecast();

  /** Whether a rise follows another holder's interval, whose end is 0 if it is open. */
  public static final class Handoff {
    private final Timeline riser;
    private final long rise;
    private final Timeline holder;
    private final long start;
    private final long end;
    private long heard;

    public Handoff(Timeline riser, long rise, Timeline holder, long start, long end) {
      this.riser = riser;
      this.rise = rise;
      this.holder = holder;
      this.start = start;
      this.end = end;
    }

    public Timeline riser() {
      return riser;
    }

    public long rise() {
      return rise;
    }

    public Timeline holder() {
      return holder;
    }

    public long start() {
      return start;
    }

    public long end() {
      return end;
    }

    /** Whether the Lamport times alone say no. */
    public boolean overlaps() {
      return end == 0 || end >= rise;
    }

    /** A time of the holder, from the end on, that the rise follows; or 0 if none is known. */
    public long heard() {
      return heard;
    }

    public void show(long heardTime) {
      heard = overlaps() ? 0 : heardTime;
    }
  }

  private final List<Handoff> handoffs = new ArrayList<>();
  private boolean workedOut;

  /** In the order of their rises. */
  public List<Handoff> handoffs() {
    return handoffs;
  }

  public boolean isReady() {
    return workedOut || handoffs.isEmpty();
  }

  public void markWorkedOut() {
    workedOut = true;
  }
}
