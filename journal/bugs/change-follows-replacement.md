# Words for one person went to other people, after a colleague's change

**Found by** models testing the console.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Her change to an alert for one person became a correction of a colleague's replacement for everyone | The draft moved on to whatever had replaced its alert, after the audiences were compared | It moves only to a version for the same people. Otherwise a change becomes a new alert, and a correction can only be begun again |
| "Yes, use mine" sent it to someone whom she had picked and given up | Putting her audience back left the hidden controls as they were | The person is cleared, and a mix is put back as the original had it |
| By reading: an edit that gave a scheduled correction its own audience added those people to the original's | The edit kept its place in the original's line | It leaves the line, as such a correction does |
| By reading: a correction could name an alert by its id from before an edit that she had not seen, if her own login had made the edit | That allowance ignored `seen` | It does not |

**Cost.** None.

**Test.** Four steps of the console's `colleagues.test.js`, from "a change for one person does not become", and `an_edit_that_*` in `worker/tests/corrections.rs`.
