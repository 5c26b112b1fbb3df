package io.cutwatch.checker.index;

import io.cutwatch.checker.HistorySource;
import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.model.RunFacts;

/** An index of histories whose bytes this node can read. */
public final class LocalIndex extends RunIndex {
  private static final int BACKLOG_CHUNKS = 64;

  /** Reading far ahead of a busy watch would push its blocks out of memory. */
  private static final int BACKLOG_CHUNKS_WHILE_BUSY = 8;

  private static final int HISTORIES_PER_SCALE = 2048;

  private final Base base;
  private final HistorySource source;
  private final BlockCache cache;
  private final Summaries summaries;
  private final Intake intake = new Intake(this);

  public LocalIndex(HistorySource source, Scratch scratch, long cacheBytes) {
    this(Base.START, source, scratch, cacheBytes);
  }

  /** It reads a prelude in place of each history's bytes before the base. */
  public LocalIndex(Base base, HistorySource source, Scratch scratch, long cacheBytes) {
    super(scratch);
    this.base = base;
    this.source = base.over(source);
    cache = new BlockCache(cacheBytes);
    summaries = new Summaries(scratch, effort());
  }

  /** So many bytes of a history are confirmed. */
  public void grew(long history, long confirmedLength, long aliveMicros) {
    intake.grew(history, base.length(history, confirmedLength), aliveMicros);
  }

  /** Call once, after any checkpoint has been loaded. */
  public void takePreludes() {
    base.cutoffs().forEach(cutoff -> grew(cutoff.history(), 0, 0));
  }

  @Override
  public void setFacts(RunFacts newFacts) {
    super.setFacts(base.apply(newFacts));
  }

  @Override
  public Base base() {
    return base;
  }

  @Override
  public boolean read(boolean busy, long nowNanos) {
    // A step has a cost for each history, which a large run spreads over more reading.
    int scale = 1 + all().size() / HISTORIES_PER_SCALE;
    intake.read(scale * (busy ? BACKLOG_CHUNKS_WHILE_BUSY : BACKLOG_CHUNKS), nowNanos);
    return intake.hasBacklog();
  }

  @Override
  public boolean hasBacklog() {
    return intake.hasBacklog();
  }

  @Override
  public Ripeness ripeness() {
    return intake.ripeness();
  }

  @Override
  public boolean isLevel() {
    return !intake.hasBacklog();
  }

  @Override
  public EventCursor follow(Timeline timeline, long after, Interest interest) {
    return new BlockCursor(timeline, after == 0 ? 0 : timeline.positionAt(after));
  }

  @Override
  protected Timeline newTimeline(long history, int number) {
    return new IndexedTimeline(this, history, number);
  }

  @Override
  public IndexedTimeline timeline(long history) {
    return (IndexedTimeline) super.timeline(history);
  }

  @Override
  public IndexedTimeline numbered(int number) {
    return (IndexedTimeline) super.numbered(number);
  }

  Summaries summaries() {
    return summaries;
  }

  HistorySource source() {
    return source;
  }

  BlockCache cache() {
    return cache;
  }
}
