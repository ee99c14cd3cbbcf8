# A rolling restart drove phones to the last relay

**Found by** a model that tested crowds.

**How it showed.** Six relays were restarted one at a time. Each stayed nearly empty for minutes. The last had 3.0 times its share of the phones and 2.1 times its share of the questions, where a city's relay has room for 1.5.

**Cause.** A replica that had broken a phone's connection, or was called silent, came last in her order for three minutes, although it was back within seconds.

**Fix.** She goes back to her own pair once a new key shows that it has restarted. [The design](../going-back-to-her-pair.md) says why forgiving the replica would not have been enough.

**Cost.** A displaced phone asks for keys up to eight times, and makes one more sharing. A dozing phone, a light reader, and one whose front fell silent and did not hang up, stay where they are as before.

**Tests.** `she_goes_back_to_her_pair_soon_after_either_has_restarted`, and three beside it for what she does not forgive.
