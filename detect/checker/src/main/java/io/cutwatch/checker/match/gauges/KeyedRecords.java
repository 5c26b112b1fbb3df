package io.cutwatch.checker.match.gauges;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.scratch.FreeLists;
import io.cutwatch.checker.scratch.HashIndex;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Prefetch;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.history.HistoryDecoder;
import java.util.Arrays;
import java.util.List;

/**
 * Records of one size in scratch, each found by a timeline, a small number called its
 * <em>slot</em>, and a key. Each is on one linked list, whose head is any word of the scratch.
 *
 * <pre>
 * record:  next, the word that points here, timeline and slot, the user's words, the key
 * </pre>
 */
final class KeyedRecords {
  /** The first of the user's words. */
  static final int OWN = 3;

  private static final int NEXT = 0;
  private static final int LINK = 1;
  private static final int OWNER = 2;

  private final Scratch scratch;
  private final HashIndex index;
  private final FreeLists space;
  private final int keyAt;

  /** The user's words end before {@code end}. */
  KeyedRecords(Scratch scratch, int end) {
    this.scratch = scratch;
    keyAt = end;
    index = new HashIndex(scratch);
    space = new FreeLists(scratch, Scratch.Arena.HOLDERS);
  }

  private static long owner(int timeline, int slot) {
    return (long) timeline << Integer.SIZE | slot;
  }

  long find(int timeline, int slot, Key key) {
    long owner = owner(timeline, slot);
    return index.find(
        key.hash(owner), each -> scratch.get(each + OWNER) == owner && has(each, key));
  }

  /** Gives {@code some} the likely records for the changes of one flag, and loads those. */
  void prefetch(Prefetch some, List<Change> changes, int flag, int slot) {
    some.clear();
    for (int i = 0; i < changes.size(); i++) {
      Change change = changes.get(i);
      if (change.flag() == flag) {
        some.add(change.key().hash(owner(change.timeline(), slot)));
      }
    }
    some.lookUpIn(index);
    some.load(keyAt + 1);
  }

  private boolean has(long record, Key key) {
    boolean same = scratch.get(record + keyAt) == key.number();
    for (int i = 0; same && i < key.wordCount(); i++) {
      same = scratch.get(record + keyAt + 1 + i) == key.word(i);
    }
    return same;
  }

  /** The user's words are zero. */
  long create(int timeline, int slot, Key key, long list) {
    long record = space.allocate(keyAt + 1L + key.wordCount());
    for (int word = OWN; word < keyAt; word++) {
      scratch.set(record + word, 0);
    }
    scratch.set(record + OWNER, owner(timeline, slot));
    scratch.set(record + keyAt, key.number());
    for (int i = 0; i < key.wordCount(); i++) {
      scratch.set(record + keyAt + 1 + i, key.word(i));
    }
    point(record + NEXT, scratch.get(list));
    point(list, record);
    index.add(key.hash(owner(timeline, slot)), record);
    return record;
  }

  void remove(long record) {
    Key key = key(record);
    point(scratch.get(record + LINK), next(record));
    index.remove(key.hash(scratch.get(record + OWNER)), record);
    space.free(record, keyAt + 1L + key.wordCount());
  }

  private void point(long link, long record) {
    scratch.set(link, record);
    if (record != NULL) {
      scratch.set(record + LINK, link);
    }
  }

  long next(long record) {
    return scratch.get(record + NEXT);
  }

  int timeline(long record) {
    return (int) (scratch.get(record + OWNER) >>> Integer.SIZE);
  }

  int slot(long record) {
    return (int) scratch.get(record + OWNER);
  }

  Key key(long record) {
    long number = scratch.get(record + keyAt);
    if (number != HistoryDecoder.TEXT_KEY) {
      return Key.of(number);
    }
    long[] words = new long[Key.wordCount(scratch.get(record + keyAt + 1))];
    Arrays.setAll(words, i -> scratch.get(record + keyAt + 1 + i));
    return Key.ofWords(words);
  }

  void save(Saver out) {
    index.save(out);
    space.save(out);
  }

  void load(Loader in) {
    index.load(in);
    space.load(in);
  }
}
