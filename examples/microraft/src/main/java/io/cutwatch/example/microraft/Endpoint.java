package io.cutwatch.example.microraft;

import io.microraft.RaftEndpoint;
import java.io.Serializable;

/** A member's name and its port on loopback. */
record Endpoint(String name, int port) implements RaftEndpoint, Serializable {
  static Endpoint parse(String text) {
    int colon = text.indexOf(':');
    return new Endpoint(text.substring(0, colon), Integer.parseInt(text.substring(colon + 1)));
  }

  @Override
  public Object getId() {
    return name;
  }

  @Override
  public String toString() {
    return name + ":" + port;
  }
}
