package io.cutwatch.checker.match.keys;

import io.cutwatch.checker.index.Interest;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.elimination.Share;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.Arrays;
import java.util.List;

/**
 * Counts the changes that a matcher takes, to hold them against those that the index has decoded.
 * The index counts whole flags, so a flag of which only some keys are wanted is left out. So is one
 * whose keys are divided among the shares of a spread run.
 */
public final class Balance {
  private final RunIndex run;
  private final Share share;
  private final Interest[] interests;

  /** For each interest, its falls and then its raises. */
  private long[] taken;

  private final long[] decoded;
  private long decodedVersion = -1;

  /** Until then, the index may have counted changes that were trimmed before the matcher began. */
  private boolean isOpened;

  public Balance(RunIndex run, List<Interest> all, Share share) {
    this.run = run;
    this.share = share;
    interests = all.stream().filter(Interest::coversEveryKey).toArray(Interest[]::new);
    taken = new long[2 * interests.length];
    decoded = new long[taken.length];
    isOpened = !run.trimming().hasMoved();
  }

  public void count(Change change) {
    boolean counts =
        !change.clearsFlags() && run.flagNames().isChange(change.flag(), change.hasValue());
    for (int i = 0; counts && i < interests.length; i++) {
      taken[2 * i + (change.raises() ? 1 : 0)] += interests[i].flag() == change.flag() ? 1 : 0;
    }
  }

  /**
   * For all parts of one matcher, which have every key between them and no change left to take. If
   * one began after a trim, the first call only opens the accounts.
   */
  public static boolean lacksChanges(List<Balance> parts) {
    boolean areOpened = parts.stream().allMatch(part -> part.isOpened);
    Balance any = parts.get(0);
    boolean lacks = false;
    for (int account = 0; account < any.taken.length; account++) {
      long missing = any.due(account, parts.size());
      for (Balance part : parts) {
        missing -= part.taken[account];
      }
      lacks |= areOpened && missing > 0;
      any.taken[account] += areOpened ? 0 : Math.max(0, missing);
    }
    parts.forEach(part -> part.isOpened = true);
    return lacks;
  }

  private long due(int account, int parts) {
    boolean isDivided = share.divides(interests[account / 2].flag());
    if (isDivided && !share.isWhole()) {
      return 0;
    }
    return decoded()[account] * (isDivided ? 1 : parts);
  }

  /** Like {@link #taken}. Each member of a pool asks for it. */
  private long[] decoded() {
    if (decodedVersion != run.version()) {
      decodedVersion = run.version();
      Arrays.setAll(decoded, account -> decoded(interests[account / 2], account % 2 == 1));
    }
    return decoded;
  }

  private long decoded(Interest interest, boolean raised) {
    return run.opened().stream()
        .filter(process -> interest.covers(process) && isAccountable(process, raised))
        .mapToLong(process -> process.changeCount(interest.flag(), raised))
        .sum();
  }

  /** A history that is cut short is a gap already, and a matcher begins at a first raise. */
  private static boolean isAccountable(Timeline process, boolean raised) {
    return process.lossCause() == null && (raised || !process.hasFallBeforeRaise());
  }

  public void save(Saver out) {
    out.put(isOpened).put(taken, taken.length);
  }

  public void load(Loader in) {
    isOpened = in.nextBoolean();
    taken = in.nextLongs();
  }
}
