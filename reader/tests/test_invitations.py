"""Invitations in the forms in which people pass them on."""

import binascii
import json
from pathlib import Path

import pytest

from lantern_reader import Invalid
from lantern_reader.enrolment import accept

VECTORS = Path(__file__).parents[2] / "crates/notification/vectors-drop.json"
CODE: str = json.loads(VECTORS.read_text())["invitation"]
SECRET = bytes(range(32))
OPEN_BUG = pytest.mark.xfail(
    reason="open bug: clients-reader-refuses-link", raises=(binascii.Error, Invalid), strict=True
)


@pytest.mark.parametrize(
    "text",
    [
        pytest.param(f" {CODE}\n", id="on a line"),
        pytest.param(f"https://app.example.org/#{CODE}", id="link", marks=OPEN_BUG),
        pytest.param(CODE.upper(), id="capitals", marks=OPEN_BUG),
        pytest.param(f"{CODE[:70]}\n{CODE[70:]}", id="wrapped", marks=OPEN_BUG),
    ],
)
def test_every_form_gives_the_same_reply(text: str) -> None:
    assert accept(text, SECRET, SECRET) == accept(CODE, SECRET, SECRET)
