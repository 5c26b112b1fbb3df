/**
 * Keeps copies of histories, and learns from other stores which bytes are confirmed.
 *
 * <ul>
 *   <li>{@code StoreServer} gives the {@code Store} a thread, a {@code Disk} and a network.
 *   <li>Writing: a {@code ShipperSession} brings the pages of a {@code Stream}, and the {@code
 *       WriteAheadLog} syncs them. Confirmed pages go to a {@code Partition}, which has them in a
 *       {@code Memtable} and then in a {@code Segment}.
 *   <li>Reading: a {@code Mirror} gives a checker all of a run, wherever it is stored. What it had
 *       to fetch stays for a while in {@code FetchedBytes}.
 *   <li>Upkeep: {@code Recovery} at a start, the {@code Repairer} for missing bytes, the {@code
 *       Scrubber} for damage, and {@code Surplus} for copies that belong elsewhere.
 * </ul>
 */
package io.cutwatch.store;
