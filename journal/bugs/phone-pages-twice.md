# N105: the whole read after `WAITING` reported pages twice

**Found by** a model checking its record of requests.

**How it showed.** `Page` events began again from a multiple of 2,048.

**Cause.** The cursor also stood for what the app had been told.

**Fix.** The first page of which it has not been told is stored apart, so that this holds if the read is stopped half way. Only a repair takes it back.

**Cost.** One more row. Pages that 0.4.0 told of can still come again, once.

**Test.** `the_whole_read_after_waiting_tells_of_no_page_twice_even_if_it_is_stopped`.
