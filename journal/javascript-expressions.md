# Reading logs with their users' expressions

ShiViz users write JavaScript expressions. The commonest has `(?<clock>{.*})`, which `java.util.regex`
refuses.

| option | 12,567 events, cold | 125,670 events, warm | dialect |
| --- | --- | --- | --- |
| `java.util.regex`, with the brace escaped by hand | 0.18 s | 0.09 s | needs a translator of our own, for braces, `[^]`, `[` in a class, `\s` and `_` in group names |
| Joni 2.2.10, ECMAScript syntax | | | refuses `(?<host>`: "undefined group option" |
| Rhino 1.9.2 | 1.0 s | 1.6 s | JavaScript itself |

Joni was the first guess for a fast library, and cannot read a single ShiViz expression in that syntax.
We chose Rhino although it is 18 times slower than the JDK. A translator that is slightly wrong misreads
a log silently, the largest public log that we have takes 2 s in all, and Rhino counts its steps, which
gives a limit on backtracking that does not depend on the machine's load. Only a check of a log loads it.

## One event, several changes

A probe changes one flag at a time, and a log's event may change several. Lowering before raising is the
obvious order, and gives a false alarm for `NOT x@a AND NOT y@a` when an event swaps the two. No fixed
order suits every watch, so the order is derived from the watches, and a conflict is refused.

## Missing events

A flag after a gap is unknown, but a history can only say that all of a process's flags are unknown.
Waiting until each is set again would keep most hosts in the gap for good, since a keyed flag is never
wholly known. Playing an unknown flag as false can only hide a match, unless a watch negates it. So a host
leaves its gap as soon as its negated flags are known.

## The limit on backtracking

The first limit lent a search 20 steps for each character left in the file. That was wrong both ways: it
refused GoVector's own expression on 19 MB of ordinary text between two events, and took 15 s to refuse a
hopeless one on a 287 MB log. Now a search that runs long goes on line by line, and each line that it
passes earns it more steps.
