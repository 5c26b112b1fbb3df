package io.cutwatch.api;

import io.cutwatch.model.Act;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * All that a user can ask of the debugger, be it a cluster or a node in this process. Thread-safe.
 *
 * <p>A change is durable when its call returns, and every later call sees it. A refused request
 * throws {@link BadInputException}; one that the debugger could not serve throws {@link
 * DebuggerException}.
 *
 * <pre>{@code
 * debugger.startRun("nightly", RunStart.watching(watches));
 * try (Subscription live = debugger.follow("nightly", 0, System.out::println)) {
 *   runTheApplication();
 *   debugger.finishRun("nightly", RunFinish.of(roster));
 *   debugger.awaitVerdicts("nightly", Duration.ofMinutes(1));
 * }
 * Report report = debugger.report("nightly", 10);
 * }</pre>
 */
public interface Debugger extends AutoCloseable {
  /** The most detections in a page, or under one watch of a report. */
  int MAX_PAGE = 10_000;

  /** The most bytes that one {@link #readHistory} returns. */
  int MAX_READ_BYTES = 8 << 20;

  void startRun(String run, RunStart start);

  /** Says that the application has ended, so that the hosts list their histories. */
  void finishRun(String run, RunFinish finish);

  List<RunInfo> runs();

  /** Deletes a run's histories and findings. Its name cannot be used again. */
  void deleteRun(String run);

  /** Adds all of the watches or none. Each covers the run from its start. */
  void addWatches(String run, List<WatchSpec> watches);

  List<WatchSpec> watches(String run);

  void removeWatch(String run, String watch);

  /**
   * Checks a watch afresh, for intervals that had not ended by then. Its detections stay, and what
   * happened while it was armed is still detected, however late its history arrives.
   *
   * @param sinceMicros null for now, by the node's clock
   */
  void rearmWatch(String run, String watch, @Nullable Long sinceMicros);

  /** Declares, for good, that something which the run waits for will never arrive. */
  void abandon(String run, Abandon what);

  /**
   * Reports on every watch, with at most {@code detectionsPerWatch} of its first detections. Once
   * the run has finished, these have the wall-clock verdicts that were unknown when they were made.
   */
  Report report(String run, int detectionsPerWatch);

  /**
   * A page of detections in the order of their sequence numbers. An empty page is the last.
   *
   * @param watch null for all watches
   */
  List<Reported> detections(String run, @Nullable String watch, long afterSequence, int limit);

  /**
   * Up to so many incidents of each watch, of those that have a detection after a sequence number.
   * One call does a bounded amount of work; {@link Incidents#of} repeats it.
   */
  Incidents incidents(String run, long afterSequence, int perWatch);

  /**
   * Waits until the run has finished, every host has listed its histories (or been abandoned), and
   * every watch has been checked against all of them.
   *
   * @return false if the time ran out first
   * @throws DebuggerException if the checkers keep failing
   */
  boolean awaitVerdicts(String run, Duration timeout);

  /**
   * Hands over each detection after {@code afterSequence} (0 for all): once, in order, one at a
   * time, on another thread.
   */
  Subscription follow(String run, long afterSequence, Consumer<Reported> subscriber);

  /**
   * What happened around a detection. It reads only that part of the run.
   *
   * @param processes in a wide cut, those to show in detail before any others
   */
  Explanation explainDetection(String run, long sequence, List<String> processes);

  /** How often each part of a watch held, and what kept them apart in a recent near miss. */
  Explanation explainWatch(String run, String watch);

  Status status();

  /** The stages of some of the latest detections, while the run is being checked. */
  List<Timing> timings(String run);

  /** The run's histories, as far as they are confirmed. */
  List<StoredHistory> histories(String run);

  /**
   * The sorted names of the processes that have a history, be it stored, listed or lost. Those are
   * all once every host has listed its own.
   */
  List<String> processes(String run);

  /** The same, but refused if there is none, or a loss may hide one whose name is unknown. */
  List<String> seenRoster(String run);

  /** Reads confirmed bytes of a history: exactly {@code length}, up to {@link #MAX_READ_BYTES}. */
  byte[] readHistory(String run, long history, long offset, int length);

  /** Writes a finished run as one file. If a node fails meanwhile, the file may lack its end. */
  void export(String run, OutputStream out) throws IOException;

  /** What stands for the start of each history that has been trimmed. Mostly there is none. */
  List<Prelude> preludes(String run);

  /** A page of those for the detections after {@code afterSequence}. An empty page is the last. */
  List<Recheck> rechecks(String run, long afterSequence);

  /**
   * Leaves a host whose shipper is away out of the runs that start from now on. It is a host again
   * once its shipper returns. Runs that have started still wait for it.
   */
  void forgetHost(String host);

  /**
   * Takes a node out of the cluster, and returns once its copies and its vote are elsewhere. A node
   * gets in by being started with the order to join.
   */
  void removeMember(Address node);

  /** What would be lost if a node whose leave was refused were removed now. */
  Shortage shortage(Address node);

  /**
   * Gives that up for good, as gaps, after which the leave can be repeated. It is refused if more
   * would be lost by now than was shown.
   */
  void acceptLoss(Address node, Shortage shown);

  /** Makes the issued credential with this id count no more, for good. */
  void revoke(String credential);

  /** Who deleted, removed, abandoned, forgot or revoked what, oldest first. */
  List<Act> acts();

  @Override
  void close();
}
