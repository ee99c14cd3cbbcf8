# A group cannot be renamed to another spelling of its name

**Found** by a model testing the commands of 0.6.0.

**How it showed.** `org rename group north North` is refused. So is `BlockA` to `Block A`, now that [spaces do not count](user-values-keep-spaces-and-zeros.md). Renaming it twice, by way of another name, works.

**Cause.** A renaming leads from one key to another, and these two have the same key.

**Fix.** A group may be renamed to its own key. That renaming gives the spelling until someone has it, and the roster then goes by hers. [Fields and values](field-cannot-be-respelled.md) came later.

**Test.** `a_group_can_be_renamed_to_another_spelling`.
