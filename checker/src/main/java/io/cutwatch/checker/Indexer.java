package io.cutwatch.checker;

import io.cutwatch.checker.index.LocalIndex;
import io.cutwatch.checker.indexer.Desk;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Snapshot;

/**
 * Indexes the histories of a spread run that one node holds, and answers lanes' letters about them.
 *
 * <p>Like a {@link Checker}, it has no thread, clock or file of its own, is not thread-safe, and
 * must be discarded if a call throws.
 */
public final class Indexer {
  /** Takes letters to lanes. They stay in order, but any may be lost. */
  public interface Replies {
    void send(long asker, byte[] letter);
  }

  private final Scratch scratch;
  private final LocalIndex run;
  private final Desk desk;

  public Indexer(HistorySource source, PageFile file, long memoryBytes, Replies replies) {
    scratch = new Scratch(file, memoryBytes / 3);
    run = new LocalIndex(source, scratch, memoryBytes - memoryBytes / 3);
    desk = new Desk(run, replies);
  }

  /**
   * Goes on from a checkpoint. Tell it again how long the histories are.
   *
   * @throws RuntimeException if the checkpoint is unusable; start afresh then
   */
  public static Indexer restore(
      byte[] checkpoint, HistorySource source, PageFile file, long memoryBytes, Replies replies) {
    Indexer indexer = new Indexer(source, file, memoryBytes, replies);
    Loader in = new Loader(checkpoint);
    indexer.scratch.load(in);
    indexer.run.load(in);
    return indexer;
  }

  /** As {@link Checker#historyGrew}. */
  public void historyGrew(long history, long confirmedLength, long aliveMicros) {
    run.grew(history, confirmedLength, aliveMicros);
    desk.changed(run.timeline(history));
  }

  /** The asker is any number that names one lane's connection. */
  public void asked(long asker, byte[] letter) {
    desk.asked(asker, new Loader(letter));
  }

  public void askerGone(long asker) {
    desk.close(asker);
  }

  /**
   * Reads and answers a little, and returns whether there is more to do at once. Call it after
   * letters or growth, and every few milliseconds.
   */
  public boolean step(long nowNanos) {
    return desk.step(nowNanos);
  }

  /** As {@link Checker#snapshot}. */
  public Snapshot snapshot() {
    return new Snapshot(scratch, run::save);
  }

  public void checkpointStored() {
    scratch.checkpointStored();
  }
}
