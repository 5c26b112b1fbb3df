package io.cutwatch.checker.lane;

import io.cutwatch.checker.Post;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.Interest;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Translation;
import io.cutwatch.checker.letters.Item;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.HashMap;
import java.util.Map;

/** One session with one node's indexer. If a letter is lost, it falls silent and is replaced. */
final class Line {
  /** A few of the indexer's heartbeats. Its work then goes to other nodes, until it is heard. */
  private static final long SILENT_NANOS = 250_000_000;

  private static final long DEAD_NANOS = 2_000_000_000;
  private static final long WARY_NANOS = 10_000_000_000L;
  private static final int FULL_LETTER_BYTES = 1 << 20;

  final String node;
  final Translation translation;
  private final Post post;
  private final long id;
  private final Saver letter = new Saver();
  private final Map<Interest, Integer> interests = new HashMap<>();
  private final FlagNames flagNames;
  private boolean writing;
  private long sent;
  private long acknowledged;
  private long received;
  private long heardNanos;
  private long patienceNanos = SILENT_NANOS;
  private long waryNanos;
  private boolean silent;
  private boolean dead;
  private int lapses;

  /** Whether it has sent every outline since the line was made, or told that the run is closing. */
  boolean surveyed;

  /** The time in the last PING that it was sent, and in the last that it sent back. */
  long pinged;

  long echoed;

  /** One that takes a dead line's place counts as silent until it is heard. */
  Line(RunIndex run, Post post, String node, long id, boolean silent) {
    this.post = post;
    this.node = node;
    this.id = id;
    this.silent = silent;
    translation = new Translation(run);
    flagNames = run.flagNames();
    heardNanos = post.nanos();
    pinged = heardNanos;
    echoed = heardNanos;
    roomy();
  }

  /** Where to write the item's fields. */
  Saver begin(Item item) {
    return item.begin(roomy());
  }

  private Saver roomy() {
    if (letter.size() > FULL_LETTER_BYTES) {
      flush();
    }
    if (!writing) {
      writing = true;
      letter.put(id).put(sent);
    }
    return letter;
  }

  int numberOf(Interest interest) {
    Integer number = interests.get(interest);
    if (number == null) {
      number = interests.size();
      interests.put(interest, number);
      interest.write(begin(Item.INTEREST), flagNames);
    }
    return number;
  }

  void flush() {
    if (writing) {
      writing = false;
      sent++;
      post.send(node, letter.finish());
    }
  }

  /** Reads a letter up to its items, and returns whether it is the next one. */
  boolean receive(Loader in) {
    if (in.nextLong() != id || in.nextLong() != received) {
      return false;
    }
    received++;
    long count = in.nextLong();
    // Heartbeats alone prove nothing while a letter of ours is unaccounted for.
    if (count == sent || count > acknowledged) {
      acknowledged = count;
      heardNanos = post.nanos();
      if (silent && lapses > 0) {
        // It was only busy, and moving its work to the others would make them as busy.
        patienceNanos = Math.min(DEAD_NANOS / 2, 2 * patienceNanos);
        waryNanos = heardNanos;
      }
      silent = false;
    }
    translation.readNews(in);
    return true;
  }

  /** Returns whether what it was asked had now better be asked again. */
  boolean review(long nowNanos) {
    patienceNanos = nowNanos - waryNanos < WARY_NANOS ? patienceNanos : SILENT_NANOS;
    dead = nowNanos - heardNanos >= DEAD_NANOS;
    boolean lapsed = dead || (!silent && nowNanos - heardNanos >= patienceNanos);
    silent |= lapsed;
    lapses += lapsed ? 1 : 0;
    return lapsed;
  }

  /** How often {@link #review} has said so. */
  int lapses() {
    return lapses;
  }

  boolean isSilent() {
    return silent;
  }

  boolean isDead() {
    return dead;
  }
}
