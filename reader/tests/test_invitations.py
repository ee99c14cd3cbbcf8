"""Invitations in the forms in which people pass them on."""

import json
from pathlib import Path

import pytest

from lantern_reader import Invalid
from lantern_reader.enrolment import accept

VECTORS = Path(__file__).parents[2] / "crates/notification/vectors-drop.json"
CODE: str = json.loads(VECTORS.read_text())["invitation"]
SECRET = bytes(range(32))


@pytest.mark.parametrize(
    "text",
    [
        pytest.param(f" {CODE}\n", id="on a line"),
        pytest.param(f"https://app.example.org/#{CODE}", id="link"),
        pytest.param(f"Open {CODE.replace(':', '%3A')} today", id="escaped, in a sentence"),
        pytest.param(CODE.upper(), id="capitals"),
        pytest.param(f"{CODE[:70]}\n{CODE[70:]}", id="wrapped"),
    ],
)
def test_every_form_gives_the_same_reply(text: str) -> None:
    assert accept(text, SECRET, SECRET) == accept(CODE, SECRET, SECRET)


def test_a_code_that_is_cut_short_is_refused() -> None:
    with pytest.raises(Invalid):
        accept(CODE[:-3], SECRET, SECRET)
