# `notify --run` ended before a detection that was still arriving

Found by the tester of the operator's tools, a model, on real programs.

**How it showed.** An unrelated host had been abandoned, and a healthy host had a backlog. `notify --run` exited with 0, and `report --wait` with 3, before the detection in that backlog.

**Cause.** A history counted as silent if its process had not been sighted for 10 s. A backlog brings no sighting until its last piece.

**Fix.** A history is silent only once it has also been watched for 10 s and has not grown.

**Cost.** Beside an abandoned host, a wait for a history that is really silent now takes 10 s.

**Test.** `SignsOfLifeTest`.
