"""An aggregated certificate that a relay made."""

import json
from pathlib import Path

import pytest

from lantern_reader import Invalid, certificate
from lantern_reader.directory import Relay
from lantern_reader.primitives import Fields

VECTOR = Path(__file__).parents[2] / "crates/protocol/tests/aggregated-certificate.json"


def test_it_verifies_and_no_altered_byte_does() -> None:
    vector = json.loads(VECTOR.read_text())
    keys = vector["keys"].items()
    replicas = {int(relay): Relay(bytes.fromhex(key), "", "") for relay, key in keys}
    head, wire = bytes.fromhex(vector["head"]), bytes.fromhex(vector["certificate"])
    certificate.take(Fields(wire), 0x83, replicas, head)
    for at in range(len(wire)):
        altered = wire[:at] + bytes([wire[at] ^ 1]) + wire[at + 1 :]
        with pytest.raises(Invalid):
            certificate.take(Fields(altered), 0x83, replicas, head)
