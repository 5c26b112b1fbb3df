/** The HTTP server and its routes. */
package io.cutwatch.server.http;
