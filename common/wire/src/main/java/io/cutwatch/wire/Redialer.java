package io.cutwatch.wire;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a link to each of some addresses. The wait before another dial grows while nobody answers,
 * and is partly random, so that those who lost a store together do not come back together.
 */
public final class Redialer<T extends DialledLink> {
  private static final long FIRST_WAIT_MILLIS = 200;
  private static final long MAX_WAIT_MILLIS = 1_000;
  private static final long NOT_WAITING = Long.MAX_VALUE;

  private final class Entry {
    T link;
    long waitMillis;
    long upAtMillis = clock.millis();
    long dialAtMillis = NOT_WAITING;

    Entry(Address address) {
      link = dial.apply(address);
    }

    void redialIfDue() {
      upAtMillis = link.isUp() ? clock.millis() : upAtMillis;
      if (link.isClosed() && dialAtMillis == NOT_WAITING) {
        long doubled = Math.min(MAX_WAIT_MILLIS, 2 * waitMillis);
        waitMillis = Math.max(FIRST_WAIT_MILLIS, link.wasAnswered() ? 0 : doubled);
        dialAtMillis = clock.millis() + random.nextLong(waitMillis / 2, waitMillis);
      } else if (clock.millis() >= dialAtMillis) {
        dialAtMillis = NOT_WAITING;
        link = dial.apply(link.address);
      }
    }
  }

  private final Clock clock;
  private final Function<Address, T> dial;
  private final SplittableRandom random;
  private final Map<Address, Entry> entries = new LinkedHashMap<>();
  private List<T> links = List.of();

  /** The name, of the host or member that dials, only seeds the waits. */
  public Redialer(String name, Clock clock, Function<Address, T> dial) {
    this.clock = clock;
    this.dial = dial;
    this.random = new SplittableRandom(name.hashCode());
  }

  /** Dials what is due, and closes the links to any other address. Call it every so often. */
  public void keep(Collection<Address> wanted) {
    for (T link : links) {
      if (!wanted.contains(link.address)) {
        entries.remove(link.address);
        link.close();
      }
    }
    wanted.forEach(address -> entries.computeIfAbsent(address, Entry::new));
    List<T> latest = new ArrayList<>(entries.size());
    for (Entry entry : entries.values()) {
      entry.redialIfDue();
      latest.add(entry.link);
    }
    links = latest;
  }

  /** The latest link to each address, whether or not it is up. */
  public List<T> links() {
    return links;
  }

  /** For how long an address has been wanted, with no link to it up. */
  public long downMillis(Address address) {
    Entry entry = entries.get(address);
    return entry == null || entry.link.isUp() ? 0 : clock.millis() - entry.upAtMillis;
  }

  /** Whether a link to an address has ended or was refused, and none has come up since. */
  public boolean hasFailed(Address address) {
    Entry entry = entries.get(address);
    return entry != null && !entry.link.isUp() && (entry.link.isClosed() || entry.waitMillis > 0);
  }

  /** The link to an address, if it is up. */
  public @Nullable T upTo(Address address) {
    Entry entry = entries.get(address);
    return entry != null && entry.link.isUp() ? entry.link : null;
  }
}
