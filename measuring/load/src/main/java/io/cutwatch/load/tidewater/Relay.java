package io.cutwatch.load.tidewater;

/** In a mesh, passes payments on to any process at all. */
final class Relay implements Behaviour {
  private final Seat seat;

  Relay(Seat seat) {
    this.seat = seat;
  }

  static void send(Seat seat, int hops) {
    int other = seat.random().nextInt(seat.topology().processes() - 1);
    seat.send(other < seat.self() ? other : other + 1, Kind.RELAY, hops - 1);
  }

  @Override
  public void receive(int from, Kind kind, int hopsLeft) {
    if (kind == Kind.RELAY && hopsLeft > 0) {
      send(seat, hopsLeft);
    }
  }
}
