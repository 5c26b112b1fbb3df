package io.cutwatch.checker.lane;

import io.cutwatch.checker.Post;
import io.cutwatch.checker.index.Hashes;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.letters.Item;
import io.cutwatch.checker.scratch.Loader;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** A lane's lines to all the indexers, and the letters that have come but are yet to be read. */
final class Switchboard {
  private static final long REVIEW_NANOS = 20_000_000;

  /** A letter whose first item's kind has been read. */
  record Mail(Line line, Item first, Loader rest) {}

  private final RunIndex run;
  private final Post post;
  private final Map<String, Line> lines = new HashMap<>();
  private final Queue<Mail> news = new ArrayDeque<>();
  private long nextId;
  private long reviewedNanos;
  private long lapses;
  private boolean closing;

  Switchboard(RunIndex run, Post post) {
    this.run = run;
    this.post = post;
    // Late letters to an earlier life of the lane must not pass for this one's.
    nextId = Hashes.mix(post.nanos()) >>> Integer.SIZE;
    reviewedNanos = post.nanos() - REVIEW_NANOS;
  }

  /** The best holder of a history that is not silent; or for a later attempt, the next in turn. */
  Line holder(Timeline timeline, int attempt) {
    List<String> holders = post.holders(timeline.history());
    for (int i = 0; i < holders.size(); i++) {
      Line line = lineTo(holders.get((attempt + i) % holders.size()));
      if (!line.isSilent()) {
        return line;
      }
    }
    return lineTo(holders.get(attempt % holders.size()));
  }

  /** As {@link #holder}, but starting with the lane's own node if its copy is a prompt one. */
  Line nearestHolder(Timeline timeline, int attempt) {
    boolean second = post.holders(timeline.history()).indexOf(post.self()) == 1;
    // The first two change places, so that the late copy is still the last to be asked.
    return holder(timeline, second && attempt < 2 ? 1 - attempt : attempt);
  }

  /** Whether each holder of the history has had a try by this attempt. */
  boolean hasTriedAll(Timeline timeline, int attempt) {
    return attempt >= post.holders(timeline.history()).size();
  }

  private Line lineTo(String node) {
    Line line = lines.get(node);
    return line != null ? line : open(node, false);
  }

  private Line open(String node, boolean silent) {
    Line line = new Line(run, post, node, nextId++, silent);
    lines.put(node, line);
    if (closing) {
      line.begin(Item.CLOSING);
    }
    return line;
  }

  void tellAll(Item item) {
    lines.values().forEach(line -> line.begin(item));
  }

  /** Sends this time to each indexer that has sent back the last. */
  void ping(long nanos) {
    for (Line line : lines.values()) {
      if (line.echoed == line.pinged && line.pinged != nanos) {
        line.pinged = nanos;
        line.begin(Item.PING).put(nanos);
      }
    }
  }

  /** The latest time, up to this one, that every indexer which can be heard has sent back. */
  long echoed(long nanos) {
    long oldest = nanos;
    for (Line line : lines.values()) {
      oldest = !line.isSilent() && line.echoed - oldest < 0 ? line.echoed : oldest;
    }
    return oldest;
  }

  /** The run has finished. */
  void close() {
    if (!closing) {
      closing = true;
      tellAll(Item.CLOSING);
      lines.values().forEach(line -> line.surveyed = false);
    }
  }

  boolean isClosing() {
    return closing;
  }

  /** Whether every indexer that can be heard has told all that it has, and there is one. */
  boolean isSurveyed() {
    return lines.values().stream().allMatch(line -> line.surveyed || line.isSilent())
        && lines.values().stream().anyMatch(line -> line.surveyed);
  }

  boolean isSurveyed(long history) {
    return post.holders(history).stream().anyMatch(node -> lineTo(node).surveyed);
  }

  void flush() {
    lines.values().forEach(Line::flush);
  }

  /** The next ANSWERS, or null once no letter has come in time. News is kept for {@link #news}. */
  @Nullable Mail awaitAnswers(long waitNanos) {
    long deadline = post.nanos() + waitNanos;
    while (true) {
      Post.Letter letter = post.receive(Math.max(0, deadline - post.nanos()));
      if (letter == null) {
        review();
        return null;
      }
      Line line = lines.get(letter.node());
      Loader in = new Loader(letter.bytes());
      if (line != null && line.receive(in) && in.hasMore()) {
        Mail mail = new Mail(line, Item.read(in), in);
        if (mail.first == Item.ANSWERS) {
          return mail;
        }
        news.add(mail);
      }
    }
  }

  /** All the news that has come. It is read between steps, so that nothing changes during one. */
  Queue<Mail> news() {
    Mail unwanted;
    do {
      unwanted = awaitAnswers(0);
    } while (unwanted != null);
    return news;
  }

  boolean hasNews() {
    return !news.isEmpty();
  }

  /** Only when no letter is waiting, or the lane's own pause would look like the others'. */
  private void review() {
    long nowNanos = post.nanos();
    if (nowNanos - reviewedNanos < REVIEW_NANOS) {
      return;
    }
    reviewedNanos = nowNanos;
    List<String> members = post.nodes();
    members.forEach(this::lineTo);
    for (Line line : List.copyOf(lines.values())) {
      lapses += line.review(nowNanos) ? 1 : 0;
      if (line.isDead() && members.contains(line.node)) {
        open(line.node, true);
      } else if (line.isDead()) {
        lines.remove(line.node);
      }
    }
    flush();
  }

  /** Rises whenever a line's {@link Line#lapses} do. */
  long lapses() {
    return lapses;
  }

  long nanos() {
    return post.nanos();
  }
}
