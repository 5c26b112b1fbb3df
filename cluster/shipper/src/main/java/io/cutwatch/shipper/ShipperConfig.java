package io.cutwatch.shipper;

import io.cutwatch.model.Projects;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to start a shipper.
 *
 * @param host its name within the project. Runs wait for each spool root that ships under the name
 * @param project it ships only the runs of this one, which may be {@link Projects#NONE}
 * @param stores where one or more of the cluster's stores listen; see {@link Address#store}
 * @param onlyRun if given, it ships this run alone and does not register with the cluster, so the
 *     caller must name {@code host} when it starts the run
 */
public record ShipperConfig(
    String host,
    String project,
    Path spoolRoot,
    List<Address> stores,
    @Nullable Credential credential,
    @Nullable String onlyRun) {
  public ShipperConfig(
      String host,
      Path spoolRoot,
      List<Address> stores,
      @Nullable Credential credential,
      @Nullable String onlyRun) {
    this(host, Projects.NONE, spoolRoot, stores, credential, onlyRun);
  }
}
