# Open: a folded copy stays silent when the one that stood for it is corrected

**How it shows.** A member of two organizers gets a desk's warning from both. The first then corrects her copy, say to "Not our street". The second's copy still stands and is listed as unread, but it has no notification.
If the phone reads all three in one step, as in a backlog, the app raises only the correction, and the warning never rings.

**Cause.** Whether a copy rings is settled as it comes. The app raises nothing for an alert that is already corrected, and withdraws what it has raised for one.

| Option, on paper | Against |
| --- | --- |
| Ring for every copy that a correction lets go | A desk's own correction comes by one organizer first, so the outdated text would ring after the right one |
| Ring only if the correction has no credit, and so is the organizer's own | It mends the honest case. A dishonest organizer keeps the credit, and a member who has read the warning hears it again |

**Test.** `a_copy_rings_if_the_one_that_stood_for_it_is_corrected_before_she_hears_of_it`, which is expected to fail.
