/**
 * Sends the spools of one host to the stores, and frees them once they are confirmed.
 *
 * <p>{@code Shipper} gives the {@code Dispatcher} a thread and a network. At each tick a {@code
 * StreamWriter} copies what is new in each {@code Shipment} into a page, and sends it on the links
 * that the {@code Router} chose. {@code RunShipping} finds a run's histories, and tells the ledger
 * about them.
 */
package io.cutwatch.shipper;
