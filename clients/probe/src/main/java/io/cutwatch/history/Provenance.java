package io.cutwatch.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.UUID;

/**
 * Where a history was written, which says whose wall clock its times are from. A host's name will
 * not do: containers that share a clock have different names, and cloned machines the same.
 *
 * @param machine a hash of the kernel's boot id
 * @param spool tells the spool root from others on that machine
 * @param bootMicros the wall clock less the monotonic one, which changes only when the clock is set
 */
public record Provenance(long machine, long spool, long bootMicros) {
  /** Two readings of one clock's {@link #bootMicros} differ by far less. */
  private static final long READING_ERROR_MICROS = 500;

  /** Among the keys of hosts, stands for any history that has only its host's name. */
  public static final long ANY_NAMED_HOST = 0;

  /** For a history that has only its host's name. */
  public static Provenance named(String host) {
    return new Provenance(
        UUID.nameUUIDFromBytes(host.getBytes(UTF_8)).getMostSignificantBits(), 0, 0);
  }

  /** A key that the histories of one host share. */
  public long host() {
    return machine * 31 + spool;
  }

  /** Whether it may be from a host with one of these keys. */
  public boolean isAmong(List<Long> hosts) {
    return hosts.contains(host()) || (spool == 0 && hosts.contains(ANY_NAMED_HOST));
  }

  /** Whether one shipper has both. Other hosts' clocks then do not matter to them. */
  public boolean isSameHost(Provenance other) {
    return host() == other.host();
  }

  /** Whether both read one clock, which nobody set between the two readings. */
  public boolean sharesClock(Provenance other) {
    return machine == other.machine
        && Math.abs(bootMicros - other.bootMicros) <= READING_ERROR_MICROS;
  }
}
