package io.cutwatch.checker.index;

import io.cutwatch.checker.TaskRunner;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Takes new history into the index a pass at a time, in two stages. Tasks first encode a pass and
 * divide it by sender, which they can do while the shards read the index. The index then takes it
 * in, while no shard runs. In between, the pass is <em>ahead</em>, and counts as unread.
 */
public final class Passes {
  private final RunIndex run;
  private final Intake intake;

  /** The readers of the pass that is ahead, if one is. */
  private List<HistoryReader> ahead = List.of();

  /** While tasks change the intake, what was unread before; otherwise negative. */
  private long unreadAtStart = -1;

  private long records;
  private long recordsOfLast;

  Passes(RunIndex run, Intake intake) {
    this.run = run;
    this.intake = intake;
  }

  /** Takes in the pass that is ahead or, with none, encodes one first. */
  public void read(TaskRunner tasks) {
    if (ahead.isEmpty() && intake.hasBacklog() && !tasks.encodesAhead(false)) {
      encode(tasks, tasks::runAll);
    }
    takeIn(tasks);
  }

  /**
   * Has the next pass encoded, if that is worth while. Call it only once the last has been taken
   * in.
   *
   * @param runner runs the tasks, which may be none, beside any that only read the index
   */
  public void encodeAhead(TaskRunner tasks, Consumer<List<Runnable>> runner) {
    if (intake.hasBacklog() && tasks.encodesAhead(intake.unreadBytes() > intake.passBytes())) {
      encode(tasks, runner);
    } else {
      runner.accept(List.of());
    }
  }

  private void encode(TaskRunner tasks, Consumer<List<Runnable>> runner) {
    unreadAtStart = intake.unreadBytes();
    List<Runnable> encoding = intake.beginPass(tasks.parallelism());
    ahead = intake.cursors.readers();
    runner.accept(encoding);
    intake.endPass();
    unreadAtStart = -1;
  }

  /** Takes in the pass that is ahead, if one is. */
  public void takeIn(TaskRunner tasks) {
    if (ahead.isEmpty()) {
      return;
    }
    List<HistoryReader> pass = ahead;
    ahead = List.of();
    run.addNamedTimelines();
    pass.forEach(HistoryReader::updateTimelines);
    List<ChangeList> changes = new ArrayList<>();
    pass.forEach(reader -> reader.moveChangesTo(changes));
    List<Runnable> chores =
        List.of(() -> run.changes().add(changes), () -> pass.forEach(HistoryReader::startBlocks));
    recordsOfLast = run.log().endPass(pass, chores, tasks);
    records += recordsOfLast;
    run.changed();
  }

  /** About how many records the next step will take in, even if it is to read nothing new. */
  public long recordsAhead() {
    return ahead.isEmpty() ? 0 : recordsOfLast;
  }

  boolean hasBacklog() {
    return unreadAtStart >= 0 || !ahead.isEmpty() || intake.hasBacklog();
  }

  long unreadBytes() {
    return unreadAtStart >= 0
        ? unreadAtStart
        : intake.unreadBytes() + ahead.stream().mapToLong(HistoryReader::bytes).sum();
  }

  /** How many receives and events have been taken in since this checker was made or restored. */
  long records() {
    return records;
  }
}
