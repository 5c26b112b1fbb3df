# Headroom, with one way of reading

## The question

At 0.5.0 three nodes of 8 cores held 9M messages a second, six 12M and twelve 15M, and at 22M twelve collapsed. History is now
[read in one way](one-way-in.md), and [encoded beside the shards](no-barrier.md). What do three, six and twelve nodes hold now? And what bounds a
spread run: the encoding that every node repeats, the stores, or matching? That decides whether the stores should encode.

One machine cannot say, since twelve nodes need 96 cores and their service 20 more. The smallest cluster that answers it has twelve machines of 8 cores for the nodes,
and four for the service. The runs of three and six nodes share them, side by side.

The first runs showed idle cores and costly steps. The same question is asked again of the build that followed, on the same cluster.
