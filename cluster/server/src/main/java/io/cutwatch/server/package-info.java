/**
 * One member of a cluster. {@code Node} assembles it from a {@code NodeConfig}, and {@code
 * Membership} gets it into the cluster.
 */
package io.cutwatch.server;
