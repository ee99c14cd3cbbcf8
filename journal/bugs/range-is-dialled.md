# A tap dialled a wrong number, or opened another page

**Found** by models that tested the app, and that read other programs' bug reports.

| The alert had | A tap led to | Cause |
| --- | --- | --- |
| "Rents of 950-1200" | 9501200 | It has the form of a local number |
| "(718) 555-0142", with a no-break space | 5550142 | Only ASCII separated digits, so a piece passed for a whole |
| "Apt 12 212-555-0142" | 122125550142 | Any 9 to 12 digits that began with a short group were a number |
| An address, and then a Chinese comma and more words | A page that does not exist | An address ended only at a space |

**Fix.** Whatever has an end in doubt stays text. Spaces and dashes are made plain before the search, each in its own place. A number is not a link if digits beside it could be more of it, and a flat's number is taken out first. A local number needs a word such as "call" before it, unless its last part begins with a zero.
An address ends at any mark outside ASCII. It stays text if that is a dash or an apostrophe with a letter after it, or if it runs into a script that has no spaces.

**Cost.** "Office: 867-5309", and addresses with Chinese in them, can no longer be tapped.

**Tests.** The last four in the app's `browser/tappable.test.js`.

**A bug in the first fix,** which a model found by testing it. An address was cut at a degree sign or a no-break hyphen, and the second half of a name could become a link to another site. Any mark with a letter or a digit straight after it now leaves the end in doubt, unless it is a sentence's. [Numbers in pairs](number-takes-next-pair.md) were mended later.
