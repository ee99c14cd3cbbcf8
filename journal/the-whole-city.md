# Every phone in the city

## The question

Lantern had never run with more than [300,000 of its 2,000,000 phones](where-the-time-goes.md#with-the-cure). One machine cannot hold them: they need about 400 busy cores for the phones alone, and a process here may open 20,000 files.
So the question for separate machines is this. With all 2,000,000 phones live, each on its own connection, does the citywide alert take 12 s or less, and do the phones all come back from a restart of every relay with nothing lost?

One run asks both, since starting the machines and letting the phones in is most of its cost. The alert goes at second 0. All relays are killed at second 40 and started at second 50, while lone alerts go on until second 70.

The plan was 125 relays with 16,000 phones each. But all our phones are behind 80 addresses, and such large networks may take only three quarters of a relay's 19,300 connections. So there are 156 relays with up to 13,000 phones each, and 256 shards so that they divide evenly.
