# `known` covered a binding that the watch forbids

Found by the tester of the tools, a model.

**How it showed.** With `leader@$p AND leader@$other AND $p IN prod-*`, the entry `{other: prod-*}` covered every detection, and the job passed.

**Cause.** `known` exchanged variables if the text of the terms stayed the same, and looked at no constraint but the orders.

**Fix.** `InstanceBindings` goes by the checker's definition of an instance: the bindings that the constraints allow, and that give the same terms. It works on a detection's values, so it shares no code with the checker's search.

**Cost.** A search that takes over 1,000 steps for one entry counts as not known.

**Test.** `BindingsTest`. `KnownTest` holds it to the oracle that judges the checker.
