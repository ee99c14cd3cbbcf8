# An inbox for someone in a hurry

## The problem

A model tried the app as a member who is not technical. An unread eviction alert lay below the first screen, under three routine ones, and nothing marked it.
With 31 alerts, the settings were twelve screens down. A normal wait after joining read "Alerts may not reach you", above a code of five lines.

## When an alert is read

| Option | Verdict |
| --- | --- |
| Once it has been on the screen for a while | The app must be left open to hear anything. A phone on a table would mark an eviction as read |
| At a tap anywhere on the card | A tap that only stops a scroll would do it |
| At a tap on a button | Chosen. "Mark all as read" asks first if an urgent one is among them, and on a shared phone asks whose |

An expired or corrected alert is not counted, read or not. The correction of an unread urgent alert takes its place at the top, even if it is not urgent itself.

## Where that is kept

| Option | Verdict |
| --- | --- |
| The browser's `localStorage` | It would outlast the alerts that it names, and could not be written together with them |
| A set of unread alerts in the keeper | The upgrade needs no step. But the command line never marks anything, so its row would grow with every alert, and each path into the inbox must add to it |
| A set of read alerts in the keeper | Chosen. Whatever comes by any path is unread. A whole store without the row is from before it, so all that it had announced is read. In a damaged one nothing is |

## Keeping an urgent alert in sight

Sorting unread urgent alerts first is enough on opening, but not once she has scrolled, or under a long warning. Scrolling for her would move the page under her finger.
So a bar above the tabs shows the first one whose text is off the screen. It is fixed, and so moves nothing. A card that she has just read keeps its place until she changes screens, or a double tap would mark the next one too.

## What must not show

The screens have no addresses, and the count is not in the title. Browsers keep both in a history that they may send to their makers. A `CloseWatcher` gives Android's Back button its usual meaning without that. It has been tried only with the Escape key.

Browsers may look up or connect to a link's host before she follows it, which would tell its owner that the alert had come. So a web address has no `href`, and opens after a question that names the real host.
That costs a second tap, and lets the app say that a link can tell its sender that she read the alert.

`libphonenumber-js` finds numbers better than a pattern does. It needs her country, which the app does not know, and the app has no bundler and no script from elsewhere. The pattern leaves what is in doubt as text, and the dialler shows a number before it calls.

## With many alerts

The app draws 50 cards at a time. With 2,000 alerts from real relays, on two cores that also ran the federation, three openings showed the urgent one in 1.4 to 2.3 s, and a mark took 0.2 to 0.4 s.

## The press that was lost

One console test timed out under load, with nothing sent. A wrong guess was a question about a changed preview. Logging events in 120 runs caught it once: the press was on Send, and the release on the form, because a preview had moved the button in between.
Waiting in the test would have left that to organizers. Both the console and the app now capture the pointer until it leaves the place where the button was.

## The twins that differed

A test has two copies of a browser join different organizers, and compares their requests. Once, one twin asked for version 2 of the directory and the other did not.
The keeper asks for the versions after its own, and its reader brings those too, so it was a race between the reader and the tab. Delaying either twin's tab by 2 s gave the failure in that direction, whichever organizer she joined.
The test now holds the reader back, and then lets it catch up, and demands the exact requests in both states.
