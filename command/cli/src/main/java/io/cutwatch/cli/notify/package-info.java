/** Hands detections to a command or a webhook. */
package io.cutwatch.cli.notify;
