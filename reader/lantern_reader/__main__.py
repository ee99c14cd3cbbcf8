"""Joins one organizer, and prints her alerts as JSON lines. It reads the whole log every time."""

import argparse
import json
import os
import sys
from dataclasses import asdict
from functools import partial
from http.client import HTTPException
from pathlib import Path

from . import Invalid, member
from .directory import Directory
from .encrypted import EncryptedSubscriber
from .enrolment import Pair, accept
from .pages import Page
from .pull import pull
from .subscription import Subscriber


def readable(page: Page, pair: Pair) -> member.Readable:
    settings, device = page.directory.settings, page.directory.devices.get(pair.organizer)
    time_ms = page.round * settings["round_ms"]
    record_format = settings.get("record_format", 1)
    channel = page.directory.channel(pair.organizer, pair.member)
    columns = [column for place, column in page.columns.items() if channel in (None, place)]
    return member.Readable(columns, time_ms, record_format, device, page.era)


def join(state: Path, invitation: str) -> None:
    # The state is the input of the enrolment, so it opens every day from then on.
    secrets = os.urandom(32), os.urandom(32)
    _, reply = accept(invitation, *secrets)
    with open(state, "x", opener=lambda path, flags: os.open(path, flags, 0o600)) as file:
        json.dump({"invitation": invitation, "secrets": [s.hex() for s in secrets]}, file)
    print(reply)


def read(state: Path, directory_file: Path, kind: type[Subscriber] | None) -> None:
    saved = json.loads(state.read_text())
    pair, _ = accept(saved["invitation"], *map(bytes.fromhex, saved["secrets"]))
    directory = Directory(directory_file.read_bytes(), pair.federation)
    bucket = directory.bucket(pair.member)
    channel = partial(Directory.channel, organizer=pair.organizer, member=pair.member)
    for relay_id, relay in directory.replicas(bucket).items():
        try:
            log = pull(relay_id, directory, bucket, channel if kind else None, kind or Subscriber)
        except (Invalid, OSError, HTTPException, ValueError, KeyError, TypeError) as error:
            print(f"{relay.address!r}: {error}", file=sys.stderr)
            continue
        for alert in member.alerts(pair, [readable(page, pair) for page in log]):
            print(json.dumps(asdict(alert)))
        return
    raise Invalid("no replica served a valid log")


def main() -> None:
    parser = argparse.ArgumentParser(prog="lantern-reader", description=__doc__)
    parser.add_argument("state", type=Path, help="the file with the member's secrets")
    action = parser.add_mutually_exclusive_group(required=True)
    action.add_argument("--join", metavar="INVITATION", help="create it, and print the reply")
    action.add_argument("--read", metavar="DIRECTORY_FILE", type=Path, help="print the alerts")
    way = parser.add_mutually_exclusive_group()
    for flag, kind, trust in [
        ("--light", Subscriber, "a majority of replicas not to collude"),
        ("--encrypted", EncryptedSubscriber, "one of two replicas not to withhold an alert"),
    ]:
        text = f"at the light pace, subscribe in a way that trusts {trust}"
        way.add_argument(flag, dest="kind", action="store_const", const=kind, help=text)
    arguments = parser.parse_args()
    try:
        if arguments.read:
            read(arguments.state, arguments.read, arguments.kind)
        else:
            join(arguments.state, arguments.join)
    except (Invalid, OSError, ValueError) as error:
        sys.exit(f"lantern-reader: {error}")


if __name__ == "__main__":
    main()
