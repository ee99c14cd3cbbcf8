# Deleting her correction took a housemate's text

**Found by** a model testing the clients.

**How it showed.** Ben wrongly answered that he was Ana. She deleted a correction that only she got, and his own text was gone for good.

**Cause.** A deletion took all that the correction replaced for one *person*, which rests on the member's answer alone.

**Fix.** It takes only what came for the same entry of the roster. The rest stays, marked as corrected until the answer changes, even if it comes later. Hiding it would have kept a text that she believed erased.

**Cost.** Someone who really has two entries may have to delete twice. A correction from before ids had stems still takes both, since nothing could mark the other afterwards.

**Test.** `deleting_her_correction_takes_his_text_only_if_it_came_for_him_too`.
