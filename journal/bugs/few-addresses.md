# K24, what is left: nearly all phones behind five addresses or fewer

**Found** by a model that tried its own fix for shared addresses on other crowds. **Open**, and as bad in 0.4.0.

One network counts for a thirty-second of the link unless five others ask as much. So with fewer, a relay sees a fill of a few percent, moves nobody and never lowers the pace.
Once more is asked than the link carries, we infer, all of them count as greedy, the link idles for a third of the time, and phones that dial again keep it so.

| Late pages with 1; 2; 4 addresses, of 2,400 phones | Before the new lead-ins | Now |
| --- | --- | --- |
| A third return, and one relay of 12 is silent | About 26,000 each | About 26,000 to 28,000 |
| A third return from a night away | 0; 15; 0 | 0; 13; 0 |
| Dozing phones, with no fault | 9; 25; 25 | 0; 0; 38 |
| Dozing phones, with one relay silent | 37; 208; 133 | 140; 283; 62 |

**Tried:** credit in proportion to a network's feeds, at a quarter of their rate. The last row became 0; 0; 45, but a night's return behind one address collapsed, with 21,000 late. It was undone.

Then, for the first row until 26 s after the return:

| Rules | Late pages with 1; 2; 4; 5 addresses |
| --- | --- |
| As now | Not run; not run; 4,658; not run |
| Large networks' phones are asked to move from an overfull relay | 1,503; not run; 4,528; not run |
| Nobody is greedy while small networks take under a tenth of the link | 0; 0; 97; 436 |
| Both | 0; 0; 79; 414 |

That confirms the inference, and was undone too. It is no cure, and on any quiet relay one client could then keep the link full, which [cost committees half of their rounds](../returning-phones.md#a-greedy-client-stopped-the-rounds).
The rest needs the pace to fall for four addresses, and a relay cannot tell those from one client that has four.

**Test:** `phones_that_return_are_never_late_behind_four_addresses`, an expected failure.
