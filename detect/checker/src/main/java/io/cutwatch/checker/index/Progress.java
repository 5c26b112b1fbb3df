package io.cutwatch.checker.index;

/**
 * The news of how far some histories have been read. It holds once all rows of the pass have been
 * listed.
 *
 * <pre>
 * entry:  timeline, the bytes read, the bytes tried; then its {@link RecordState}
 * </pre>
 */
final class Progress {
  private static final int READ = 1;
  private static final int TRIED = 2;
  private static final int STATE = 3;

  private Progress() {}

  static void write(Draft draft, RecordState history, long readBytes, long triedBytes) {
    int at = draft.extend(STATE);
    draft.words[at] = history.number();
    draft.words[at + READ] = readBytes;
    draft.words[at + TRIED] = triedBytes;
    history.writeTo(draft);
  }

  /** Call while no task runs. */
  static void takeIn(Draft section, RunIndex run) {
    if (section.size == 0) {
      return;
    }
    long[] words = section.words;
    var state = new RecordState(run.tables().indexed, 0);
    var counts = new ByteCounts(run.tables(), true);
    for (int at = 0; at < section.size; at += STATE + RecordState.WORDS) {
      int timeline = (int) words[at];
      state.moveTo(timeline);
      state.copyFrom(words, at + STATE);
      counts.moveTo(timeline);
      counts.reach(words[at + READ], words[at + TRIED]);
      run.frontier().readThrough(timeline, state.known());
      run.tables().mirror(timeline);
      run.upheavals().grew(timeline);
    }
  }
}
