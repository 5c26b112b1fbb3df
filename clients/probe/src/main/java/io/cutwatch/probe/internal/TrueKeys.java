package io.cutwatch.probe.internal;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * The keyed flags of a probe that are true, in bounded memory. It lets the probe skip a set that
 * changes nothing, and raise every true flag again after a gap. Once a key has not fitted, every
 * set of an absent key counts as a change.
 *
 * <p>It is a hash table of chains, so adding or removing a key changes one link, which a {@link
 * Proposal} can carry. Finding is safe during a change, though its answer is then worthless. A key
 * is a number with null text, or text with its hash code as the number.
 *
 * <pre>
 * words:  the free cells' link, the texts' bytes, two unused; the cells; each chain's first link
 * cell:   the next link; the flag's index * 2, plus 1 if the key is text; the key's number; its Raiser
 * link:   times changed, once calls race, * 2^20 + the index of a cell's first word, or NONE
 * </pre>
 */
final class TrueKeys {
  /** Receives the members. */
  interface Visitor {
    void visit(int flag, long number, @Nullable String text);
  }

  static final int NONE = 0;

  // What a set does to a key.
  static final int SAME = 0;
  static final int CHANGED = 1;
  static final int FULL = 2;
  static final int RAISED_TWICE = 3;

  private static final int FIRST_CELLS = 4;
  private static final int MAX_CELLS = 1 << 15;
  private static final int MAX_TEXT_BYTES = 1 << 20;
  private static final int STRING_OVERHEAD_BYTES = 48;

  /** Nearly all chains are empty, since a collision is a mispredicted branch. */
  private static final int CHAINS_FOR_A_CELL = 8;

  private static final int FREE_LINK = 0;
  private static final int TEXT_BYTES = 1;
  private static final int CELL_WORDS = 4;
  private static final int RAISER = 3;
  private static final int CELL_MASK = (1 << 20) - 1;

  /** Apart, so that a probe whose calls never race neither loads nor inlines this. */
  private static final class Racing {
    static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

    static boolean replaceTop(long[] words, long top, int cell) {
      return WORDS.compareAndSet(words, FREE_LINK, top, changed(top, cell));
    }
  }

  final long[] words;
  private final @Nullable String[] texts;
  private final int firstChain;
  private final int chains;

  /** Whether threads take and free cells at once, for which they need atomic instructions. */
  private boolean racing;

  private boolean complete = true;

  TrueKeys(boolean racing) {
    this(FIRST_CELLS, racing);
  }

  private TrueKeys(int cells, boolean racing) {
    this.racing = racing;
    firstChain = CELL_WORDS * (cells + 1);
    chains = Math.min(CHAINS_FOR_A_CELL * cells, 2 * MAX_CELLS);
    words = new long[firstChain + chains];
    texts = new String[cells + 1];
    for (int link = FREE_LINK; link < CELL_WORDS * cells; link += CELL_WORDS) {
      words[link] = (long) link + CELL_WORDS;
    }
  }

  /** Whether every true key is a member. */
  boolean isComplete() {
    return complete;
  }

  /** The index of the link that leads to the key's cell, or else of the one that ends its chain. */
  int find(int flag, long number, @Nullable String text) {
    long tag = tag(flag, text);
    long hash = ((number + (tag << 40)) * Hash.GOLDEN_RATIO) >>> 32;
    int link = firstChain + (int) ((hash * chains) >>> 32);
    for (int steps = 0; steps < MAX_CELLS; steps++) { // A torn view can have a cycle.
      int cell = cellAt(link);
      if (cell == NONE
          || (words[cell + 1] == tag
              && words[cell + 2] == number
              && (text == null || text.equals(texts[cell / CELL_WORDS])))) {
        break;
      }
      link = cell;
    }
    return link;
  }

  int cellAt(int link) {
    return (int) words[link] & CELL_MASK;
  }

  /** What the link must become to lead to this cell. A cell's index is also that of its link. */
  long relinked(int link, int cell) {
    return changed(words[link], cell);
  }

  /** Makes a key a member or not, while no other thread is changing links. */
  int set(int flag, long number, @Nullable String text, boolean member) {
    if (racing) {
      return setWhileOthersTakeCells(flag, number, text, member);
    }
    long[] all = words;
    long tag = 2L * flag + (text == null ? 0 : 1);
    long hash = ((number + (tag << 40)) * Hash.GOLDEN_RATIO) >>> 32;
    int link = firstChain + (int) ((hash * chains) >>> 32);
    int cell;
    while ((cell = (int) all[link]) != NONE
        && (all[cell + 2] != number
            || all[cell + 1] != tag
            || (text != null && !text.equals(texts[cell / CELL_WORDS])))) {
      link = cell;
    }
    if (cell != NONE) {
      if (member) {
        return raiseAgain(cell);
      }
      if (text != null) {
        setText(cell, null); // First, since no error can come between the stores below.
      }
      all[link] = all[cell];
      all[cell] = all[FREE_LINK];
      all[FREE_LINK] = cell;
    } else if (member) {
      cell = (int) all[FREE_LINK];
      if (cell == NONE || (text != null && !hasRoomFor(text))) {
        return FULL;
      }
      if (text != null) {
        setText(cell, text);
      }
      all[FREE_LINK] = all[cell];
      all[cell] = NONE;
      all[cell + 1] = tag;
      all[cell + 2] = number;
      all[cell + RAISER] = Raiser.current();
      all[link] = cell;
    } else {
      return complete ? SAME : CHANGED;
    }
    return CHANGED;
  }

  /** The {@link Raiser} of a member. */
  long raiser(int cell) {
    return words[cell + RAISER];
  }

  void markCounted(int cell) {
    words[cell + RAISER] = Raiser.COUNTED;
  }

  private int raiseAgain(int cell) {
    if (!Raiser.isAnother(raiser(cell))) {
      return SAME;
    }
    markCounted(cell);
    return RAISED_TWICE;
  }

  /** Adds a key for which the table was {@link #FULL}, and returns the one to use from now on. */
  TrueKeys addToFull(int flag, long number, @Nullable String text) {
    if (!canGrowFor(text)) {
      complete = false;
      return this;
    }
    TrueKeys larger = copy(2 * cells());
    larger.set(flag, number, text, true);
    larger.racing = racing;
    return larger;
  }

  /**
   * For racing calls: a cell that holds the key and is in no chain yet, or NONE if there is none.
   */
  int take(int flag, long number, @Nullable String text) {
    if (!hasRoomFor(text)) {
      return NONE;
    }
    int cell;
    long top;
    do {
      top = words[FREE_LINK];
      VarHandle.acquireFence(); // The top is read before its link.
      cell = (int) top & CELL_MASK;
      if (cell == NONE) {
        return NONE;
      }
    } while (!Racing.replaceTop(words, top, cellAt(cell)));
    words[cell] = relinked(cell, NONE);
    words[cell + 1] = tag(flag, text);
    words[cell + 2] = number;
    words[cell + RAISER] = Raiser.current();
    if (text != null) {
      setText(cell, text);
    }
    return cell;
  }

  /** Takes back a cell that is in no chain. */
  void free(int cell) {
    if ((words[cell + 1] & 1) != 0) {
      setText(cell, null);
    }
    long top;
    do {
      top = words[FREE_LINK];
      words[cell] = relinked(cell, (int) top & CELL_MASK);
    } while (!Racing.replaceTop(words, top, cell));
  }

  void forEach(Visitor visitor) {
    for (int chain = firstChain; chain < words.length; chain++) {
      for (int cell = cellAt(chain); cell != NONE; cell = cellAt(cell)) {
        visitor.visit((int) (words[cell + 1] >>> 1), words[cell + 2], texts[cell / CELL_WORDS]);
      }
    }
  }

  /** The same keys, for threads that race. */
  TrueKeys forRacing() {
    TrueKeys copy = copy(cells());
    copy.racing = true;
    return copy;
  }

  /** The same keys, but for those of one flag, which may still be true. */
  TrueKeys forgetting(int forgotten) {
    TrueKeys rest = copy(cells());
    forEach((flag, number, text) -> rest.set(forgotten, number, text, false));
    rest.complete = false;
    rest.racing = racing;
    return rest;
  }

  /** Whether a larger table would take a key for which this one has no room. */
  boolean canGrowFor(@Nullable String text) {
    return cells() < MAX_CELLS && hasRoomFor(text);
  }

  private int setWhileOthersTakeCells(
      int flag, long number, @Nullable String text, boolean member) {
    int link = find(flag, number, text);
    int cell = cellAt(link);
    if (cell == NONE && member) {
      int added = take(flag, number, text);
      if (added == NONE) {
        return FULL;
      }
      words[link] = relinked(link, added);
    } else if (cell != NONE && !member) {
      words[link] = relinked(link, cellAt(cell));
      free(cell);
    } else if (member) {
      return raiseAgain(cell);
    } else if (complete) {
      return SAME;
    }
    return CHANGED;
  }

  private boolean hasRoomFor(@Nullable String text) {
    return text == null || words[TEXT_BYTES] + cost(text) <= MAX_TEXT_BYTES;
  }

  private int cells() {
    return texts.length - 1;
  }

  private TrueKeys copy(int cells) {
    TrueKeys copy = new TrueKeys(cells, false);
    copy.complete = complete;
    forEach(
        (flag, number, text) -> {
          copy.set(flag, number, text, true);
          int cell = copy.cellAt(copy.find(flag, number, text));
          copy.words[cell + RAISER] = raiser(cellAt(find(flag, number, text)));
        });
    return copy;
  }

  private void setText(int cell, @Nullable String text) {
    long added = cost(text) - cost(texts[cell / CELL_WORDS]);
    texts[cell / CELL_WORDS] = text;
    if (racing) {
      Racing.WORDS.getAndAdd(words, TEXT_BYTES, added);
    } else {
      words[TEXT_BYTES] += added;
    }
  }

  private static long changed(long link, int cell) {
    return (link | CELL_MASK) + 1 + cell;
  }

  private static long tag(int flag, @Nullable String text) {
    return 2L * flag + (text == null ? 0 : 1);
  }

  private static long cost(@Nullable String text) {
    return text == null ? 0 : STRING_OVERHEAD_BYTES + 2L * text.length();
  }
}
