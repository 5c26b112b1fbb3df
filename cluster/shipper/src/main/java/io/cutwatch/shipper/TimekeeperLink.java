package io.cutwatch.shipper;

import io.cutwatch.model.ClockOffset;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Clock;
import io.cutwatch.wire.ClockReading;
import io.cutwatch.wire.DialledLink;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.MalformedException;
import io.cutwatch.wire.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Round trips to one timekeeper, on a link that no pages hold up. One question is open at a time.
 */
final class TimekeeperLink extends DialledLink {
  /** A timekeeper has compared a reading, which vouches for the clock until then. */
  record Comparison(long timekeeper, long coversUntilMillis) {}

  private static final long PERIOD_MILLIS = 1_000;

  /** While a clock is slewed, only readings that are close in time can be compared well. */
  private static final long SHORTEST_PERIOD_MILLIS = 50;

  /** Each answer is about the trip before, so a reading must last for over two periods. */
  private static final long COVER_MILLIS = 4_000;

  /** The first round trips are slow, so a reading counts only after so many in a row. */
  private static final int WARM_UP_TRIPS = 8;

  private final ClockWatch watch;
  private final Clock clock;

  /** The runs that were released before this link was made, until it has sent a reading. */
  private List<String> owed;

  private @Nullable ClockReading reading;
  private @Nullable ClockOffset offset;
  private int tripsToWarmUp = WARM_UP_TRIPS;
  private long periodMillis = PERIOD_MILLIS;
  private boolean asking;
  private long askedAtMillis;
  private long askedAtWallMicros;

  /** When the trip began that gave the reading. A pause or a cut may have held it up since. */
  private long readAtMillis;

  private long lastTripMillis;

  /** How long the quicker of the last two trips took. */
  private long usualTripMillis;

  /** The open question has a reading from before the clock was set. */
  private boolean overtaken;

  TimekeeperLink(ClockWatch watch, Clock clock, Link.Dialer dialer, Address address) {
    super(dialer, address);
    this.watch = watch;
    this.clock = clock;
    owed = List.copyOf(watch.released());
    ask();
  }

  /** {@code urgently}: some run waits for an answer. */
  void askIfDue(boolean urgently) {
    if (isUp()
        && !asking
        && (urgently || clock.millis() + Timetable.EARLY_MILLIS >= askedAtMillis + periodMillis)) {
      ask();
    }
  }

  void clockWasSet() {
    tripsToWarmUp = WARM_UP_TRIPS;
    overtaken = asking;
    askIfDue(true);
  }

  private void ask() {
    asking = true;
    boolean warm = tripsToWarmUp == 0 && clock.millis() <= coversUntilMillis();
    Message question =
        watch.question(warm ? reading : null, warm ? watch.runsToCompare(this, owed) : List.of());
    owed = warm ? List.of() : owed;
    askedAtMillis = clock.millis();
    askedAtWallMicros = clock.wallMicros();
    link.send(question);
  }

  private long coversUntilMillis() {
    return readAtMillis + COVER_MILLIS + 2 * usualTripMillis;
  }

  boolean isSteady() {
    return isUp() && tripsToWarmUp == 0 && periodMillis == PERIOD_MILLIS;
  }

  /** It has not answered for a while, though its link is up. */
  boolean isSilent() {
    return asking && clock.millis() - askedAtMillis > PERIOD_MILLIS + 2 * usualTripMillis;
  }

  @Override
  public void received(Message message) {
    if (message instanceof Message.Refusal) {
      close(); // The link that ships says why.
    } else if (message instanceof Message.Welcome welcome) {
      if (watch.isOwnCluster(welcome.cluster())) {
        markAnswered();
      } else {
        close();
      }
    } else if (message instanceof Message.ClockAnswer answer && asking) {
      take(answer, clock.wallMicros());
    } else {
      throw new MalformedException(
          "a timekeeper may not send " + message.getClass().getSimpleName());
    }
  }

  private void take(Message.ClockAnswer answer, long heardAtWallMicros) {
    watch.lookForJump();
    var trip = ClockReading.ofRoundTrip(askedAtWallMicros, answer.micros(), heardAtWallMicros);
    reading = reading == null ? trip : reading.then(trip);
    periodMillis =
        reading.hasJustMoved() ? SHORTEST_PERIOD_MILLIS : Math.min(PERIOD_MILLIS, 2 * periodMillis);
    long errorMicros = (reading.highMicros() - reading.lowMicros()) / 2;
    long aheadMicros = reading.lowMicros() + errorMicros + answer.micros() - answer.wallMicros();
    offset = new ClockOffset(address.nodeOfStore().toString(), aheadMicros, errorMicros);
    asking = false;
    long tripMillis = clock.millis() - askedAtMillis;
    usualTripMillis = Math.min(tripMillis, lastTripMillis);
    lastTripMillis = tripMillis;
    var comparison = new Comparison(answer.timekeeper(), coversUntilMillis());
    readAtMillis = askedAtMillis;
    if (!overtaken) {
      answer.differences().forEach(each -> watch.compared(this, comparison, each));
    }
    overtaken = false;
    if (tripsToWarmUp > 0 || clock.millis() > comparison.coversUntilMillis()) {
      tripsToWarmUp = Math.max(0, tripsToWarmUp - 1);
      ask();
    }
  }

  @Nullable ClockOffset offset() {
    return isUp() ? offset : null;
  }

  @Override
  protected void ended() {}
}
