package io.cutwatch.ledger;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes news on to any number of listeners. One that fails stops nothing. */
public class Listeners implements LedgerListener {
  private static final Logger LOG = LoggerFactory.getLogger(Listeners.class);

  private final List<LedgerListener> listeners = new CopyOnWriteArrayList<>();

  public void add(LedgerListener listener) {
    listeners.add(listener);
  }

  public void remove(LedgerListener listener) {
    listeners.remove(listener);
  }

  @Override
  public void runChanged(String run) {
    tell(listener -> listener.runChanged(run));
  }

  @Override
  public void detectionsAdded(String run) {
    tell(listener -> listener.detectionsAdded(run));
  }

  @Override
  public void clusterChanged() {
    tell(LedgerListener::clusterChanged);
  }

  private void tell(Consumer<LedgerListener> news) {
    for (LedgerListener listener : listeners) {
      try {
        news.accept(listener);
      } catch (RuntimeException e) {
        LOG.error("A listener of the ledger failed", e);
      }
    }
  }
}
