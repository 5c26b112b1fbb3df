package io.cutwatch.checker.lane;

import io.cutwatch.checker.Post;
import io.cutwatch.checker.causality.Cones;
import io.cutwatch.checker.causality.Handoffs;
import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.Heard;
import io.cutwatch.checker.index.Interest;
import io.cutwatch.checker.index.Outline;
import io.cutwatch.checker.index.Ripeness;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.letters.Item;
import io.cutwatch.checker.letters.Topic;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.model.RunFacts;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** A run as a lane sees it: outlines of all histories, and whatever else it asks the indexers. */
public final class LaneIndex extends RunIndex {
  private static final long RECOUNT_NANOS = 2_000_000_000;

  /** Their events fit in one letter, unless keys and notes are very long. */
  private static final int BLOCKS_AT_ONCE = 256;

  private final Switchboard switchboard;
  private final Asker asker;
  private final Subscriptions subscriptions;
  private final BlockCopies blocks;
  private final Cones cones;
  private final Forecaster forecaster;
  private final Horizon horizon;
  private final Ripeness ripeness = new AsFetched();
  private @Nullable RunFacts comingFacts;
  private long recountNanos;

  public LaneIndex(Post post, Scratch scratch, long cacheBytes) {
    super(scratch);
    switchboard = new Switchboard(this, post);
    asker = new Asker(switchboard, effort());
    subscriptions = new Subscriptions(switchboard, cacheBytes);
    blocks = new BlockCopies(cacheBytes);
    cones = new Cones(() -> new AskedCone(this, asker), Suspects.CONES);
    forecaster = new Forecaster(this, asker, cones);
    horizon = new Horizon(switchboard);
    recountNanos = post.nanos() - RECOUNT_NANOS;
  }

  public Handoffs handoffs() {
    return new Handoffs(cones, forecaster::order);
  }

  @Override
  protected Timeline newTimeline(long history, int number) {
    return new AskedTimeline(this, history, number, asker, blocks);
  }

  /** That a history is lost or whole means little until the lane knows what there is of it. */
  @Override
  public void setFacts(RunFacts facts) {
    comingFacts = facts;
    if (facts.finished()) {
      switchboard.close();
    }
  }

  @Override
  public boolean isFinishing() {
    return switchboard.isClosing() && !facts().finished();
  }

  private boolean isReadyFor(RunFacts facts) {
    return (switchboard.isSurveyed() || (!facts.finished() && facts.losses().isEmpty()))
        && facts.losses().stream()
            .map(RunFacts.Loss::history)
            .allMatch(history -> history == null || switchboard.isSurveyed(history));
  }

  @Override
  public boolean read(boolean busy, long nowNanos) {
    Queue<Switchboard.Mail> news = switchboard.news();
    subscriptions.review(switchboard.nanos());
    for (Switchboard.Mail mail = news.poll(); mail != null; mail = news.poll()) {
      Loader in = mail.rest();
      take(mail.first(), in, mail.line());
      while (in.hasMore()) {
        take(Item.read(in), in, mail.line());
      }
    }
    horizon.beginStep(nowNanos);
    if (comingFacts != null && isReadyFor(comingFacts)) {
      super.setFacts(comingFacts);
      comingFacts = null;
    }
    return false;
  }

  private void take(Item item, Loader in, Line line) {
    boolean news = item != Item.LAGGING;
    switch (item) {
      case EVENTS -> news = subscriptions.readEvents(in, line.translation, this);
      case LAGGING -> subscriptions.readLagging(in);
      case OUTLINE -> {
        var timeline = (AskedTimeline) numbered(line.translation.timeline(in.nextInt()));
        boolean vouched = in.nextBoolean();
        if (Outline.read(timeline, in, line.translation) && vouched) {
          timeline.vouchedBytes = timeline.supply().readBytes();
        }
      }
      case HEARD -> {
        long heard = line.translation.readHeard(in, 0);
        frontier().heardElsewhere(Heard.timeline(heard), Heard.time(heard));
      }
      case PING -> line.echoed = in.nextLong();
      case SURVEYED -> line.surveyed = in.nextBoolean() == switchboard.isClosing();
      default -> throw new IllegalStateException("an indexer cannot send " + item + " as news");
    }
    if (news) {
      changed();
    }
  }

  @Override
  public long catchUp(long nanos) {
    return horizon.reach(nanos);
  }

  @Override
  public boolean endStep() {
    horizon.endStep();
    switchboard.flush();
    boolean foresaw = forecaster.workOut();
    if (foresaw) {
      horizon.restart();
    }
    return foresaw || switchboard.hasNews();
  }

  @Override
  public boolean hasBacklog() {
    return comingFacts != null || all().stream().anyMatch(each -> isAhead((AskedTimeline) each));
  }

  private static boolean isAhead(AskedTimeline timeline) {
    return timeline.supply().unreadBytes() > 0
        || timeline.vouchedBytes < timeline.supply().readBytes()
        || timeline.waiting.stream().anyMatch(cursor -> cursor.fetchedThrough < timeline.known());
  }

  @Override
  public boolean isLevel() {
    return comingFacts == null && switchboard.isSurveyed() && subscriptions.isLevel();
  }

  /** Whoever asks for this shows the flags' counts too, so they are brought up to date. */
  @Override
  public long lagBytes() {
    if (switchboard.nanos() - recountNanos >= RECOUNT_NANOS) {
      recountNanos = switchboard.nanos();
      switchboard.tellAll(Item.RECOUNT);
    }
    return super.lagBytes()
        + all().stream().mapToLong(each -> unfetched((AskedTimeline) each)).sum();
  }

  private static long unfetched(AskedTimeline timeline) {
    return timeline.waiting.stream()
        .filter(cursor -> cursor.behind)
        .mapToLong(cursor -> timeline.eventsAfter(cursor.fetchedThrough))
        .max()
        .orElse(0);
  }

  @Override
  public EventCursor follow(Timeline timeline, long after, Interest interest) {
    return subscriptions.create((AskedTimeline) timeline, after, interest);
  }

  @Override
  public void expectBlocks(long[] points) {
    for (int from = 0; from < points.length; from += BLOCKS_AT_ONCE) {
      List<Question> questions =
          Arrays.stream(points, from, Math.min(points.length, from + BLOCKS_AT_ONCE))
              .mapToObj(this::questionFor)
              .filter(Objects::nonNull)
              .toList();
      if (!questions.isEmpty()) {
        asker.send(Topic.BLOCK_AT, 0, questions);
        asker.await();
      }
    }
  }

  private @Nullable Question questionFor(long point) {
    return ((AskedTimeline) numbered(Heard.timeline(point))).events().lacking(Heard.time(point));
  }

  @Override
  public void await(Timeline timeline) {
    subscriptions.hurry((AskedTimeline) timeline);
  }

  @Override
  public Ripeness ripeness() {
    return ripeness;
  }

  /** A lane cannot see what events refer to. Its cursors say what they lack instead. */
  private static final class AsFetched implements Ripeness {
    @Override
    public boolean isRipe(Timeline timeline, long time) {
      return true;
    }

    @Override
    public boolean isAllRipe() {
      return true;
    }

    @Override
    public boolean isOverdue() {
      return false;
    }
  }
}
