package io.cutwatch.checker.index;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.scratch.Lists;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * Copies of one history's dependency vector, taken every so often. A search never scans behind the
 * nearest <em>summary</em>, however old the thing that it seeks. They are in the index's scratch,
 * which is locked for each use.
 *
 * <pre>
 * entry:  time, the time after which it has every receive, its first word's index, how many
 * words:  one list with the {@link PackedPoint} words of all summaries
 * </pre>
 */
public final class Summaries {
  /** What {@link #read} returns if there is no summary. */
  public static final long NONE = -1;

  private static final int AFTER = 1;
  private static final int FIRST_WORD = 2;
  private static final int WORD_COUNT = 3;
  private static final int ENTRY_WORDS = 4;

  private final Scratch scratch;
  private final Declarations declared;
  private long list = NULL;
  private long words = NULL;
  private long freedEntries;
  private long freedWords;
  private long newestTime = NONE;

  /** A snapshot has the peers but not their times, so those start again where it is loaded. */
  private long vectorAfter;

  /** The peers' words, as far as they have been copied. The times count only while shelved. */
  private long savedPeers = NULL;

  private int savedPeerCount;

  Summaries(Scratch scratch, Declarations declared) {
    this.scratch = scratch;
    this.declared = declared;
  }

  /** Takes the summary of this time. */
  void add(long time, long[] summary) {
    if (time <= vectorAfter) {
      return;
    }
    synchronized (scratch) {
      Lists entries = lists(ENTRY_WORDS);
      words = list == NULL ? entries.create() : words;
      list = list == NULL ? entries.create() : list;
      long entry = entries.append(list, time);
      scratch.set(entry + AFTER, vectorAfter);
      scratch.set(entry + FIRST_WORD, wordLists().size(words));
      scratch.set(entry + WORD_COUNT, summary.length);
      wordLists().appendAll(words, summary, summary.length);
      newestTime = time;
    }
  }

  boolean hasWholeVector() {
    return vectorAfter == 0;
  }

  /** Copies any new peers to the scratch, so that a snapshot need not hold them. */
  void savePeers() {
    long[] added = new long[declared.peerCount() - savedPeerCount];
    if (added.length > 0) {
      Arrays.setAll(added, peer -> declared.peerWord(savedPeerCount + peer));
      synchronized (scratch) {
        savedPeers = savedPeers == NULL ? lists(1).create() : savedPeers;
        lists(1).appendAll(savedPeers, added, added.length);
        savedPeerCount += added.length;
      }
    }
  }

  /** Copies all peers to the scratch, with their times. */
  void savePeersWithTimes() {
    synchronized (scratch) {
      Lists peers = lists(1);
      for (int i = 0; i < savedPeerCount; i++) {
        scratch.set(peers.entry(savedPeers, i), declared.peerWord(i));
      }
      savePeers();
    }
  }

  long shelvedPeer(int peer) {
    synchronized (scratch) {
      return lists(1).get(savedPeers, peer, 0);
    }
  }

  long[] shelvedPeers() {
    long[] peers = new long[savedPeerCount];
    synchronized (scratch) {
      lists(1).getAll(savedPeers, 0, peers);
    }
    return peers;
  }

  private Lists lists(int width) {
    return new Lists(scratch, Arena.INDEX, width);
  }

  private Lists wordLists() {
    return new Lists(scratch, Arena.SUMMARIES, 1);
  }

  /** Frees the summaries that were taken by this time. */
  void freeThrough(long time) {
    synchronized (scratch) {
      Lists entries = lists(ENTRY_WORDS);
      long count = list == NULL ? 0 : entries.countAtMost(list, freedEntries, 0, time);
      if (count > freedEntries) {
        long last = entries.entry(list, count - 1);
        long wordsEnd = scratch.get(last + FIRST_WORD) + scratch.get(last + WORD_COUNT);
        wordLists().free(words, freedWords, wordsEnd);
        entries.free(list, freedEntries, count);
        freedWords = wordsEnd;
        freedEntries = count;
      }
    }
  }

  /**
   * Reads the latest summary that was taken between two times, both included. It gives the latest
   * {@link PackedPoint} word of each sender, and returns the time after which that left nothing
   * out.
   */
  public long read(long least, long most, LongConsumer action) {
    if (least > newestTime) {
      return NONE;
    }
    long after;
    long[] heard;
    synchronized (scratch) {
      Lists entries = lists(ENTRY_WORDS);
      long count = entries.countAtMost(list, freedEntries, 0, most);
      long entry = count == freedEntries ? NULL : entries.entry(list, count - 1);
      if (entry == NULL || scratch.get(entry) < least) {
        return NONE;
      }
      after = scratch.get(entry + AFTER);
      heard = new long[(int) scratch.get(entry + WORD_COUNT)];
      wordLists().getAll(words, scratch.get(entry + FIRST_WORD), heard);
    }
    for (long word : heard) {
      action.accept(word);
    }
    return after;
  }

  void save(Saver out) {
    out.put(words).put(freedEntries).put(freedWords);
    out.put(list).put(newestTime).put(savedPeers).put(savedPeerCount);
    out.put(declared.isShelved()).put(declared.peerCount() - savedPeerCount);
    for (int i = savedPeerCount; i < declared.peerCount(); i++) {
      out.put(PackedPoint.timeline(declared.peerWord(i)));
    }
  }

  /** The peers go to the encoders. No receive that has been read is later than {@code lastTime}. */
  void load(Loader in, Declarations encoded, long lastTime) {
    words = in.nextLong();
    freedEntries = in.nextLong();
    freedWords = in.nextLong();
    list = in.nextLong();
    newestTime = in.nextLong();

    savedPeers = in.nextLong();
    savedPeerCount = in.nextInt();
    if (in.nextBoolean()) {
      encoded.shelvePeers(savedPeerCount);
    }
    for (int i = encoded.peerCount(); i < savedPeerCount; i++) {
      encoded.addPeer(PackedPoint.timeline(lists(1).get(savedPeers, i, 0)));
    }
    for (int left = in.nextInt(); left > 0; left--) {
      encoded.addPeer(in.nextInt());
    }

    vectorAfter = lastTime;
  }
}
