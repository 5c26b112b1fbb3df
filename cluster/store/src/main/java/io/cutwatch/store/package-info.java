/**
 * Keeps copies of histories, and learns from other stores which bytes are confirmed.
 *
 * <ul>
 *   <li>{@code StoreServer} gives the {@code Store} a thread, a disk and a network.
 *   <li>Writing: a {@code ShipperSession} brings the pages of a {@code Stream}, and the {@code
 *       WriteAheadLog} syncs them. Confirmed pages go to {@code partitions}.
 *   <li>Reading: a checker reads a {@code mirror}, and a {@code JoinedRead} fetches what is
 *       elsewhere, with a {@code RemoteRead} for each store.
 *   <li>Upkeep: {@code Recovery} at a start, the {@code Repairer} for missing bytes, the {@code
 *       Scrubber} for damage, and {@code Surplus} for copies that belong elsewhere.
 * </ul>
 */
package io.cutwatch.store;
