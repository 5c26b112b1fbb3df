package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.Frontier;
import io.cutwatch.checker.index.Window;
import java.util.Arrays;

/**
 * Loads what some coming questions to {@link Handoffs} will read into the processor's cache. One
 * search is a chain of cache misses, but the same link of many chains can be loaded at once. It
 * changes nothing, so a question may be a wrong guess.
 */
public final class SearchPrefetch {
  private static final int STEPS_TO_FIRST_HEARER = 3;
  private static final int ENTRIES = 12;

  // The words of a question.
  private static final int FROM = 0;
  private static final int TIME = 1;
  private static final int LAST_RECEIVE = 2;
  private static final int TARGET = 3;
  private static final int LEAST = 4;
  private static final int FIRST_HEARER = 5;
  private static final int WORDS = 6;

  private final Handoffs handoffs;
  private final Frontier frontier;
  private long[] questions = {};
  private int end;

  @SuppressWarnings("UnusedVariable") // Written so that the compiler keeps the loads.
  private long loaded;

  public SearchPrefetch(Handoffs handoffs, Frontier frontier) {
    this.handoffs = handoffs;
    this.frontier = frontier;
  }

  /** The arguments are those of {@link Handoffs#follows(int, long, long, int, long)}. */
  public void expect(int from, long time, long lastReceive, int target, long least) {
    if (end == questions.length) {
      questions = Arrays.copyOf(questions, 2 * end + WORDS);
    }
    questions[end + FROM] = from;
    questions[end + TIME] = time;
    questions[end + LAST_RECEIVE] = lastReceive;
    questions[end + TARGET] = target;
    questions[end + LEAST] = least;
    questions[end + FIRST_HEARER] = Window.NO_GUESS;
    end += WORDS;
  }

  /** Loads for the questions that are expected, and forgets them. */
  public void load() {
    dropKnown();
    long[] all = questions;
    for (int step = 0; step < STEPS_TO_FIRST_HEARER; step++) {
      for (int at = 0; at < end; at += WORDS) {
        all[at + FIRST_HEARER] =
            frontier
                .hearers((int) all[at + TARGET])
                .approachFirstFrom(all[at + FIRST_HEARER], all[at + LEAST]);
      }
    }
    long sum = 0;
    for (int at = 0; at < end; at += WORDS) {
      sum += frontier.hearers((int) all[at + TARGET]).touch(all[at + FIRST_HEARER] - 2, ENTRIES);
      sum +=
          frontier
              .receives((int) all[at + FROM])
              .touch(all[at + LAST_RECEIVE] - ENTRIES + 4, ENTRIES);
    }
    loaded = sum;
    end = 0;
  }

  private void dropKnown() {
    long[] all = questions;
    for (int at = 0; at < end; at += WORDS) {
      loaded += handoffs.touch((int) all[at + FROM], (int) all[at + TARGET]);
    }
    int kept = 0;
    for (int at = 0; at < end; at += WORDS) {
      if (!handoffs.isKnown(
          (int) all[at + FROM], all[at + TIME], (int) all[at + TARGET], all[at + LEAST])) {
        System.arraycopy(all, at, all, kept, WORDS);
        kept += WORDS;
      }
    }
    end = kept;
  }
}
