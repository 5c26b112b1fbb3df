package io.cutwatch.shipper;

import io.cutwatch.history.Provenance;
import io.cutwatch.model.ClockJump;
import io.cutwatch.model.Clocks;
import io.cutwatch.wire.Clock;
import io.cutwatch.wire.ClockDifference;
import io.cutwatch.wire.HostRequest;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a host's clock to one run's tolerance, and tells the ledger when a breach begins and ends.
 * Only what is proved is a breach.
 */
final class RunClock {
  private static final Logger LOG = LoggerFactory.getLogger(RunClock.class);

  /** A breach ends once no timekeeper has shown it for so long. */
  private static final long CALM_MILLIS = 3_000;

  /** A timekeeper compares readings that are up to this old. */
  private static final long READING_AGE_MICROS = 4_000_000;

  private static final long HOLD_BACK_MILLIS = 1_000;
  private static final long SECOND_ANSWER_MILLIS = 2_000;

  /** A spool's header has whole milliseconds, and older probes rounded both clocks. */
  private static final long JUMP_ERROR_MICROS = 2_000;

  /** Those who share a clock almost always have its time of boot in one such span. */
  private static final long BOOT_SPAN_MICROS = 100_000;

  /** A probe goes on by the old setting for up to 10 ms. */
  private static final long PROBE_LAG_MICROS = 20_000;

  private static final int JUMPS_REMEMBERED = 64;

  final String name;

  private final ClockWatch watch;
  private final Clock clock;
  private final long toleranceMicros;

  /** The links that have compared it since the clock was last set. */
  private final Set<TimekeeperLink> comparedBy = new HashSet<>();

  /** When each link last proved that the tolerance held. */
  private final Map<TimekeeperLink, Long> soundAtMicros = new HashMap<>();

  private final Set<Long> references = new LinkedHashSet<>();

  /** Every spool from before a jump shows it, and it is reported once. */
  private final List<Long> bootsBeforeJumps = new ArrayList<>();

  private int referencesReported;
  private long uncomparedSinceMillis;

  /** The clock's time of boot when it was last compared. */
  private long bootMicros;

  private Clocks.@Nullable Breach breach;

  /** The most by which another host's clock may have differed during the breach. */
  private long marginMicros;

  private long breachId;
  private long breachShownAtMillis;
  private boolean wasCompared;
  private boolean metAnother;
  private int uncommittedBreaches;
  private long holdBackUntilMillis;

  RunClock(ClockWatch watch, String name, long toleranceMicros) {
    this.watch = watch;
    this.name = name;
    this.toleranceMicros = toleranceMicros;
    clock = watch.clock;
    bootMicros = watch.provenance().bootMicros();
    uncomparedSinceMillis = clock.millis();
    holdBackUntilMillis = clock.millis() + HOLD_BACK_MILLIS;
  }

  /** It was set at some time after this one. */
  void clockWasSet(long beforeWallMicros, long earlierBootMicros) {
    reportJump(beforeWallMicros, earlierBootMicros);
    comparedBy.clear();
    uncomparedSinceMillis = clock.millis();
    // A clock that has been compared with no other may have been wrong until now.
    checkJumpSince(metAnother ? beforeWallMicros : -Clocks.FOREVER, bootMicros);
  }

  /** A spool's header gives these too, so a jump shows though no shipper ran at the time. */
  void spoolWasCreated(long wallMicros, long earlierBootMicros) {
    if (bootsBeforeJumps.stream()
        .allMatch(boot -> Math.abs(boot - earlierBootMicros) > JUMP_ERROR_MICROS)) {
      reportJump(wallMicros, earlierBootMicros);
    }
    checkJumpSince(wallMicros, earlierBootMicros);
  }

  /** The host's own times have no tolerance, so this tells of a jump that is no breach too. */
  private void reportJump(long sinceWallMicros, long earlierBootMicros) {
    long jump = watch.provenance().bootMicros() - earlierBootMicros;
    if (Math.abs(jump) <= JUMP_ERROR_MICROS) {
      return;
    }
    bootsBeforeJumps.add(earlierBootMicros);
    if (bootsBeforeJumps.size() > JUMPS_REMEMBERED) {
      bootsBeforeJumps.remove(0);
    }
    long from = sinceWallMicros + Math.min(0, jump) - JUMP_ERROR_MICROS;
    long to = clock.wallMicros() - Math.min(0, jump) + PROBE_LAG_MICROS;
    var found =
        new ClockJump(
            new Clocks.Breach(from, to, causeOf(jump)),
            Math.abs(jump) + JUMP_ERROR_MICROS,
            List.of(watch.provenance().host(), Provenance.ANY_NAMED_HOST));
    holdBackUntilMillis = clock.millis() + HOLD_BACK_MILLIS;
    report(null, found);
  }

  private String causeOf(long jumpMicros) {
    String how = jumpMicros > 0 ? " was set forward by " : " was set back by ";
    return "the clock of " + host(watch.host) + how + inMillis(jumpMicros);
  }

  private void checkJumpSince(long sinceWallMicros, long earlierBootMicros) {
    long jump = watch.provenance().bootMicros() - earlierBootMicros;
    if (Math.abs(jump) > Math.max(toleranceMicros, JUMP_ERROR_MICROS)) {

      breached(sinceWallMicros, Math.abs(jump) + toleranceMicros, causeOf(jump));
    }
  }

  void compared(TimekeeperLink link, long timekeeper, ClockDifference difference) {
    wasCompared = true;
    metAnother |= difference.mostMicros() > 0;
    comparedBy.retainAll(watch.links());
    soundAtMicros.keySet().retainAll(watch.links());
    comparedBy.add(link);
    Provenance own = watch.provenance();
    bootMicros = own.bootMicros();
    references.add(own.machine() + bootMicros / BOOT_SPAN_MICROS);
    references.add(timekeeper);
    if (difference.leastMicros() > toleranceMicros) {
      Long sound = soundAtMicros.get(link);
      String hosts = host(watch.host) + " and " + host(difference.otherHost());
      breached(
          sound == null ? -Clocks.FOREVER : sound - READING_AGE_MICROS,
          difference.mostMicros(),
          "the clocks of " + hosts + " differed by at least " + inMillis(difference.leastMicros()));
      return;
    }
    if (breach == null && difference.mostMicros() <= toleranceMicros) {
      soundAtMicros.put(link, clock.wallMicros());
    }
    if (breach != null && clock.millis() - breachShownAtMillis >= CALM_MILLIS) {
      long toMicros = clock.wallMicros() + marginMicros;
      report(new Clocks.Breach(breach.fromMicros(), toMicros, breach.cause()), null);
      breach = null;
      marginMicros = 0;
    }
  }

  private void breached(long sinceWallMicros, long byMicros, String cause) {
    breachShownAtMillis = clock.millis();
    marginMicros = Math.max(marginMicros, byMicros);
    // Each change has the checkers start again, so the start leaves room for the difference to
    // grow.
    if (breach == null
        || Math.max(-Clocks.FOREVER, sinceWallMicros - byMicros) < breach.fromMicros()) {
      if (breach == null) {
        LOG.warn("In run {}, {}", name, cause);
        breachId = clock.wallMicros();
        holdBackUntilMillis = clock.millis() + HOLD_BACK_MILLIS;
      }
      long fromMicros = Math.max(-Clocks.FOREVER, sinceWallMicros - 2 * byMicros);
      breach =
          new Clocks.Breach(fromMicros, Long.MAX_VALUE, breach == null ? cause : breach.cause());
      report(breach, null);
    }
  }

  private void report(Clocks.@Nullable Breach found, @Nullable ClockJump jump) {
    uncommittedBreaches++;
    watch.requests.accept(
        new HostRequest.ReportClock(name, watch.host, List.of(), found, breachId, jump),
        () -> uncommittedBreaches--);
  }

  boolean wasComparedBy(TimekeeperLink link) {
    return comparedBy.contains(link);
  }

  boolean holdsBackPages() {
    return (!wasCompared || uncommittedBreaches > 0) && clock.millis() < holdBackUntilMillis;
  }

  /** As {@link ClockWatch#giveAccount}. */
  boolean giveAccount() {
    boolean patient = clock.millis() < uncomparedSinceMillis + SECOND_ANSWER_MILLIS;
    if (comparedBy.isEmpty() || (patient && !comparedBy.containsAll(watch.links()))) {
      return false;
    }
    if (referencesReported < references.size()) {
      referencesReported = references.size();
      watch.requests.accept(
          new HostRequest.ReportClock(name, watch.host, List.copyOf(references), null, 0, null),
          () -> {});
    }
    return true;
  }

  private static String host(String name) {
    return "host \"" + name + '"';
  }

  private static String inMillis(long micros) {
    return BigDecimal.valueOf(Math.abs(micros) / 100, 1).stripTrailingZeros().toPlainString()
        + " ms";
  }
}
