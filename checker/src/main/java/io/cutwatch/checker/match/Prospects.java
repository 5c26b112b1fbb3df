package io.cutwatch.checker.match;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.scratch.HashIndex;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;
import java.util.List;
import java.util.Objects;

/**
 * The instances that were proposed but could not be decided at once, in scratch.
 *
 * <pre>
 * prospect:  low half of the id, is pending, four words for {@link Agenda}, parts,
 *            each part's place, then for each variable its timeline + 1 (or 0) and its text
 * </pre>
 */
final class Prospects {
  private static final int PENDING = 1;
  static final int AGENDA = 2;
  private static final int PART_COUNT = 6;
  private static final int PLACES = 7;

  private final RunIndex run;
  private final Scratch scratch;
  private final Pattern pattern;
  private final HashIndex index;

  Prospects(RunIndex run, Pattern pattern) {
    this.run = run;
    this.pattern = pattern;
    scratch = run.scratch();
    index = new HashIndex(scratch);
  }

  long find(Instance instance) {
    return index.find(instance.idHigh(), prospect -> scratch.get(prospect) == instance.idLow());
  }

  long create(Instance instance, Binding binding, int parts) {
    int variables = pattern.variables().size();
    long words = (long) PLACES + parts;
    for (int i = 0; i < variables; i++) {
      words += 1 + Scratch.wordsFor(Objects.requireNonNull(binding.text(i)));
    }
    long prospect = scratch.allocate(Arena.INSTANCES, words);
    scratch.set(prospect, instance.idLow());
    scratch.set(prospect + PART_COUNT, parts);
    long at = prospect + PLACES + parts;
    for (int i = 0; i < variables; i++) {
      Timeline process = binding.process(i);
      String text = Objects.requireNonNull(binding.text(i));
      scratch.set(at, process == null ? 0 : process.number() + 1);
      scratch.setText(at + 1, text);
      at += 1 + Scratch.wordsFor(text);
    }
    index.add(instance.idHigh(), prospect);
    return prospect;
  }

  Binding binding(long prospect) {
    Binding binding = new Binding(pattern);
    long at = prospect + PLACES + scratch.get(prospect + PART_COUNT);
    for (int i = 0; i < pattern.variables().size(); i++) {
      String text = scratch.getText(at + 1);
      binding.bindText(i, text);
      if (scratch.get(at) != 0) {
        binding.bindProcess(i, run.numbered((int) scratch.get(at) - 1));
      }
      at += 1 + Scratch.wordsFor(text);
    }
    return binding;
  }

  boolean isPending(long prospect) {
    return prospect != NULL && scratch.get(prospect + PENDING) != 0;
  }

  long place(long prospect, int part) {
    return scratch.get(prospect + PLACES + part);
  }

  /** Makes it pending, to go on from where these parts are. */
  void suspend(long prospect, List<TrackedIntervals> parts) {
    scratch.set(prospect + PENDING, 1);
    for (int i = 0; i < parts.size(); i++) {
      scratch.set(prospect + PLACES + i, parts.get(i).from());
    }
  }

  void close(long prospect) {
    if (prospect != NULL) {
      scratch.set(prospect + PENDING, 0);
    }
  }

  void save(Saver out) {
    index.save(out);
  }

  void load(Loader in) {
    index.load(in);
  }
}
