/**
 * For adapters that keep a flag for who owns something, and pass a stamp from each owner to the
 * next through a store. It uses only the probe's public calls.
 */
package io.cutwatch.probe.ownership;
