# A person's form took a scheduled alert's field away

**Found by** a model testing the console's Send page. Moving her `Flat` to `Home` raised no question, and she did not get the alert.

It is [agent-merge-field-taken-unasked](agent-merge-field-taken-unasked.md), which has the cause, the fix and the tests.
