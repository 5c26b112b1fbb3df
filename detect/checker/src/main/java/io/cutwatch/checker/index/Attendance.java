package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.model.RollCall;
import io.cutwatch.model.RunFacts;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * How far on the wall clock the index has every life of a live run, by its hosts' {@link RollCall}.
 * Any thread may use it.
 */
public final class Attendance {
  private static final long NEVER = Long.MIN_VALUE;

  private final RunIndex run;
  private RollCall roll = RollCall.NEEDLESS;
  private boolean hasReadAllNamed;
  private long lookedVersion = -1;
  private boolean hasReadAllOfLost;
  private long lookedAtLostVersion = -1;
  private long wantedMicros = NEVER;

  /** Some watch has taken it that no other life began by this time. */
  private long reliedOnMicros = NEVER;

  private final List<String> openedEarly = new ArrayList<>();
  private boolean restartedEarly;

  /** The timelines that a watch did not wait for, since their hosts had listed them as ended. */
  private final BitSet takenToBeOver = new BitSet();

  private long reliedOnVersion = -1;

  Attendance(RunIndex run) {
    this.run = run;
  }

  public synchronized void take(RollCall latest) {
    if (!latest.equals(roll)) {
      roll = latest;
      hasReadAllNamed = false;
      run.changed();
    }
  }

  /**
   * Whether it has every history that began by this time, given that each host must have answered
   * after the other.
   */
  public synchronized boolean isCompleteBy(long wallMicros, long answeredAfterMicros) {
    if (run.hasEveryList()) {
      return true;
    }
    wantedMicros = Math.max(wantedMicros, answeredAfterMicros);
    if (answeredAfterMicros > roll.throughMicros() || !hasReadAllNamed()) {
      return false;
    }
    reliedOnMicros = Math.max(reliedOnMicros, wallMicros);
    if (reliedOnVersion != run.version()) {
      reliedOnVersion = run.version();
      run.all().stream()
          .filter(Timeline::isWholeAsListed)
          .forEach(over -> takenToBeOver.set(over.number()));
    }
    return true;
  }

  public synchronized boolean callsTheRoll() {
    return !roll.equals(RollCall.NEEDLESS);
  }

  private boolean hasReadAllNamed() {
    if (!hasReadAllNamed && lookedVersion != run.version()) {
      lookedVersion = run.version();
      hasReadAllNamed = areAllRead(run.all().stream(), roll);
    }
    return hasReadAllNamed;
  }

  private static boolean areAllRead(Stream<Timeline> histories, RollCall call) {
    return histories.filter(each -> isReadAsNamed(each, call)).count() == call.lengths().size();
  }

  /** Up to this time, on their own clocks, the hosts that are lost have named all their lives. */
  public long lostHostsAnsweredThrough() {
    return run.hasTooManyHistories()
        ? NEVER
        : run.lostHosts().stream()
            .map(RunFacts.Loss::lastAnswer)
            .mapToLong(answer -> answer == null ? NEVER : answer.throughMicros())
            .reduce(Long.MAX_VALUE, Math::min);
  }

  /** A history that never opened does not count as read, since it may have any name. */
  public synchronized boolean hasReadAllThatLostHostsNamed() {
    if (lookedAtLostVersion != run.version()) {
      lookedAtLostVersion = run.version();
      hasReadAllOfLost =
          run.lostHosts().stream()
              .map(RunFacts.Loss::lastAnswer)
              .allMatch(answer -> answer == null || areAllRead(run.opened().stream(), answer));
    }
    return hasReadAllOfLost;
  }

  private static boolean isReadAsNamed(Timeline process, RollCall call) {
    Long length = call.lengths().get(process.history());
    return length != null
        && (process.readProgress().storedBytesRead() >= length || process.lossCause() != null);
  }

  /** Whether some watch waits for later answers than the hosts have given. */
  public synchronized boolean wantsRollCall() {
    return wantedMicros > roll.throughMicros() && !run.facts().finished();
  }

  public synchronized List<String> silentHosts() {
    return roll.silentHosts();
  }

  synchronized void opened(Timeline process, long wallMicros) {
    if (wasReliedOn(wallMicros)) {
      openedEarly.add(process.process());
    }
  }

  synchronized void restarted(Timeline process, long wallMicros) {
    restartedEarly |=
        wasReliedOn(wallMicros) && (takenToBeOver.get(process.number()) || run.hasLostAHost());
    takenToBeOver.clear(process.number());
  }

  private boolean wasReliedOn(long wallMicros) {
    return reliedOnMicros != NEVER && wallMicros <= reliedOnMicros;
  }

  /** Where the first process of a name on the roster could matter, a watch waits for it. */
  private boolean wasUnexpected(String name) {
    Set<String> roster = run.roster();
    return run.named(name).size() > 1 || (roster != null && !roster.contains(name));
  }

  /**
   * Whether a life has turned up that the watches had taken not to exist, as on a host that the
   * cluster did not know. They must then start again.
   */
  public synchronized boolean takeRefutation() {
    boolean found = restartedEarly || openedEarly.stream().anyMatch(this::wasUnexpected);
    restartedEarly = false;
    openedEarly.clear();
    reliedOnMicros = found ? NEVER : reliedOnMicros;
    return found;
  }

  synchronized void save(Saver out) {
    long[] words = takenToBeOver.toLongArray();
    out.put(reliedOnMicros).put(words, words.length);
  }

  synchronized void load(Loader in) {
    reliedOnMicros = in.nextLong();
    takenToBeOver.or(BitSet.valueOf(in.nextLongs()));
  }
}
