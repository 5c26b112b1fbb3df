package io.cutwatch.model;

/**
 * New bytes of many histories of one run, as a host shipped them together. Piece {@code i} is
 * {@code lengths[i]} bytes from {@code starts[i]} in {@code bytes}, and belongs at {@code
 * offsets[i]} of history {@code histories[i]}. Nobody changes the arrays, so any number of readers
 * may keep them.
 *
 * @param aliveMicros for each piece, a wall time at which its process was alive and its history
 *     went no further than the piece, or 0
 */
public record Pieces(
    int count,
    long[] histories,
    long[] offsets,
    int[] starts,
    int[] lengths,
    long[] aliveMicros,
    byte[] bytes) {}
