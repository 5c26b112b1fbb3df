package io.cutwatch.load.tidewater;

import java.util.SplittableRandom;

/** What the in-memory transport gives to a {@link Program}. */
public interface Endpoint {
  int self();

  Instruments instruments();

  Tally tally();

  SplittableRandom random();

  /** Stamps the message now, and hands it to the next process on its way. */
  void send(int to, Message message);

  /** Puts off all sending, so that nobody can learn what this process does from now on. */
  void hush();

  void speak();

  /** Adds to the generator's record. */
  void record(Mark mark);

  /** Ends this process and starts another in its place, with new {@link #instruments}. */
  void replaceBy(String name);
}
