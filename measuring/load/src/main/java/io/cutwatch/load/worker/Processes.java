package io.cutwatch.load.worker;

import io.cutwatch.load.tidewater.Tally;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;

/** A worker's processes, on one of the transports. The calls come in this order. */
interface Processes {
  /** Returns the port at which each process can be reached. */
  List<Integer> listen(InetAddress address) throws IOException;

  /** Returns once every process is ready to work. */
  void connect(Map<Integer, InetSocketAddress> addresses) throws IOException, InterruptedException;

  void begin(long beginNanos);

  List<Tally> tallies();

  /** Returns once the probes are closed. */
  void stop() throws InterruptedException;
}
