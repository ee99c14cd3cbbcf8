# A number that was written in pairs took the next two digits

**Found** by a model that tested the app. "+34 612 34 56 78 10 minutes before" dialled a number that ends in 10. A long group did the same, as in "+44 20 7946 0018 100 places".

**Cause.** The app doubted a short last group only after a long one.

**Fix.** A number stays text if it is long enough to be whole without its last group. That is ten digits with a dialling code, nine with a leading zero, and otherwise eight. Ten countries whose numbers have twelve digits are excepted at that length. A library of every country's lengths would have been most of the app's size.

That first left `+49 170 123 45 67` and `0532 123 45 67` as text, which a model that tested the fix pointed out. Germany's mobiles now count among the numbers of twelve digits. A number that ends in groups of three, two and two is also dialled where its sentence ends, since no word follows for the last pair to count.

**Cost.** Some long numbers in short groups cannot be tapped in the middle of a sentence. `0532 123 45 67` is one, since `0532 123 45` is a whole Swedish number. A number that is shorter than those lengths, as in a few small countries, can still take a following pair.

**Tests.** "a number that is written in pairs does not take the next word's digits", and the one after it.
