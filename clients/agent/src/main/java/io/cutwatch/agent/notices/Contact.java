package io.cutwatch.agent.notices;

import java.net.InetSocketAddress;

/**
 * Where another agent takes datagrams.
 *
 * @param time on the client's clock, when it greeted or began to connect. A server sends it back,
 *     so that the client can tell what was meant for an earlier connection with the same ends.
 */
record Contact(InetSocketAddress address, long time) {}
