# Open: a range is taken for a telephone number

**How it shows.** The app makes 950-1200 a link that dials. The text itself is shown as written.

**Why it is open.** It has the form of a local American number, and a number that cannot be tapped costs more than a range that can.

**Test.** `a range is not a number to dial`, which is expected to fail.
