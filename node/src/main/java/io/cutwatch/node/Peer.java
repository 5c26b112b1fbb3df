package io.cutwatch.node;

import io.cutwatch.model.WatchProgress;
import java.util.List;

/** What one node can say from its own state, without asking any other. It throws if it cannot. */
interface Peer {
  /** A history as far as this node has it. */
  record Held(long history, String process, long length, long aliveMicros) {}

  NodeHealth health();

  /** Empty if the node is not checking the run. */
  List<WatchProgress> progress(String run);

  List<Held> histories(String run);

  byte[] read(String run, long history, long offset, int length);
}
