package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.causality.Absentees;
import io.cutwatch.checker.causality.Handoffs;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.scratch.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * All that one share of a watch may write to. The scratch is its own, and the rest is its task's.
 * Tasks share only the index, which none of them changes, so each can run on a thread of its own.
 *
 * @param wake gets the share a turn in the next step, should it be asleep
 * @param absentees null unless this is the shard of a scout
 */
public record Shard(
    RunIndex run,
    Scratch scratch,
    Effort effort,
    Handoffs handoffs,
    Runnable wake,
    @Nullable Absentees absentees) {}
