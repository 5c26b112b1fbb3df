package io.cutwatch.store;

import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How to start a store.
 *
 * @param member this node's id in the cluster's view; a directory may be reused under a new id
 * @param listen with port 0, any free port
 */
public record StoreConfig(
    String member, Path directory, Address listen, @Nullable Credential credential) {}
