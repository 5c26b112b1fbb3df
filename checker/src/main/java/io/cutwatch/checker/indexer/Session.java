package io.cutwatch.checker.indexer;

import io.cutwatch.checker.index.Heard;
import io.cutwatch.checker.index.Interest;
import io.cutwatch.checker.index.LocalIndex;
import io.cutwatch.checker.index.Outline;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.index.Translation;
import io.cutwatch.checker.letters.Item;
import io.cutwatch.checker.scratch.Saver;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * What one lane has been told. No item reaches it before the outlines that were due, so it never
 * learns how far a history goes without knowing all of its breaks and flags that far.
 */
final class Session {
  private static final int FULL_LETTER_BYTES = 1 << 20;

  /** A lane takes a silence of a few of these for a failure. */
  private static final long HEARTBEAT_NANOS = 50_000_000;

  private final LocalIndex run;
  private final long id;
  private final Consumer<byte[]> post;
  private final Saver letter = new Saver();
  private final Translation.Source numbering = new Translation.Source();
  private final List<Interest> interests = new ArrayList<>();
  private final Int2ObjectHashMap<Outline> outlines = new Int2ObjectHashMap<>();

  /** The timelines whose outlines are due, and those whose counts alone have changed. */
  private final BitSet due = new BitSet();

  private final BitSet miscounted = new BitSet();
  private long[] heardSent = {};
  private long received;
  private long sent;
  private long sentAtLastFlush;
  private long sentNanos;
  private boolean writing;
  private boolean surveying;
  private boolean closing;
  private boolean ended;

  Session(LocalIndex run, long id, Consumer<byte[]> post) {
    this.run = run;
    this.id = id;
    this.post = post;
    survey();
  }

  private void survey() {
    surveying = true;
    for (Timeline timeline : run.all()) {
      due.set(timeline.number(), timeline.supply().hasAny());
    }
  }

  /** Returns whether this is the lane's next letter. */
  boolean receive(long session, long number) {
    boolean inTurn = session == id && number == received;
    received += inTurn ? 1 : 0;
    return inTurn;
  }

  void addInterest(Interest interest) {
    interests.add(interest);
  }

  Interest interest(int number) {
    return interests.get(number);
  }

  void changed(int timeline, boolean revised) {
    (revised || closing ? due : miscounted).set(timeline);
  }

  void recount() {
    due.or(miscounted);
    miscounted.clear();
  }

  void close() {
    closing = true;
    survey();
  }

  boolean isClosing() {
    return closing;
  }

  void end() {
    ended = true;
  }

  boolean hasEnded() {
    return ended;
  }

  /** Where to write the next item of news. */
  Saver news() {
    if (surveying || !due.isEmpty()) {
      writeOutlines();
    }
    return roomy();
  }

  /** Sends a letter of one item, at once. */
  void sendAlone(Consumer<Saver> item) {
    send();
    item.accept(roomy());
    send();
  }

  private void writeOutlines() {
    if (closing) {
      writeHeard();
    }
    for (int number = due.nextSetBit(0); number >= 0; number = due.nextSetBit(number + 1)) {
      Outline outline = outlines.computeIfAbsent(number, any -> new Outline());
      boolean whole = false;
      while (!whole) {
        Saver out = Item.OUTLINE.begin(roomy()).put(number).put(closing);
        whole = outline.write(run.numbered(number), out);
      }
    }
    due.clear();
    if (surveying) {
      surveying = false;
      Item.SURVEYED.begin(roomy()).put(closing);
    }
  }

  private void writeHeard() {
    heardSent = Arrays.copyOf(heardSent, run.all().size());
    for (int number = 0; number < heardSent.length; number++) {
      long time = run.frontier().lastHeard(number);
      if (time > heardSent[number]) {
        heardSent[number] = time;
        Translation.writeHeard(Item.HEARD.begin(roomy()), Heard.of(number, time), 0);
      }
    }
  }

  /** A letter's items can use only the numbers that there were when it was begun. */
  private Saver roomy() {
    if (letter.size() > FULL_LETTER_BYTES || numbering.hasNews(run)) {
      send();
    }
    if (!writing) {
      writing = true;
      numbering.writeNews(run, letter.put(id).put(sent).put(received));
    }
    return letter;
  }

  void flush(long nowNanos) {
    if (surveying || !due.isEmpty() || nowNanos - sentNanos >= HEARTBEAT_NANOS) {
      news();
    }
    send();
    sentNanos = sent == sentAtLastFlush ? sentNanos : nowNanos;
    sentAtLastFlush = sent;
  }

  private void send() {
    if (writing) {
      writing = false;
      sent++;
      post.accept(letter.finish());
    }
  }
}
