package io.cutwatch.store.disk;

import io.cutwatch.wire.Clock;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Spaces out the retries of a kind of disk work, and logs only when it starts or stops failing. */
public final class DiskHealth {
  private static final Logger LOG = LoggerFactory.getLogger(DiskHealth.class);
  private static final long RETRY_MILLIS = 500;

  private final String work;
  private final Clock clock;
  private @Nullable String problem;
  private long retryAtMillis;

  public DiskHealth(String work, Clock clock) {
    this.work = work;
    this.clock = clock;
  }

  public void failed(IOException failure) {
    if (problem == null) {
      LOG.warn("The store cannot {}, and will keep trying: {}", work, failure.toString());
    }
    problem = "cannot " + work + ": " + failure.getMessage();
    retryAtMillis = clock.millis() + RETRY_MILLIS;
  }

  public void succeeded() {
    if (problem != null) {
      LOG.info("The store can {} again", work);
    }
    problem = null;
  }

  public boolean isResting() {
    return clock.millis() < retryAtMillis;
  }

  public @Nullable String problem() {
    return problem;
  }
}
