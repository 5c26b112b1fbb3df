package io.cutwatch.benchmarks.forms;

/** The sizes at which each form is played: a small one, and that with one or two things changed. */
enum Shape {
  SMALL,
  PROCESSES,
  KEYS,
  /** The small size at ten times the age. */
  AGE,
  HOT,
  /** Only the program's own messages spread news. */
  QUIET,
  LAG,
  BACKLOG,
  RESTARTS;

  Size of(Size small) {
    Size wide = small.withProcesses(10 * small.processes());
    return switch (this) {
      case SMALL, AGE -> small;
      case PROCESSES -> wide;
      case KEYS -> small.withKeys(10 * small.keys());
      case HOT -> wide.withKeys(3);
      case QUIET -> wide.withChatter(0);
      case LAG -> wide.withLag(500);
      case RESTARTS -> wide.withRestarts(5);
      case BACKLOG -> wide.withPages(2_000);
    };
  }

  /** Lets the play come of age, and returns what it costs in the next so many milliseconds. */
  Play.Cost measure(Play play, long millis) {
    play.next((this == AGE ? 19 : 1) * millis + 4L * play.service.size.lagMillis());
    return play.next(millis);
  }
}
