package io.cutwatch.checker.longruns;

import static io.cutwatch.checker.index.Shortcuts.OFF;
import static io.cutwatch.checker.longruns.Seeds.pick;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.MemoryPageFile;
import io.cutwatch.checker.TaskRunner;
import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.causality.Handoffs;
import io.cutwatch.checker.causality.ScannedPasts;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Shortcuts;
import io.cutwatch.checker.index.Thresholds;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Pager;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.ScratchFile;
import io.cutwatch.checker.scratch.SpareMemory;
import java.util.List;
import java.util.SplittableRandom;

/**
 * An index that reads some {@link Traffic}. The seed picks the size of its steps, how late its
 * hosts are, its memory, its tasks, whether it revisits old history, and when it is resized or
 * restored.
 */
final class Indexing {
  private static final int LOOKS = 50;

  final SplittableRandom random;
  final List<Actor> actors;
  RunIndex run;
  Effort effort;
  Handoffs handoffs;

  private final MemoryPageFile pages = new MemoryPageFile();
  private final Traffic traffic;
  private final Shipping shipping;
  private final int ticksPerLook;
  private final boolean walks;
  private final Thresholds thresholds;
  private long walkedTo = 1;
  private ScratchFile file;

  Indexing(long seed, int gaps) {
    random = new SplittableRandom(~seed);
    var choices = new SplittableRandom(seed);
    thresholds =
        Thresholds.USUAL.with(
            new Shortcuts(
                pick(choices, 0, 0, 3, OFF),
                pick(choices, 1, 16, 512, OFF),
                OFF,
                OFF,
                OFF,
                pick(choices, 0, 16, OFF),
                OFF));
    int ticks = pick(random, 3, LOOKS, LOOKS, 4_000);
    ticksPerLook = Math.max(1, ticks / LOOKS);
    traffic = new Traffic(seed, Seeds.kind(seed), pick(random, 4, 20, 100), 40_000, ticks, gaps);
    actors = traffic.actors;
    walks = random.nextBoolean();
    shipping = new Shipping(actors, seed, Seeds.mode(seed), 5, ticks * pick(random, 0, 3, 30) / 50);
  }

  /** Reads it all, and has a look about fifty times, the last when all has been read. */
  void play(Runnable look) {
    int oneRestoreIn = ticksPerLook * pick(random, 10, 50, 1_000);
    start(null);
    for (int[] lengths : traffic.ticks) {
      shipping.ship(lengths, run::offer, run::grew);
      step();
      if (random.nextInt(ticksPerLook) == 0) {
        for (int left = Math.max(1, LOOKS / traffic.ticks.size()); left > 0; left--) {
          look.run();
        }
      }
      if (random.nextInt(oneRestoreIn) == 0) {
        start(file.snapshot(run::save).finishAndSync());
      } else if (random.nextInt(20 * ticksPerLook) == 0) {
        run.resize(anyMemory());
      }
    }
    shipping.shipAll(run::offer, run::grew);
    do {
      step();
      look.run();
    } while (run.hasBacklog());
  }

  void step() {
    TaskRunner runner = anyRunner();
    run.passes().read(runner);
    walk();
    run.review(0);
    // What follows may then meet an index whose encoders are a pass ahead of it.
    run.passes()
        .encodeAhead(
            runner,
            encoding -> {
              run.revisit().readAhead(runner, runner::runAll);
              runner.runAll(encoding);
            });
  }

  private TaskRunner anyRunner() {
    int parallelism = pick(random, 1, 2, 5);
    boolean ahead = random.nextBoolean();
    return new TaskRunner() {
      @Override
      public int parallelism() {
        return parallelism;
      }

      @Override
      public void runAll(List<? extends Runnable> tasks) {
        tasks.forEach(Runnable::run);
      }

      @Override
      public boolean encodesAhead(boolean isBehind) {
        return ahead;
      }
    };
  }

  /** Has old pages built again, as a matcher that is behind would. */
  private void walk() {
    if (walks) {
      Actor.Event event = anyEvent(anyone());
      if (event != null && random.nextInt(20 * ticksPerLook) == 0) {
        walkedTo = event.time();
      }
      long until = run.revisit().walkFrom(walkedTo, walkedTo);
      walkedTo =
          until == Long.MAX_VALUE || random.nextInt(3 * ticksPerLook) > 0
              ? walkedTo
              : Math.max(walkedTo, until);
      run.revisit().read(TaskRunner.inOrder(pick(random, 1, 2)));
    }
  }

  private long anyMemory() {
    return pick(random, 1 << 16, 1 << 19, 32 << 20);
  }

  private RunIndex newIndex(Scratch scratch) {
    return new RunIndex(Base.START, shipping, scratch, anyMemory(), thresholds);
  }

  private void start(byte[] snapshot) {
    file = new ScratchFile(pages);
    Pager pager = file.newPager(1 << 16, new SpareMemory(0));
    if (snapshot == null) {
      run = newIndex(pager.newScratch());
    } else {
      Loader in = new Loader(snapshot);
      assertThat(in.nextInt()).as("pagers").isOne();
      file.load(in);
      run = newIndex(pager.scratch(0));
      run.load(in);
    }
    // Each timeline so gets its actor's number.
    actors.forEach(this::timeline);
    shipping.tellLengths(run::grew);
    effort = new Effort(pager);
    handoffs = new Handoffs(run, effort, new ScannedPasts());
  }

  Timeline timeline(Actor actor) {
    return run.timeline(actor.history());
  }

  Actor anyone() {
    return actors.get(random.nextInt(actors.size()));
  }

  /** One that has been read, mostly a late one; or null. */
  Actor.Event anyEvent(Actor actor) {
    int read = actor.positionAt(timeline(actor).known());
    return read == 0
        ? null
        : actor.events.get(read - 1 - random.nextInt(Math.min(read, pick(random, 1, 10, read))));
  }
}
