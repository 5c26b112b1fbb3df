package io.cutwatch.load.tidewater;

/** How the service's own messages travel. Probes, spools, shippers and nodes are real in both. */
public enum Transport {
  /** A thread for each process, and a TCP connection for each pair that talks. */
  SOCKETS,
  /** A few threads step all processes, and messages pass in memory after a simulated delay. */
  MEMORY
}
