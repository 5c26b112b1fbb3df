package io.cutwatch.checker.indexer;

import io.cutwatch.checker.Indexer;
import io.cutwatch.checker.index.IndexedTimeline;
import io.cutwatch.checker.index.Interest;
import io.cutwatch.checker.index.LocalIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.letters.Item;
import io.cutwatch.checker.scratch.Loader;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.Long2LongHashMap;

/** Takes lanes' letters, and tells the lanes of history as it is read. */
public final class Desk {
  private final LocalIndex run;
  private final Indexer.Replies replies;
  private final Answerer answerer;
  private final Followers followers;
  private final Map<Long, Session> sessions = new HashMap<>();

  /** The timelines with news of their supply, or with bytes still to read. */
  private final BitSet changing = new BitSet();

  private final Long2LongHashMap revisions = new Long2LongHashMap(-1);
  private long nowNanos;

  public Desk(LocalIndex run, Indexer.Replies replies) {
    this.run = run;
    this.replies = replies;
    answerer = new Answerer(run);
    followers = new Followers(run);
  }

  public void changed(Timeline timeline) {
    changing.set(timeline.number());
  }

  /** A letter out of turn is ignored. The lane then hears nothing, and starts a new session. */
  public void asked(long asker, Loader letter) {
    long id = letter.nextLong();
    long number = letter.nextLong();
    if (number == 0) {
      close(asker);
      sessions.put(asker, new Session(run, id, bytes -> replies.send(asker, bytes)));
    }
    Session session = sessions.get(asker);
    if (session == null || !session.receive(id, number)) {
      return;
    }
    while (letter.hasMore()) {
      take(Item.read(letter), letter, session);
    }
  }

  private void take(Item item, Loader in, Session session) {
    switch (item) {
      case INTEREST -> session.addInterest(Interest.read(in, run.flagNames()));
      case FOLLOW -> followers.add(new Follower(run, session, in), nowNanos);
      case QUESTIONS -> answerer.answer(in, session);
      case PING -> Item.PING.begin(session.news()).put(in.nextLong());
      case RECOUNT -> session.recount();
      case CLOSING -> {
        session.close();
        followers.wakeAll();
      }
      default -> throw new IllegalStateException("a lane cannot send " + item);
    }
  }

  public void close(long asker) {
    Session gone = sessions.remove(asker);
    if (gone != null) {
      gone.end();
    }
  }

  public boolean step(long nanos) {
    nowNanos = nanos;
    boolean more = !changing.isEmpty() && read();
    followers.review(nowNanos);
    sessions.values().forEach(session -> session.flush(nowNanos));
    return more;
  }

  private boolean read() {
    boolean more = run.read(false, nowNanos);
    for (int number = changing.nextSetBit(0);
        number >= 0;
        number = changing.nextSetBit(number + 1)) {
      IndexedTimeline timeline = run.numbered(number);
      boolean revised = revisions.put(number, timeline.revision()) != timeline.revision();
      for (Session session : sessions.values()) {
        session.changed(number, revised);
      }
    }
    for (int number = changing.nextSetBit(0);
        number >= 0;
        number = changing.nextSetBit(number + 1)) {
      followers.wake(run.numbered(number), nowNanos);
      changing.set(number, run.numbered(number).supply().unreadBytes() > 0);
    }
    return more;
  }
}
