# Signals that OpenTelemetry never shows

## Problem

No propagator is called for a response, for a stream's later messages, or for a Kafka record that is read by index. A correct lock service was therefore a false alarm, with only a count beside it.

## Options

| Option | Outcome |
| --- | --- |
| One doubt as the request leaves | Too early. A release between the request and the response is later than the doubt, and would be reported |
| A doubt when the client's span ends | On paper: that is not ordered with the program's reading of the response, and an unsampled span has no end |
| A module of the agent for each client library | Does nothing without the agent |
| **From the first moment that such a signal may come, a doubt before each change of a flag and each stamp** | Chosen: `Probe.acceptLostFromNowOn` |

It had been refused while a doubt spoiled the whole run. Now a doubt is a gap only where a match depends on it, and overlaps in real time are still reported.

The price is one more record for each change and stamp, and that such a process turns every other match into a gap. So the doubt starts only where the signal is possible: not for a sampled publication, and at a server only for
gRPC and WebSocket calls. A user who stamps those signals in another way turns it off.

## What remains, and why

Each pair leaves the same records.

| Limit | One execution | The other |
| --- | --- | --- |
| a copied Kafka batch | the program copies two records, and raises a flag for the first | it raises the flag because there are two |
| a plain HTTP request, after its headers | the server acts on the end of a body that was written after a release | the body was whole when the request was stamped |

The first is received as a whole, which can raise no false alarm. A doubt for the second would follow every request to every server, one-way flows included.
