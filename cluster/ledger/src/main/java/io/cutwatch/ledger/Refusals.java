package io.cutwatch.ledger;

import io.cutwatch.model.BadInputException;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.ConditionParser;
import io.cutwatch.watch.KnownBindings;
import io.cutwatch.watch.RosterCheck;
import io.cutwatch.watch.WatchesFile;
import org.jspecify.annotations.Nullable;

/** The limits on what the ledger takes, and the refusals that several commands share. */
public final class Refusals {
  static final int MAX_NAME_CHARS = io.cutwatch.watch.Watch.MAX_NAME_CHARS;
  static final int MAX_WATCHES = WatchesFile.MAX_WATCHES;
  static final int MAX_ROSTER = 100_000;

  /** Of one watch. Each earlier arming stays in the catalog, and is still checked. */
  static final int MAX_REARMINGS = 1_000;

  /** Thousands of refusals are remembered, and one may quote megabytes of its request. */
  static final int MAX_REFUSAL_CHARS = 1_000;

  /**
   * For a command whose {@link Command.NoRosterYet} no longer holds, or whose room in the catalog
   * may have gone.
   */
  public static final String OVERTAKEN =
      "another request has just changed a roster or the watches; ask again";

  /** For a {@link Command.FinishLeave} that lacks its evidence. */
  public static final String UNVERIFIED = "the nodes that stay have not verified its copies";

  private static final String OMISSION = " [...] ";

  private Refusals() {}

  /** Leaves out the middle of a long refusal, since the cause may stand at either end. */
  static String shorten(String refusal) {
    if (refusal.length() <= MAX_REFUSAL_CHARS) {
      return refusal;
    }
    int kept = (MAX_REFUSAL_CHARS - OMISSION.length()) / 2;
    return refusal.substring(0, startOfCharacter(refusal, kept))
        + OMISSION
        + refusal.substring(startOfCharacter(refusal, refusal.length() - kept + 1));
  }

  private static int startOfCharacter(String text, int index) {
    return Character.isLowSurrogate(text.charAt(index)) ? index - 1 : index;
  }

  static BadInputException noSuchWatch(String run, String watch) {
    return new BadInputException("run \"" + run + "\" has no watch \"" + watch + '"');
  }

  static BadInputException noSuchRun(String run, boolean deleted) {
    return new BadInputException(
        deleted ? "run \"" + run + "\" was deleted" : "there is no run \"" + run + '"');
  }

  public static void checkName(String kind, String name) {
    if (name.isEmpty() || name.length() > MAX_NAME_CHARS) {
      throw new BadInputException(
          "a %s's name has 1 to %d characters, not %d"
              .formatted(kind, MAX_NAME_CHARS, name.length()));
    }
  }

  public static void checkWatch(WatchSpec spec, @Nullable RosterCheck roster) {
    try {
      Condition condition = ConditionParser.parse(spec.condition());
      KnownBindings.of(spec, condition);
      if (roster != null) {
        roster.check(condition);
      }
    } catch (BadInputException e) {
      throw new BadInputException("watch \"" + spec.name() + "\": " + e.getMessage());
    }
  }

  static void checkRearmings(String watch, int count) {
    if (count > MAX_REARMINGS) {
      throw new BadInputException(
          "watch \"%s\" has been re-armed %d times, which is the limit; add it under a new name"
              .formatted(watch, MAX_REARMINGS));
    }
  }

  static void checkRoom(long terms, long ceiling) {
    if (terms > ceiling) {
      throw new BadInputException(
          "another request has just taken the room for these watches' terms; ask again to see the limit");
    }
  }

  static void checkCount(String what, int count, int limit) {
    if (count > limit) {
      throw new BadInputException("a run has at most " + limit + " " + what + ", not " + count);
    }
  }
}
