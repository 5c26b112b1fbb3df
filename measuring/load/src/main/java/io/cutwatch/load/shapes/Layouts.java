package io.cutwatch.load.shapes;

import io.cutwatch.load.tidewater.Layout;
import io.cutwatch.load.tidewater.Shape;
import io.cutwatch.load.tidewater.Tidewater;
import io.cutwatch.load.tidewater.Topology;
import io.cutwatch.load.tidewater.Watches;
import io.cutwatch.load.tidewater.Workload;

/** Finds the service that has a workload's shape. */
public final class Layouts {
  private Layouts() {}

  public static Layout of(Workload workload) {
    return workload.shape().isTidewater() ? new Tidewater(workload) : new LockService(workload);
  }

  /** How many watches there are besides the narrow ones. */
  public static int broadWatches(double scale, Shape shape) {
    return shape.isTidewater()
        ? Watches.others(new Topology(scale, shape)).size()
        : (shape == Shape.FLEET ? FleetWatches.broad() : LockWatches.broad(shape)).size();
  }
}
