# A block is a switch, and every act names one person

## The problem

Up to 0.7.0 a block covered a stretch of the federation's time, and alerts in that stretch were dropped. So the phone had to date each press of Block and each alert, with clocks that may be wrong.
[That rule](when-a-block-begins.md) took 556 lines. Three of its bugs stayed open, and for one it was proved that no rule could be right. One tap in the app lost alerts for good.

On a shared phone the status listed enrolments, and each command worked out people in its own way. Leave went by roster entry or took everyone, Block went by the member's answers, and "You have left" went by organizer. The app grouped them a fourth way.

## Blocks

| Option | Outcome |
| --- | --- |
| Mend the dates | [Three patches](../experiments/phone-rules/README.md) each cured one bug and caused another |
| A switch that drops what is read | Weighed on paper. A phone that is behind would lose alerts from before the block |
| A switch, and a second inbox | Weighed on paper. Threads, repeats, names and deletion would each have to look in two places |
| **A switch, and a mark on alerts in the one inbox** | Chosen. Blocked alerts get the same deletion and age limit with no new code |

The cost is that a block goes by when an alert is read. One that was sent before the block and read during it is among the blocked alerts. One that was sent during it and read afterwards is shown. Neither is lost.

A correction passes only while something that it corrects is in the inbox. Passing corrections of deleted alerts too would leave her no way to silence an organizer who goes on correcting one alert.
A correction can be read before its original. If the original then reaches the inbox, the correction follows it there, or the wrong text would stand alone.

Release 0.7.0 stored alerts that it could not yet judge. The upgrade treats them as just read.

## People

`keeper/household.rs` is now the only place that groups enrolments into people. The status lists its result, and Block and Leave change the same enrolments. An act that names nobody is refused if there are several people.

The unit is the roster entry, and not the member's answer to "Is this Ana?". That answer may be wrong, and a wrong one must not opt a housemate out. Someone who really has two entries sees two rows.
"Delete all alerts" spans organizers, where the member is never asked who is who. It goes by name there, unless two people of one organizer share that name.

A leave now records its enrolment. The phone also keeps the hash of each slip whose reply it posted or heard accepted, and refuses that slip once she has left.
It does not refuse one whose reply she was to carry and that it never heard accepted, since the organizer may print that same slip again. Nor does it know slips that she left before the upgrade. In both cases the reply waits, and the organizer sees that the slip was answered again.
