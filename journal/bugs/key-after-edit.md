# A repeated key got the id of a later edit

**Found by** a model testing the clients, by reading.

**How it showed.** A script that ran again was given the id of a colleague's edit, which it had never seen and could then change.

**Cause.** A repeat was answered with the alert's present id.

**Fix.** It gets the first id, which still reads the alert. The count of recipients is the present one.

**Cost.** None.

**Test.** `and_after_it_is_edited`.
