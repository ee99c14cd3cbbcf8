# N19: an alert to a list read back as its first three people

**Found by** models testing the send path and public reports of other products.

**How it showed.** GET, a change of text and PUT dropped all but three recipients.

**Cause.** The row kept three names, to stay small, and the status gave them as the whole audience.

**Fix.** The row keeps 1,000 in their order, and the status adds the rest from the recipients. An edit whose `to` is what GET gives keeps the audience, so someone who has left or a group that is gone does not refuse it.

**Cost.** A page of alerts ends early once it names 100,000 people.

**Test.** `worker/tests/whole.rs`: `a_list_of_people_reads_back_whole_and_can_be_written_back`.
