package io.cutwatch.load.tidewater;

/** The busy term of a narrow watch: a coordinator's flag that changes 200 times a second. */
final class Handoff implements Behaviour {
  static final long CHANGE_MICROS = 5_000;

  private final Seat seat;
  private final Instruments.Signal pending;
  private final int watch;
  private long nextChangeMicros;
  private long intervalsWithNone = 1;
  private boolean frozen;

  Handoff(Seat seat, int watch) {
    this.seat = seat;
    this.watch = watch;
    pending = seat.instruments().signal(Watches.handoffFlag(watch));
  }

  @Override
  public void receive(int from, Kind kind, int subject) {
    if (kind == Kind.FREEZE && subject == watch) {
      frozen = true;
      if (pending.get()) {
        change();
      }
      seat.mark(Mark.SPLIT_BRAIN, intervalsWithNone);
      seat.send(from, Kind.FROZEN, watch);
    } else if (kind == Kind.THAW && subject == watch) {
      frozen = false;
    }
  }

  @Override
  public void tick(long nowMicros) {
    for (; nextChangeMicros <= nowMicros; nextChangeMicros += CHANGE_MICROS) {
      if (!frozen) {
        change();
      }
    }
  }

  private void change() {
    intervalsWithNone += pending.get() ? 1 : 0;
    pending.set(!pending.get());
  }
}
