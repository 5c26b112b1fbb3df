package io.cutwatch.checker.match.keys;

import io.cutwatch.checker.index.Interest;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.elimination.Share;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.List;

/**
 * Counts the raises that a matcher takes, to hold them against those that the index has decoded.
 * The index counts whole flags, so a flag of which only some keys are wanted is left out. So are
 * falls, since a matcher passes over any that come before a first raise.
 */
public final class Balance {
  private final RunIndex run;
  private final Share share;
  private final Interest[] interests;
  private long[] taken;

  /** If not, the index may have counted changes that were trimmed before the matcher began. */
  private boolean fromTheStart;

  public Balance(RunIndex run, List<Interest> all, Share share) {
    this.run = run;
    this.share = share;
    interests = all.stream().filter(Interest::coversEveryKey).toArray(Interest[]::new);
    taken = new long[interests.length];
    fromTheStart = run.base().isEmpty();
  }

  public void count(Change change) {
    boolean counts = change.raises() && run.flagNames().isChange(change.flag(), change.hasValue());
    for (int i = 0; counts && i < interests.length; i++) {
      taken[i] += interests[i].flag() == change.flag() ? 1 : 0;
    }
  }

  /** For all parts of one matcher, which have every key between them and no change left to take. */
  public static boolean lacksChanges(List<Balance> parts) {
    if (!parts.stream().allMatch(part -> part.fromTheStart)) {
      return false;
    }
    Balance any = parts.get(0);
    for (int i = 0; i < any.interests.length; i++) {
      long sum = 0;
      for (Balance part : parts) {
        sum += part.taken[i];
      }
      Interest interest = any.interests[i];
      if (sum < any.decoded(interest) * (any.share.divides(interest.flag()) ? 1 : parts.size())) {
        return true;
      }
    }
    return false;
  }

  /** A history that is cut short is a gap already. */
  private long decoded(Interest interest) {
    return run.opened().stream()
        .filter(process -> process.lossCause() == null && interest.covers(process))
        .mapToLong(process -> process.changeCount(interest.flag(), true))
        .sum();
  }

  public void save(Saver out) {
    out.put(fromTheStart).put(taken, taken.length);
  }

  public void load(Loader in) {
    fromTheStart = in.nextBoolean();
    taken = in.nextLongs();
  }
}
