package io.cutwatch.benchmarks.checker;

import io.cutwatch.checker.scratch.SpareMemory;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.TaskRunner;
import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.PageFile;
import io.cutwatch.checker.causality.Cones;
import io.cutwatch.checker.causality.Handoffs;
import io.cutwatch.checker.causality.ScannedPasts;
import io.cutwatch.checker.causality.Starts;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.scratch.ScratchFile;

/** The product's index and {@link Cones}, with {@link Handoffs} in front or without. */
final class Product implements Way {
  private static final long MEMORY_BYTES = 256 << 20;

  private final RunIndex run;
  private final Cones cones;
  private final Handoffs handoffs;
  private final boolean useHandoffs;
  private final Starts starts;
  private final int[] cut;

  Product(Histories histories, PageFile scratch, boolean useHandoffs) {
    this.useHandoffs = useHandoffs;
    var pages = new ScratchFile(scratch).newPager(MEMORY_BYTES / 8, new SpareMemory(0));
    run = new RunIndex(Base.START, histories::read, pages.newScratch(), MEMORY_BYTES / 2);
    handoffs = new Handoffs(run, new Effort(pages), new ScannedPasts());
    cones = handoffs.cones();
    starts = new Starts(handoffs);
    cut = new int[histories.count()];
    for (int process = 0; process < cut.length; process++) {
      run.timeline(process + 1);
    }
  }

  @Override
  public void read(int[] lengths) {
    for (int process = 0; process < lengths.length; process++) {
      run.grew(process + 1, lengths[process], 0);
    }
    while (run.hasBacklog()) {
      run.passes().read(TaskRunner.INLINE);
    }
    run.review(0);
    if (starts.isCluttered()) {
      starts.clear(cut.length);
      for (int process = 0; process < cut.length; process++) {
        addToCut(process, cut[process]);
      }
    }
  }

  @Override
  public boolean follows(int key, int process, int start, int target, int time) {
    Timeline from = run.numbered(process);
    return useHandoffs
        ? handoffs.follows(from, start, run.numbered(target), time)
        : cones.of(from, start).reaches(run.numbered(target), time);
  }

  @Override
  public void addToCut(int process, int start) {
    cut[process] = start;
    starts.add(run.numbered(process), start);
  }

  @Override
  public boolean cutFollows(int target, int time) {
    return starts.follow(run.numbered(target), time);
  }
}
