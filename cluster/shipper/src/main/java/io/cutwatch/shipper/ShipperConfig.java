package io.cutwatch.shipper;

import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to start a shipper.
 *
 * @param host its name in the ledger. Runs wait for each spool root that ships under the name
 * @param stores where one or more of the cluster's stores listen; see {@link Address#store}
 * @param onlyRun if given, it ships this run alone and does not register with the cluster, so the
 *     caller must name {@code host} when it starts the run
 */
public record ShipperConfig(
    String host,
    Path spoolRoot,
    List<Address> stores,
    @Nullable Credential credential,
    @Nullable String onlyRun) {}
