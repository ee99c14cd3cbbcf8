# One code for all that a leave ends

A leave code filled 100 of a sealed reply's 112 bytes, so each enrolment took a post. Relays [saw the burst](bugs/leave-posts-in-a-burst.md), and an agent could [have one code without the other](bugs/reply-between-leaves.md).

A joint code has one signature, on a three-byte name for each enrolment. The agent already has the member's key, so eight bytes of it find her. That leaves room for 11 names.
A name matches another enrolment of the same phone at most once in 1.5 million leaves. It begins with a day of 0, which no older code has, so stores and drops keep their formats.

| Weighed on paper | Why not |
| --- | --- |
| A larger sealed reply | Every drop and fetch grows, and phones of 0.6.0 stand out |
| A short MAC for each enrolment | The thief of an agent's store could make one |
| The old code, with unsigned names in its spare bytes | An agent of 0.6.0 would read the first. But such a thief could add a housemate |
| "End all that this phone has" | It would end an enrolment that she made afterwards, if it came late |

An agent of 0.6.0 ignores a joint code. The first design relied on agents being upgraded before phones, and a model testing it lost a leave: the federation upgrades the app for everyone at once.
So a phone of 0.7.0 made one only after a notice had shown that the agent reads it, by the kind "safety" in place of "vote". That signal was deleted once older agents no longer had to work.
