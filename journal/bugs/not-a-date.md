# N48: a zero date, or any three numbers, opted someone out

**Found by** a model testing imports.

**How it showed.** `00/01/00` and `22:00-07:00` cut phones off.

**Cause.** Dates were told by counting numbers.

**Fix.** `dates.rs` wants a day that exists, and knows each program's zero with two digits too. A listed word may have only a date after it, so "no (asked 3/5/2030)" is now a bad row.

**Test.** `a_placeholder_opts_nobody_out_and_a_real_date_does`.
