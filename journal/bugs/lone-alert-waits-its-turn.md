# In a city, a lone alert is not saved within 10 s (open)

**Found by** a model comparing the documents. Promise 5 gives an alert to one person 10 s, and the city's replays at the whole pace give it 40 to 50 s. `lantern check` has too few organizers to show that.

**Cause.** Every column has a fixed owner, so that nobody can tell who is sending.

**Why no rota can mend it.** The city's uplinks carry 22 columns of 204 bytes to each phone every 2 s. That is 110 columns in 10 s, for 300 organizers. Narrower columns would give each of them 75 bytes, where a short text with its proof and one record takes about 155.

**What was tried.** A committee of relays gave the columns to those who asked. It met the 10 s, but its members could together learn who was sending. It is in [experiments/committee](../../experiments/committee). The light pace meets the 10 s too, by trusting a majority of replicas not to collude.

**Test.** `every_organizer_of_a_city_has_a_turn_for_a_lone_alert_within_10_s` is expected to fail.
