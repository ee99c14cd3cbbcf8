# The console asked whom a correction was for, and hid the choices

**Found by** a model testing the console. She edited a scheduled correction, a colleague changed its audience, and "Yes, use mine" left "Choose who it is for" with nothing to choose from.

**Cause.** The choices were hidden for every edit of a correction, even after the console had taken the draft off "As before".

**Fix.** They are hidden only while it is "As before".

**Test.** "she can choose again" in `holders.test.js`.
