# A correction sent braces for a code, or could not send braces at all

**Found by** models that tested the agent.

| How it showed | Cause |
| --- | --- |
| A ballot was corrected with a plain text, and then with `{{Code}}`. Phones showed the braces | The agent and the command each looked only at the version that was named |
| A correction with a literal `{{` and `"merge": false` got 422 | The agent could not tell `false` from no word |

**Fix.** The agent alone decides, from the whole series, and for an edit of a correction too. The command asks it by a preview.
`"merge": false` holds unless all that is in braces are the series' own fields. Release 0.8.0 merged those, and a program that always sends `false` must not begin to send braces for codes.

**Cost.** The command makes one more request if a text has braces and no `--merge`.

**Test.** `so_is_a_later_correction_or_an_edit_of_one_unless_it_says_not_to_and_has_other_braces`.
