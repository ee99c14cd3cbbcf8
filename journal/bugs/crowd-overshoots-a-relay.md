# Open: a relay admits more encrypted readers than it has time for

**Found by** the model that measured [a front's time](../a-fronts-time.md#too-many-phones).

**How it shows.** One core was offered 1.5 times the questions that it can answer. For the first 36 s new pages took up to 19.1 s, and up to 15 s for phones of other fronts. It then settled at about 3.5 s, and refused the rest.
One cause has been mended since, but the run was not repeated. Twice the load was never tried.

**Cause.** A front learns that it is full only from two slow pages. We had guessed that taking a phone in costs so much that the load could not overshoot meanwhile, but it grew by 10,000 questions in three pages.

**Untried cure.** Limit how much the load may grow from one page to the next, by how long the last page took.

**Test.** None yet. It depends on what the arithmetic costs, and the simulation of fronts counts jobs and not their time.
