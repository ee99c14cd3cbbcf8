# A field or a value could not be renamed to another spelling

**Found by** a model testing [the same fix for groups](group-cannot-be-respelled.md).

**How it showed.** `org rename field lang Lang` and `org rename value lang espanol Español` were refused.

**Cause.** A renaming led from one key to another, and each pair has one key.

**Fix.** Either may be renamed to its own key. A heading that stands for the id, the name or groups is stored with no spelling, and its refusal says so. Another spelling in a list's heading or in `add --field` still only finds the field.

**Test.** `a_field_and_a_value_can_be_renamed_to_another_spelling`.
