# A voter would not vote for those who were seated while it was down

Found by the developer, a model, while reading Ratis's handlers.

**How it showed.** One of three voters was down while two more were seated. It came back after the other two had stopped. Three intact voters of five elected nobody.

**Cause.** Ratis votes only for candidates in its own list of voters. Raft asks for votes to be given without looking at that list.

**Fix.** A stranger whose log is better is passed to Ratis under the voter's own name, so the vote is stored as spent. `OwnVote` gives each term's vote either to one stranger or to the voter's own candidacy.

**Cost.** None.

**Test.** `MissedVotersTest` and `LateMessagesTest.oneStrangerWithABetterLogGetsTheVoteOfATerm`.
