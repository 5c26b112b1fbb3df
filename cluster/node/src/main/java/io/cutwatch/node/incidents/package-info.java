/** Groups a run's detections into incidents. It is worked out from the ledger, and never stored. */
package io.cutwatch.node.incidents;
