"""The vectors of crates/encrypted-read/README.md. They hold no answer: test_mesh.py reads those."""

import json
from pathlib import Path
from typing import Any

import pytest

from lantern_reader.pages import sha256
from lantern_reader.ring_lwe import PublicHalves, Slot

CASES = json.loads((Path(__file__).parents[2] / "crates/encrypted-read/vectors.json").read_text())


@pytest.mark.parametrize("case", CASES)
def test_it_asks_the_question_of_each_vector(case: dict[str, Any]) -> None:
    federation, layout, fresh = (
        bytes.fromhex(case[it]) for it in ("federation", "layout_id", "fresh")
    )
    public = PublicHalves(federation, layout, case["bucket"], case["channels"])
    assert sha256(Slot(public, case["channel"], fresh).question).hex() == case["question_sha256"]
