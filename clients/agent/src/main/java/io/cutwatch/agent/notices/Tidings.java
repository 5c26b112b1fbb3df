package io.cutwatch.agent.notices;

/**
 * A stamp, with a list of what is new in it.
 *
 * @param process its maker's {@link News} id
 * @param counts pairs of an origin and its count, for those that have risen since the last told
 * @param isListed if not, too many have risen, and there are no counts
 */
record Tidings(long process, long[] counts, boolean isListed, byte[] stamp) {}
