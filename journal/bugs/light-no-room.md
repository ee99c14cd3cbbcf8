# N66: slow readers shut out a light reader who was 30 pages behind

**Found** by a model testing the guards. With the 128 MiB of room held by slow connections, every replica told a returning light
reader that it was busy, for as long as they stayed.

**Cause.** Any reply over 16 KiB was refused when there was no room. A phone's least step is 32 pages, or 17.5 KB at the city's
pace, and its widest fetch has 22 KB of sums.

**Fix.** What a reader cannot ask for less of needs no room: one run of digests, or one query's sums. Longer answers are cut to one
run when the room is full. Cutting to 16 KiB would not do, since phones take fewer than 32 pages for a source that lags.
Keeping part of the room for networks that hold little was set aside, because a few hundred addresses would fill that too.

**Cost.** A light connection may hold about 22 KB of its own at the city's pace, where it held 16.

**Test.** `with_no_room_a_reader_gets_one_run_at_a_time_and_its_widest_fetch` in `crates/serve/tests/light.rs`.
