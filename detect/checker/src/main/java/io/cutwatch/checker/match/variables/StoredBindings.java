package io.cutwatch.checker.match.variables;

import io.cutwatch.checker.index.Hashes;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.scratch.Scratch;
import java.util.Objects;

/**
 * Keeps the values of some variables in scratch: for each, its timeline + 1 (or 0) and its text.
 */
final class StoredBindings {
  private final RunIndex run;
  private final Scratch scratch;
  private final int[] variables;

  StoredBindings(Shard shard, int[] variables) {
    run = shard.run();
    this.variables = variables;
    scratch = shard.scratch();
  }

  long wordsFor(Binding binding) {
    long words = 0;
    for (int variable : variables) {
      words += 1 + Scratch.wordsFor(textOf(binding, variable));
    }
    return words;
  }

  long hash(long seed, Binding binding) {
    long hash = seed;
    for (int variable : variables) {
      hash = Hashes.of(hash + processOf(binding, variable), textOf(binding, variable));
    }
    return hash;
  }

  void write(long address, Binding binding) {
    long at = address;
    for (int variable : variables) {
      String text = textOf(binding, variable);
      scratch.set(at, processOf(binding, variable));
      scratch.setText(at + 1, text);
      at += 1 + Scratch.wordsFor(text);
    }
  }

  /** False if the values do not fit those that the binding has; then undo. */
  boolean read(long address, Binding into) {
    long at = address;
    for (int variable : variables) {
      int process = (int) scratch.get(at) - 1;
      String text = scratch.getText(at + 1);
      if (!into.bindText(variable, text)
          || (process >= 0 && !into.bindProcess(variable, run.numbered(process)))) {
        return false;
      }
      at += 1 + Scratch.wordsFor(text);
    }
    return true;
  }

  private static String textOf(Binding binding, int variable) {
    return Objects.requireNonNull(binding.text(variable));
  }

  private static int processOf(Binding binding, int variable) {
    Timeline process = binding.process(variable);
    return process == null ? 0 : process.number() + 1;
  }
}
