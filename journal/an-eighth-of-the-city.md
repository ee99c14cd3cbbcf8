# An eighth of the city on separate machines

## The question

[The run with every phone](the-whole-city.md) failed because 25,000 phones choked the link that they shared, and it costs 22 core-hours a minute. One machine can show that choke with 600 phones, but not what a relay's kernel and a real round trip add to a crowd's return.
So the question for separate machines is this. With the same 25,000 phones behind each link, and the same 12,500 on each relay, do all get the citywide alert in time, and come back from a restart of every relay with nothing lost?

An eighth of the city is the smallest cluster that keeps both loads and still has several shards on each relay.
