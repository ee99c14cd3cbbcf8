# A member number that was typed by hand became a flat

**Found** by a model testing the import's fixes, before they were released.

**How it showed.** The roster's ids came from `Flat`. She added Bo under his member number, 2, or changed Cy's id to his. `--only Flat=2` reached Bo and `{{Flat}}` gave 2, before the members' list came and after it.

**Cause.** Any heading that gave ids stood for everyone's id. That is true of `Member no`, and a guess for `Flat`, since nothing says what kind of id she typed.

**Fix.** A column of ids whose heading is no plain one for them is stored as a field from the first list on, as in 0.4.0, and gives nobody a value who has none. The upgrade keeps such copies.
So no copies are made when another list comes. A `Flat` list is about someone who lacks the field only if it has his name, or she gives `--id`.

A new id may be a move or a member number. The edit is refused unless it changes or erases `Flat` too ([old-flat-stays](old-flat-stays.md)). An address follows only to another address.

**Set aside,** on paper:

| Option | Why not |
| --- | --- |
| Give no copy to those who are in the members' list | It takes true flats away where both lists use the same ids |
| Let `Flat` stand for the id until another list comes, and keep only the copies that a list gave | Bo is in flat 2 until then |
| Mark the heading as a field from the start | A roster that is keyed by `Email` is asked about each list with a newcomer |
| Let the copy follow a new id, stay, or go | Wrong for a member number, wrong for a move, and a silent loss |

**Cost.** Such ids are stored twice, and importing such a list again reads the roster once more. Someone who is added by hand has no `Flat` or `Email` until she or a list gives it.
A new id that leaves the flat as it is takes two edits, since an edit cannot tell a value that was confirmed from one that was not looked at.

**Tests.** `someone_who_was_added_by_hand_under_his_member_number_is_given_no_flat`, `a_new_id_is_not_taken_for_a_flat_or_an_address`, `addresses_that_gave_ids_under_0_4_0_stay_a_field`.
