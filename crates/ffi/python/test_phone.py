"""A member's phone written in Python, on the cluster that `lantern demo` runs. See ../test.sh."""

import os
import queue
import signal
import subprocess
import tempfile
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lantern_ffi import (
    Choice,
    Control,
    Event,
    Kind,
    Listener,
    Phone,
    PhoneError,
    Reads,
    Standing,
    Who,
)

LANTERN = os.environ["LANTERN"]
TIMEOUT_S = 90
TEXT = "Reunión a las siete — اجتماع الساعة السابعة 🏮"


class Events(Listener):
    def __init__(self) -> None:
        self.queue: queue.Queue[Event] = queue.Queue()

    def on_event(self, event: Event) -> None:
        self.queue.put(event)

    def next_text(self) -> str:
        while True:
            event = self.queue.get(timeout=TIMEOUT_S)
            if isinstance(event, Event.SHOWN):
                return str(event.alert.text)


class PhoneTest(unittest.TestCase):
    def start_demo(self, pace: str) -> None:
        self.scratch = Path(self.enterContext(tempfile.TemporaryDirectory()))
        demo = subprocess.Popen(
            [LANTERN, "demo", "--pace-for", pace],
            env={**os.environ, "TMPDIR": str(self.scratch)},
            stdout=subprocess.DEVNULL,
        )
        self.addCleanup(demo.wait)
        self.addCleanup(demo.send_signal, signal.SIGINT)
        deadline = time.monotonic() + TIMEOUT_S
        # The demo enrols its own members once its organizer is offering.
        while not (members := list(self.scratch.glob("*/ada"))):
            self.assertLess(time.monotonic(), deadline, "the demo did not start")
            time.sleep(0.1)
        self.demo = members[0].parent

    def organizer(self, *words: str) -> str:
        command = [LANTERN, "org", *words, "--dir", str(self.demo / "organizer")]
        return subprocess.check_output(command, text=True).strip()

    def receive(self, phone: Phone, reads: Reads, text: str, *audience: str) -> None:
        control, events = Control(), Events()
        with ThreadPoolExecutor() as threads:
            run = threads.submit(phone.run, reads, control, events)
            try:
                self.organizer("send", *(audience or ["--to", "pia"]), "--kind", "vote", text)
                self.assertEqual(events.next_text(), text)
                with self.assertRaisesRegex(PhoneError.Refused, "already running"):
                    phone.run(reads, Control(), events)
            finally:
                control.stop()
            run.result()
        self.assertGreater(control.wire_bytes(), 0)

    def test_a_member_joins_and_reads_verified_alerts(self) -> None:
        self.start_demo("whole")
        folder = str(self.scratch / "pia")
        with self.assertRaises(PhoneError.NoPhone):
            Phone.open(folder)
        directory = (self.demo / "directories" / "1.directory").read_bytes()
        phone = Phone.create(folder, [directory])
        with self.assertRaises(PhoneError.Refused):
            phone.join("not an invitation")
        self.organizer("accept", phone.join(self.organizer("invite", "pia")))
        self.assertTrue(phone.status().cut_off)

        self.receive(phone, Reads.WHOLE(), TEXT)
        self.assertFalse(phone.status().cut_off)
        phone.agree(Choice.WHOLE_PACE)
        self.receive(phone, Reads.LIGHT(), "Read whole.")

        alerts = [entry.alert for entry in Phone.open(folder).inbox()]
        self.assertEqual([alert.text for alert in alerts], ["Read whole.", TEXT])
        self.assertEqual((alerts[0].organizer_name, alerts[0].kind), ("Organizer 0", Kind.VOTE))
        phone.set_blocked(alerts[0].organizer, True)
        self.assertEqual(phone.status().organizers[0].standing, Standing.BLOCKED)
        self.organizer("send", "--to", "pia", "--wait", "Unwanted.")
        self.receive(phone, Reads.WHOLE(), "Corrected.", "--corrects", f"{alerts[0].id:016x}")
        blocked = phone.blocked_alerts()
        self.assertEqual([entry.alert.text for entry in blocked], ["Unwanted."])

        preferences = phone.preferences()
        preferences.quiet_hours = "22:00-7:00"
        phone.set_preferences(preferences)
        self.assertEqual(phone.preferences().quiet_hours, "22:00-07:00")
        self.assertEqual(phone.delete([phone.inbox()[0].alert.id]), 2)
        phone.set_blocked(alerts[0].organizer, False)
        self.receive(phone, Reads.WHOLE(), "Sorry.", "--corrects", f"{alerts[0].id:016x}")
        self.assertEqual([entry.lacks_original for entry in phone.inbox()], [True, False])
        code = phone.leave(alerts[0].organizer, None)[0].code
        phone.post()
        self.assertIn((code, "POSTED"), [(it.code, it.state.name) for it in phone.postings()])
        self.organizer("accept", code)
        self.assertEqual(phone.status().organizers[0].standing, Standing.LEFT)

        phone.join(self.organizer("invite", "quinn"))
        invitation = self.organizer("invite", "rui")
        self.assertEqual([it.number for it in phone.candidates(invitation)], [2])
        with self.assertRaisesRegex(PhoneError.Refused, "say whether"):
            phone.join(invitation)
        phone.join(invitation, Who.SAME_AS(2))
        self.assertEqual(phone.status().organizers[0].enrolments[1].same_as, 2)
        phone.identify(alerts[0].organizer, 3, Who.SOMEONE_ELSE())
        self.assertIsNone(phone.status().organizers[0].enrolments[1].same_as)
        self.assertEqual([it.number for it in phone.status().organizers[0].people], [2, 3])
        with self.assertRaisesRegex(PhoneError.Refused, "several people"):
            phone.leave(alerts[0].organizer, None)
        self.assertEqual(len(phone.leave_for_everyone(alerts[0].organizer)), 2)

    def test_a_member_is_told_what_the_light_pace_trusts_and_may_read_whole(self) -> None:
        self.start_demo("light")
        directory = (self.demo / "directories" / "1.directory").read_bytes()
        phone = Phone.create(str(self.scratch / "pia"), [directory])
        phone.agree(Choice.LIGHT_READS)
        self.organizer("accept", phone.join(self.organizer("invite", "pia")))
        pace = phone.status().pace.now
        self.assertEqual((pace.choice, pace.light.colluders), (Choice.LIGHT_READS, 4))
        self.receive(phone, Reads.WHOLE(), TEXT)
        self.receive(phone, Reads.LIGHT(), "By light reads.")

        with self.assertRaises(PhoneError.Refused):
            phone.agree(Choice.WHOLE_PACE)
        phone.agree(Choice.WHOLE_READS)
        phone.set_watched(0, True)
        self.receive(phone, Reads.WHOLE(), "Read whole.")
        status = phone.status()
        self.assertEqual(status.pace.now.choice, Choice.WHOLE_READS)
        self.assertTrue(status.organizers[0].watched)

    def test_a_member_reads_encrypted_by_default(self) -> None:
        self.start_demo("light")
        directory = (self.demo / "directories" / "1.directory").read_bytes()
        phone = Phone.create(str(self.scratch / "pia"), [directory])
        self.organizer("accept", phone.join(self.organizer("invite", "pia")))
        self.receive(phone, Reads.WHOLE(), TEXT)
        pace = phone.status().pace.now
        self.assertEqual((pace.choice, pace.encrypted.reads_whole), (Choice.ENCRYPTED_READS, False))
        self.assertLess(pace.encrypted.bytes_a_day, pace.whole_bytes_a_day)
        # The demo's own three members have asked too.
        deadline = time.monotonic() + TIMEOUT_S
        while len({it.name for it in self.demo.glob("*/questions/*")}) <= 3:
            self.assertLess(time.monotonic(), deadline, "too few questions were stored")
            time.sleep(0.1)


if __name__ == "__main__":
    unittest.main()
