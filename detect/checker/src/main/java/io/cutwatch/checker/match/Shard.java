package io.cutwatch.checker.match;

import io.cutwatch.checker.causality.Handoffs;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.scratch.Scratch;

/**
 * All that the watches of one task may write to. Shards share only the index, which none of them
 * changes, so each can run on a thread of its own.
 */
public record Shard(RunIndex run, Scratch scratch, Effort effort, Handoffs handoffs) {
  public static Shard of(RunIndex run, Scratch scratch) {
    var effort = new Effort(scratch);
    return new Shard(run, scratch, effort, new Handoffs(run, effort));
  }
}
