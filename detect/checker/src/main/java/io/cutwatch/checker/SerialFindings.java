package io.cutwatch.checker;

import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import java.util.List;

/** Lets one shard at a time through to a receiver that is not thread-safe, but for look-ups. */
record SerialFindings(Findings receiver) implements Findings {
  @Override
  public boolean fits(Detection detection) {
    return receiver.fits(detection);
  }

  @Override
  public synchronized boolean hasRoom() {
    return receiver.hasRoom();
  }

  @Override
  public synchronized boolean hasRoom(String watch) {
    return receiver.hasRoom(watch);
  }

  @Override
  public boolean isCommitted(String watch, String instance) {
    return receiver.isCommitted(watch, instance);
  }

  @Override
  public synchronized void detected(Detection detection) {
    receiver.detected(detection);
  }

  @Override
  public synchronized void detected(String arming, Detection detection) {
    receiver.detected(arming, detection);
  }

  @Override
  public synchronized void concluded(Conclusion conclusion) {
    receiver.concluded(conclusion);
  }

  @Override
  public List<Gap> gapsOfCommitted(String watch, String instance) {
    return receiver.gapsOfCommitted(watch, instance);
  }
}
