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
 * Holds a host's clock to one run's tolerance. Pages go only while a recent comparison covers them.
 * Before any that depends on it, the ledger is told how the clock was set, when a breach begins and
 * ends, and for how long no comparison covered the clock.
 */
final class RunClock {
  private static final Logger LOG = LoggerFactory.getLogger(RunClock.class);

  /** A breach ends once no timekeeper has shown it for so long. */
  private static final long CALM_MILLIS = 3_000;

  /**
   * Each start and end of a breach has the timed watches checked again, so a clock that hovers at
   * the tolerance would keep them behind. If one comes back after a calm of up to this, its end is
   * reported only after a calm twice as long.
   */
  private static final long BRIEF_CALM_MILLIS = 60_000;

  /** A timekeeper compares readings that are up to this old. */
  private static final long READING_AGE_MICROS = 4_000_000;

  private static final long SECOND_ANSWER_MILLIS = 2_000;

  /** If the shipper is killed, its clock counts as uncovered since its last report. */
  private static final long CHECK_IN_MILLIS = 60_000;

  /** Those who share a clock almost always have its time of boot in one such span. */
  private static final long BOOT_SPAN_MICROS = 100_000;

  final String name;

  private final ClockWatch watch;
  private final Clock clock;
  private final long toleranceMicros;

  /** The links that have compared it since the clock was last set, or came back. */
  private final Set<TimekeeperLink> comparedBy = new HashSet<>();

  /** When each link last proved that the tolerance held. */
  private final Map<TimekeeperLink, Long> soundAtMicros = new HashMap<>();

  private final Set<Long> references = new LinkedHashSet<>();
  private final List<RunFacts.Loss> undated = new ArrayList<>();

  private ClockSettings settings;
  private int referencesReported;
  private long uncomparedSinceMillis;
  private long coveredUntilMillis = Long.MIN_VALUE;
  private long comparedAtMicros = Clocks.FOREVER;

  /** The earliest record that no comparison covered, and that the ledger has yet to hear of. */
  private long uncoveredSinceMicros = Clocks.FOREVER;

  /** The clock's time of boot when it was last compared. */
  private long bootMicros;

  private @Nullable String strayClock;
  private Clocks.@Nullable Breach breach;

  /** The most by which another host's clock may have differed during the breach. */
  private long marginMicros;

  private long reportedMarginMicros;
  private long reportedSpool;
  private long reportedAtMillis;
  private long breachId;
  private long calmSinceMillis;
  private long awaitedCalmMillis;
  private boolean hasEndedABreach;

  /** Where the breach ends, if the calm has been long enough for that, and goes on. */
  private @Nullable Long endMicros;

  private boolean calmIsDue = true;
  private boolean accountIsDue = true;
  private boolean metAnother;
  private boolean meetsNobody;

  /** It was away, and any store may answer first. The others' readings are at the usual ones. */
  private boolean isBack;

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
    compareAfresh();
    long jump = watch.provenance().bootMicros() - bootMicros;
    if (ClockSettings.isBreach(jump, toleranceMicros)) {
      // A clock that has been compared with no other may have been wrong until now.
      breached(
          metAnother ? before.wallMicros() : -Clocks.FOREVER,
          Math.abs(jump) + toleranceMicros,
          ClockSettings.causeOf(watch.host, jump));
    }
    reportIfDue();
  }

  private void compareAfresh() {
    comparedBy.clear();
    uncomparedSinceMillis = clock.millis();
  }

  void wasSeen(List<Sighting> sightings) {
    List<ClockSettings.Change> known = settings.changes();
    settings = settings.with(sightings);
    hasNews |= !settings.changes().equals(known);
  }

  /** The host may have records from this time on. */
  void recordsBegin(long wallMicros) {
    if (referencesReported == 0) {
      uncoveredSinceMicros = Math.min(uncoveredSinceMicros, wallMicros);
    }
  }

  /** The run's times on this host can no longer be compared, even with each other. */
  void programIsOff(String process, long aheadMicros) {
    if (strayClock == null) {
      strayClock =
          "process \"%s\" on host \"%s\" saw a clock that was at least %s %s its host's, as under libfaketime"
              .formatted(
                  process,
                  watch.host,
                  ClockSettings.inMillis(aheadMicros),
                  aheadMicros > 0 ? "ahead of" : "behind");
      LOG.warn("In run {}, {}", name, strayClock);
      hasNews = true;
    }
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

  void compared(TimekeeperLink link, TimekeeperLink.Comparison by, ClockDifference difference) {
    if (difference.leastMicros() > toleranceMicros) {
      differed(link, difference);
    }
    if (clock.millis() > by.coversUntilMillis()) {
      return;
    }
    cover(by);
    meetsNobody &= difference.mostMicros() == 0;
    metAnother |= !meetsNobody;
    comparedBy.retainAll(watch.links());
    soundAtMicros.keySet().retainAll(watch.links());
    comparedBy.add(link);
    isBack &= isPatient() && !watch.areTheUsualTimekeepers(comparedBy);
    Provenance own = watch.provenance();
    bootMicros = own.bootMicros();
    references.add(own.machine() + bootMicros / BOOT_SPAN_MICROS);
    references.add(by.timekeeper());
    if (breach == null && difference.mostMicros() <= toleranceMicros) {
      soundAtMicros.put(link, watch.lastLook().wallMicros());
    }
    if (isBack) {
      return;
    }
    boolean checksIn = metAnother && clock.millis() - reportedAtMillis >= CHECK_IN_MILLIS;
    long calmMillis = clock.millis() - calmSinceMillis;
    if (calmIsDue && endMicros == null && calmMillis >= CALM_MILLIS) {
      endMicros = watch.lastLook().wallMicros() + marginMicros;
    }
    if (endMicros != null && calmMillis >= awaitedCalmMillis) {
      reportCalm(endMicros);
    } else if (hasNews || checksIn || (breach == null && referencesReported < references.size())) {
      report(breach, false);
    }
  }

  private void cover(TimekeeperLink.Comparison by) {
    if (!isCovered()) {
      uncoveredSinceMicros = Math.min(uncoveredSinceMicros, comparedAtMicros);
      hasNews = true;
      endCalm();
      isBack = referencesReported > 0;
      meetsNobody = true;
      compareAfresh();
    }
    coveredUntilMillis = Math.max(coveredUntilMillis, by.coversUntilMillis());
    comparedAtMicros = watch.lastLook().wallMicros();
  }

  private boolean isPatient() {
    return clock.millis() < uncomparedSinceMillis + SECOND_ANSWER_MILLIS;
  }

  private boolean isCovered() {
    return clock.millis() <= coveredUntilMillis;
  }

  private void differed(TimekeeperLink link, ClockDifference difference) {
    long calmMillis = clock.millis() - calmSinceMillis;
    if (breach == null && hasEndedABreach && calmMillis <= BRIEF_CALM_MILLIS) {
      awaitedCalmMillis = 2 * calmMillis;
    }
    Long sound = soundAtMicros.get(link);
    breached(
        sound == null ? -Clocks.FOREVER : sound - READING_AGE_MICROS,
        difference.mostMicros(),
        "the clocks of host \"%s\" and host \"%s\" differed by at least %s"
            .formatted(
                watch.host,
                difference.otherHost(),
                ClockSettings.inMillis(difference.leastMicros())));
  }

  private void breached(long sinceWallMicros, long byMicros, String cause) {
    calmIsDue = true;
    endCalm();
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

  private void endCalm() {
    calmSinceMillis = clock.millis();
    endMicros = null;
  }

  private void reportCalm(long toMicros) {
    report(
        breach == null ? null : new Clocks.Breach(breach.fromMicros(), toMicros, breach.cause()),
        true);
    calmIsDue = false;
    endMicros = null;
    awaitedCalmMillis = 0;
    hasEndedABreach |= breach != null;
    breach = null;
    marginMicros = 0;
  }

  /** The ledger takes a report to show that the clock was covered just then. */
  void reportIfDue() {
    if (hasNews && isCovered() && !isBack) {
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
    reportedAtMillis = clock.millis();
    var keys = List.of(watch.provenance().host(), Provenance.ANY_NAMED_HOST);
    var account =
        new ClockAccount(
            reportedSpool,
            keys,
            settings,
            reportedMarginMicros,
            calm,
            uncoveredSinceMicros,
            strayClock,
            watch.offsets(),
            meetsNobody);
    uncoveredSinceMicros = Clocks.FOREVER;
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

  boolean isChecked() {
    return isCovered() && !isBack && !hasNews;
  }

  boolean wasComparedBy(TimekeeperLink link) {
    return comparedBy.contains(link);
  }

  /** The runs that have waited longest go first, if one question cannot name them all. */
  long coveredUntilMillis() {
    return coveredUntilMillis;
  }

  boolean holdsBackPages() {
    return !isChecked() || uncommittedNews > 0;
  }

  /** As {@link ClockWatch#giveAccount}. */
  boolean giveAccount() {
    if (!isCovered()
        || isBack
        || comparedBy.isEmpty()
        || (isPatient() && !comparedBy.containsAll(watch.links()))) {
      return false;
    }
    if (endMicros != null) {
      reportCalm(endMicros);
    }
    if (accountIsDue || hasNews || referencesReported < references.size()) {
      accountIsDue = false;
      report(breach, false);
    }
    return true;
  }
}
