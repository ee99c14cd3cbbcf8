# On a rota with long cycles, a long text goes out about twice

**Found** by a model testing the rota as the default. **It is open.**

**How it shows.** With 200 ms rounds and 2 lanes in a cycle of 49 pages, 1,600 characters to one person took 63 s against an estimate of 34, and 3,900 took 187 s against 90. A city's rounds are ten times as long. Nothing was lost.

**Cause, by reading.** Tails go before the head, age past 128 pages, and are queued again. The estimate counts one pass.

**Fix.** None has been tried. There is no test yet.
