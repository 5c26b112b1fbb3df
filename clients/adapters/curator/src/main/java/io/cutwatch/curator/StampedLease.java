package io.cutwatch.curator;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.curator.framework.recipes.locks.Lease;

/** A lease that holds its resource until it is closed. */
final class StampedLease implements Lease {
  private static final Map<Grant, Resource.Hold> OPEN = new ConcurrentHashMap<>();

  private final Lease lease;
  private final Grant grant;

  private StampedLease(Lease lease, Grant grant) {
    this.lease = lease;
    this.grant = grant;
  }

  static Lease of(Lease lease, Resource resource) {
    if (lease instanceof StampedLease wrapped && wrapped.grant.flag().equals(resource.flag())) {
      return lease; // Or one lease would be two holds.
    }
    Grant grant = new Grant(lease, resource.flag(), null);
    if (!OPEN.containsKey(grant)) {
      // It may wait for the server, so it is not computed inside the map.
      Resource.Hold hold = resource.granted();
      OPEN.computeIfAbsent(
          grant,
          absent -> {
            hold.raiseFlag();
            return hold;
          });
    }
    return new StampedLease(lease, grant);
  }

  @Override
  public void close() throws IOException {
    Resource.Hold hold = OPEN.remove(grant);
    if (hold != null) {
      hold.release();
    }
    lease.close();
  }

  @Override
  public byte[] getData() throws Exception {
    return lease.getData();
  }

  @Override
  public String getNodeName() {
    return lease.getNodeName();
  }
}
