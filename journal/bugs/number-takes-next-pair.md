# Open: a number that is written in pairs takes the next two digits

**Found** by a model that tested the app. "+34 612 34 56 78 10 minutes before" dials a number that ends in 10.

**Cause.** The app does not know how long each country's numbers are. After a long group it doubts a short one, but among pairs nothing tells.

**The untried cure** is a library that knows those lengths, which would be most of the app's size.

**Test.** "a number that is written in pairs does not take the next word's digits", which is expected to fail.
