# One list of people gave a phone to a newcomer

**Found by** a model testing the clients.

**How it showed.** `POST /people` moved Ana to the id 7 and added Bo under it. Bo got her phone.

**Cause.** Each entry was judged by the roster before the list, and applied to the roster after the entries before it.

**Fix.** A list in which two entries bear on one id gives 409. That also refuses a harmless repeat.

**Test.** `one_list_cannot_give_an_id_to_two_people`.
