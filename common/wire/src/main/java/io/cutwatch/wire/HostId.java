package io.cutwatch.wire;

import java.util.List;

/**
 * A host, as runs wait for it. A name alone will not do: a machine that is rebuilt or cloned keeps
 * its name, but cannot say what the other's spool holds.
 *
 * @param spool the id that its shipper drew for the spool root, or {@link #UNKNOWN_SPOOL}
 */
public record HostId(String name, long spool) {
  /** Of a host that a user named, that ships one run only, or that an older release registered. */
  public static final long UNKNOWN_SPOOL = 0;

  /**
   * The name of a played trace's host is this, a hyphen and more, in every release. Its shipper
   * does not register, so only that name tells the cluster that it may be shipping.
   */
  public static final String PLAYER = "trace";

  public static boolean mayShipUnregistered(String name) {
    return name.startsWith(PLAYER + '-') || name.contains('/' + PLAYER + '-');
  }

  public static HostId named(String name) {
    return new HostId(name, UNKNOWN_SPOOL);
  }

  /** As users know them: each name once. */
  public static List<String> names(List<HostId> hosts) {
    return hosts.stream().map(HostId::name).distinct().toList();
  }
}
