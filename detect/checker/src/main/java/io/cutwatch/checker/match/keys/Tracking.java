package io.cutwatch.checker.match.keys;

import io.cutwatch.checker.scratch.Allocator;

/** The parts of a {@link KeyIndex} that {@link Turns} and the {@link HoldLog} stand in front of. */
record Tracking(
    Allocator space,
    Groups groups,
    Tracks tracks,
    Succession succession,
    Deadlines deadlines,
    Clearings clearings,
    Newcomer newcomer) {}
