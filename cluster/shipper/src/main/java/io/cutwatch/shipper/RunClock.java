package io.cutwatch.shipper;

import io.cutwatch.history.Provenance;
import io.cutwatch.model.ClockAccount;
import io.cutwatch.model.ClockSettings;
import io.cutwatch.model.ClockSettings.Sighting;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.RunFacts;
import io.cutwatch.wire.Clock;
import io.cutwatch.wire.ClockDifference;
import io.cutwatch.wire.HostRequest;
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
 * Holds a host's clock to one run's tolerance. It tells the ledger how the clock was set, and when
 * a breach begins and ends, before any page that depends on that. Only what is proved is a breach.
 */
final class RunClock {
  private static final Logger LOG = LoggerFactory.getLogger(RunClock.class);

  /** A breach ends once no timekeeper has shown it for so long. */
  private static final long CALM_MILLIS = 3_000;

  /** A timekeeper compares readings that are up to this old. */
  private static final long READING_AGE_MICROS = 4_000_000;

  private static final long SECOND_ANSWER_MILLIS = 2_000;

  /** Those who share a clock almost always have its time of boot in one such span. */
  private static final long BOOT_SPAN_MICROS = 100_000;

  final String name;

  private final ClockWatch watch;
  private final Clock clock;
  private final long toleranceMicros;

  /** The links that have compared it since the clock was last set. */
  private final Set<TimekeeperLink> comparedBy = new HashSet<>();

  /** When each link last proved that the tolerance held. */
  private final Map<TimekeeperLink, Long> soundAtMicros = new HashMap<>();

  private final Set<Long> references = new LinkedHashSet<>();
  private final List<RunFacts.Loss> undated = new ArrayList<>();

  private ClockSettings settings;
  private int referencesReported;
  private long uncomparedSinceMillis;

  /** The clock's time of boot when it was last compared. */
  private long bootMicros;

  private Clocks.@Nullable Breach breach;

  /** The most by which another host's clock may have differed during the breach. */
  private long marginMicros;

  private long reportedMarginMicros;
  private long reportedSpool;
  private long breachId;
  private long calmSinceMillis;
  private boolean calmIsDue = true;
  private boolean accountIsDue = true;
  private boolean wasCompared;
  private boolean metAnother;

  /** It was set after it met another, and has agreed with none since. */
  private boolean awaitsAgreement;

  /** Its breach lasts for that reason alone. Only the ledger knows if any host is left to meet. */
  private boolean isSteady;

  private long foundAtMillis;

  /** It has found something that pages must wait for, and has yet to report it. */
  private boolean hasNews = true;

  private int uncommittedNews;

  RunClock(ClockWatch watch, String name, long toleranceMicros) {
    this.watch = watch;
    this.name = name;
    this.toleranceMicros = toleranceMicros;
    clock = watch.clock;
    bootMicros = watch.provenance().bootMicros();
    settings = new ClockSettings(List.of(watch.lastLook()));
    uncomparedSinceMillis = clock.millis();
  }

  /** It was set between that look and the last. */
  void clockWasSet(Sighting before) {
    wasSeen(List.of(before, watch.lastLook().asJustSet()));
    comparedBy.clear();
    uncomparedSinceMillis = clock.millis();
    long jump = watch.provenance().bootMicros() - bootMicros;
    if (ClockSettings.isBreach(jump, toleranceMicros)) {
      awaitsAgreement = metAnother;
      // A clock that has been compared with no other may have been wrong until now.
      breached(
          metAnother ? before.wallMicros() : -Clocks.FOREVER,
          Math.abs(jump) + toleranceMicros,
          ClockSettings.causeOf(watch.host, jump));
    }
    reportIfDue();
  }

  void wasSeen(List<Sighting> sightings) {
    List<ClockSettings.Change> known = settings.changes();
    settings = settings.with(sightings);
    hasNews |= !settings.changes().equals(known);
  }

  /** Its process was dead by this boot. */
  void date(RunFacts.Loss loss) {
    undated.add(loss);
    hasNews = true;
  }

  /** The ledger ends a breach whose reporter it no longer waits for. */
  void hostsChanged() {
    hasNews |= breach != null && reportedSpool != watch.spool.getAsLong();
  }

  void compared(TimekeeperLink link, long timekeeper, ClockDifference difference) {
    calmSinceMillis = wasCompared ? calmSinceMillis : clock.millis();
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
      breached(
          sound == null ? -Clocks.FOREVER : sound - READING_AGE_MICROS,
          difference.mostMicros(),
          "the clocks of host \"%s\" and host \"%s\" differed by at least %s"
              .formatted(
                  watch.host,
                  difference.otherHost(),
                  ClockSettings.inMillis(difference.leastMicros())));
    } else if (breach == null && difference.mostMicros() <= toleranceMicros) {
      soundAtMicros.put(link, watch.lastLook().wallMicros());
    }
    awaitsAgreement &= difference.mostMicros() == 0 || difference.leastMicros() > toleranceMicros;
    if (awaitsAgreement) {
      // An answer that met nobody shows nothing of the new setting.
      calmSinceMillis = clock.millis();
      if (!isSteady && clock.millis() - foundAtMillis >= CALM_MILLIS) {
        isSteady = true;
        hasNews = true;
      }
    }
    if (calmIsDue && clock.millis() - calmSinceMillis >= CALM_MILLIS) {
      reportCalm();
    } else if (hasNews || (breach == null && referencesReported < references.size())) {
      report(breach, false);
    }
  }

  private void breached(long sinceWallMicros, long byMicros, String cause) {
    calmIsDue = true;
    calmSinceMillis = clock.millis();
    foundAtMillis = clock.millis();
    hasNews |= isSteady;
    isSteady = false;
    marginMicros = Math.max(marginMicros, byMicros);
    hasNews |= marginMicros > reportedMarginMicros;
    // Each change has the checkers start again, so the start leaves room for the difference to
    // grow.
    if (breach == null
        || Math.max(-Clocks.FOREVER, sinceWallMicros - byMicros) < breach.fromMicros()) {
      if (breach == null) {
        LOG.warn("In run {}, {}", name, cause);
        breachId = clock.wallMicros();
      }
      long fromMicros = Math.max(-Clocks.FOREVER, sinceWallMicros - 2 * byMicros);
      breach =
          new Clocks.Breach(fromMicros, Long.MAX_VALUE, breach == null ? cause : breach.cause());
      hasNews = true;
    }
  }

  private void reportCalm() {
    long toMicros = watch.lastLook().wallMicros() + marginMicros;
    report(
        breach == null ? null : new Clocks.Breach(breach.fromMicros(), toMicros, breach.cause()),
        true);
    calmIsDue = false;
    isSteady = false;
    breach = null;
    marginMicros = 0;
  }

  /** The first report waits for a comparison, so that it has references. */
  void reportIfDue() {
    if (hasNews && wasCompared) {
      report(breach, false);
    }
  }

  private void report(Clocks.@Nullable Breach found, boolean calm) {
    wasSeen(List.of(watch.lastLook()));
    int news = hasNews ? 1 : 0;
    hasNews = false;
    uncommittedNews += news;
    referencesReported = references.size();
    reportedMarginMicros = 2 * marginMicros;
    reportedSpool = watch.spool.getAsLong();
    var keys = List.of(watch.provenance().host(), Provenance.ANY_NAMED_HOST);
    var account =
        new ClockAccount(reportedSpool, keys, settings, reportedMarginMicros, calm || isSteady);
    settings = settings.recent();
    watch.requests.accept(
        new HostRequest.ReportClock(
            name, watch.host, List.copyOf(references), found, breachId, account),
        () -> uncommittedNews -= news);
    for (RunFacts.Loss loss : undated) {
      uncommittedNews++;
      watch.requests.accept(
          new HostRequest.ReportLoss(name, loss.deadBy(bootMicros)), () -> uncommittedNews--);
    }
    undated.clear();
  }

  boolean hasReported() {
    return wasCompared;
  }

  boolean wasComparedBy(TimekeeperLink link) {
    return comparedBy.contains(link);
  }

  boolean holdsBackPages() {
    return hasNews || uncommittedNews > 0;
  }

  /** As {@link ClockWatch#giveAccount}. */
  boolean giveAccount() {
    boolean patient = clock.millis() < uncomparedSinceMillis + SECOND_ANSWER_MILLIS;
    if (comparedBy.isEmpty() || (patient && !comparedBy.containsAll(watch.links()))) {
      return false;
    }
    if (accountIsDue || hasNews || referencesReported < references.size()) {
      accountIsDue = false;
      report(breach, false);
    }
    return true;
  }
}
