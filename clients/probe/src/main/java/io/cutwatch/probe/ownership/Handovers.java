package io.cutwatch.probe.ownership;

import io.cutwatch.probe.Probe;
import java.time.Duration;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The rule by which a stamp passes from one owner to the next. An owner stores one entry before it
 * lets go, and the next reads the entries once it has the resource.
 *
 * <p>A <em>turn</em> is the server's own name for a moment at which it can grant the resource, such
 * as a group's generation. An entry names the turn that follows its release with no other owner
 * between. So a successor that finds its own turn has its predecessor's stamp, which covers all
 * before it. Any other successor records a doubt. It does not matter why a stamp is missing, so
 * nobody waits for a late one, and a store may lose or overwrite entries.
 */
public final class Handovers {
  /** The longest that a program may wait for one read or write. */
  public static final Duration PATIENCE = Duration.ofMillis(500);

  /** A system property by which Cutwatch's own tests replace that, in milliseconds. */
  public static final String TEST_PATIENCE = "cutwatch.test.patienceMs";

  private static final System.Logger LOG = System.getLogger("io.cutwatch.ownership");

  private static final AtomicLong LAST_WARNED = new AtomicLong(Long.MIN_VALUE);

  /** No stamp has this in its text. */
  private static final char AFTER_TURN = '~';

  /**
   * What a new owner has read for one resource.
   *
   * @param entries as stored. Text of any other form is passed over
   * @param turn the new owner's, or null if that is not known
   * @param isFirst whether the server shows that the resource has had no owner
   */
  public record Found(List<String> entries, @Nullable String turn, boolean isFirst) {
    /** For a read that failed or took too long. */
    public static final Found NOTHING = new Found(List.of(), null, false);

    /** Another run's entries order nothing here, whatever turn they name. */
    public Found inRunOf(Probe probe) {
      List<String> own = entries.stream().filter(entry -> !isOfAnotherRun(probe, entry)).toList();
      return new Found(own, turn, isFirst && entries.isEmpty());
    }

    /** Whether the entries are known to cover every earlier owner. */
    public boolean isComplete() {
      return entries.isEmpty()
          ? isFirst
          : turn != null && entries.stream().anyMatch(entry -> entry.startsWith(turn + AFTER_TURN));
    }
  }

  private Handovers() {}

  /** {@link #PATIENCE}, unless a test has replaced it. */
  public static Duration patience() {
    return Duration.ofMillis(Long.getLong(TEST_PATIENCE, PATIENCE.toMillis()));
  }

  /** Call this after an acquire of one or more resources, before their flags rise. */
  public static void accept(Probe probe, Collection<Found> found) {
    found.stream()
        .flatMap(each -> each.entries().stream())
        .filter(Handovers::isEntry)
        .map(Handovers::stampOf)
        .distinct()
        .forEach(probe::acceptText);
    if (!found.stream().allMatch(each -> each.inRunOf(probe).isComplete())) {
      probe.acceptLost();
    }
  }

  /**
   * Call this after the flag has fallen, and store the result before the release. It may replace
   * the entries that this owner accepted, and should leave any others.
   *
   * @param nextTurn null unless an owner in that turn must directly follow this one
   */
  public static String entry(Probe probe, @Nullable String nextTurn) {
    return (nextTurn == null ? "" : nextTurn) + AFTER_TURN + probe.stampText();
  }

  /** Whether stored text has the form of an {@link #entry}. */
  public static boolean isEntry(String text) {
    return text.indexOf(AFTER_TURN) >= 0;
  }

  /** Whether an {@link #entry} was left behind by another run. */
  public static boolean isOfAnotherRun(Probe probe, String entry) {
    try {
      return probe.isOfAnotherRun(Base64.getUrlDecoder().decode(stampOf(entry)));
    } catch (IllegalArgumentException damaged) {
      return false;
    }
  }

  private static String stampOf(String entry) {
    return entry.substring(entry.lastIndexOf(AFTER_TURN) + 1);
  }

  /**
   * Waits at most {@link #PATIENCE} for a read or a write, which then goes on. An interrupt is kept
   * for the caller, since a program that is stopped by one still hands over.
   *
   * @return null if the call failed or is still out
   */
  public static <T> @Nullable T await(Future<T> call) {
    long deadlineNs = System.nanoTime() + patience().toNanos();
    boolean interrupted = false;
    try {
      while (true) {
        try {
          return call.get(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
          interrupted = true;
        }
      }
    } catch (ExecutionException e) {
      warn(String.valueOf(e.getCause()));
      return null;
    } catch (TimeoutException e) {
      warn("no answer in " + patience().toMillis() + " ms");
      return null;
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Logs why a stamp could not be read or stored, at most once a second. */
  public static void warn(String cause) {
    long second = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime());
    if (LAST_WARNED.getAndSet(second) == second) {
      return;
    }
    LOG.log(
        System.Logger.Level.WARNING,
        "cutwatch: a handover goes on without its stamp, so a match that depends on it is a gap: "
            + cause);
  }
}
