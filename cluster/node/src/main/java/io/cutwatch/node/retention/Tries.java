package io.cutwatch.node.retention;

import java.util.concurrent.Executor;
import java.util.concurrent.locks.Lock;

/** What a node's tries at one run's bases, and at its trims, have in common. */
abstract sealed class Tries permits BaseTries, Trims {
  /**
   * {@code turn} is held while history is read, so that many runs do not fill the heap together.
   */
  record Shared(
      Retainer.Parts parts, Executor background, Lock turn, Claims claims, Activity activity) {}

  final Retainer.Parts parts;
  final Executor background;
  final Lock turn;
  final Claims claims;
  final Activity activity;
  final Precedence precedence;

  Tries(Shared shared) {
    parts = shared.parts;
    background = shared.background;
    turn = shared.turn;
    claims = shared.claims;
    activity = shared.activity;
    precedence = new Precedence(parts);
  }
}
