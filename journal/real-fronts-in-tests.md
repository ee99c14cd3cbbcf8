# Phones are tested against the real front

**Problem.** The phone's simulation had a front of its own. Its keys survived restarts, it offered a dead partner for 30 s, and it named a silent one as late as the protocol allows.

**Decision.** The simulation runs each replica's real `Front` and `Partner`. A dead replica loses its keys and links, a silent link ends after 6 s, and a liar's frames are altered on their way.

**What it showed,** with the phone and every schedule unchanged:

- Four passing tests failed. One had [lost a page](bugs/false-pruning-skips-a-page.md), two were late, and in one the phone kept returning to a front that blamed its partners.
- Three expected failures passed on their seeds. Other seeds of the schedules failed by up to 53 s.

**Cost.** Six relays now look at their clocks ten times a second, so a schedule takes about 0.7 s of a core. In a run with no fault they do so once a second.
