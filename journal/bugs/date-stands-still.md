# A relay's `date` header stayed in the future after its clock was put right

**Found by** a model testing the phone. Three replicas were a day ahead for 5 s, one at a time. Afterwards 9 of 15 phones whose clocks were an hour fast announced a live alert as expired, and said `CUT OFF` in place of `WRONG CLOCK`.

**Cause.** hyper keeps a date for each thread, and renews it only once the clock has passed it. Phones take a majority's dates as proof of whether their own clock is fast.

**Fix.** The relay writes the date itself, as it did for streams. The same script then gave 0 of 15. The first fix missed the light routes, as its tester found.

**Test.** `a_relays_date_goes_back_with_its_clock`.
