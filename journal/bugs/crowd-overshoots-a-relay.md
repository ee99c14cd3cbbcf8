# Open: a relay admits more encrypted readers than it has time for

**Found by** the model that measured [a front's time](../a-fronts-time.md#too-many-phones).

**How it showed.** One core was offered 1.5 times the questions that it can answer. For the first 36 s new pages took up to 19.1 s, and up to 15 s for phones of other fronts. It then settled at about 3.5 s, and refused the rest.

**Cause.** A front learns that it is full only from slow pages, and the load grew by 10,000 questions in three of them.

**What was gained.** [The door](../a-door-that-keeps-up.md) now all but shuts as soon as pages are 2 s late, where it used to narrow by a twentieth at a time.
We offered 18,000 phones to two relays with a fifth of a core between them, which is over three times what they can serve. For 70 s phones came in, up to 5,900. Of 3,497 notifications to phones that were in, none was late, and the worst took 7.6 s.
The others waited in the queue, on the relays' signed word.

**What is left.** The relays then fell behind, and ended a third of those subscriptions. The door opens fully between two slow pages, so the load creeps up until pages take 5 s.
With six relays on a third of a core, where the mesh alone took half of that, a quarter or more of the notifications to phones that were in came late.

**Untried cure.** Let the window shrink with the time that the last page took, before that is late.

**Test.** None yet. It depends on what the arithmetic costs, and the simulation of fronts counts jobs and not their time.
