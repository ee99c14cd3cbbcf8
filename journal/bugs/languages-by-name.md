# Open: a desk's languages are matched by name

**How it shows.** A follower's member whose language is `Spanish` does not get the desk's text for `es`. She gets the main text.

**Why it is open.** The values of a field are the organizer's own words, and a table of names would be a guess.

**Test.** `a_desks_text_for_es_reaches_a_member_who_reads_spanish`, which is expected to fail.
