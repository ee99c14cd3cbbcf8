"""Prints the table of text models in journal/bundles.md: mean coded bytes of 280-byte texts.

Needs what compare.py needs, and takes the same folder.
"""

import math
import sys
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from compare import ROOT, samples

TEXT = ROOT / "crates/notification/src/text"
PRIMER = (TEXT / "primer.txt").read_bytes() + (TEXT / "more.txt").read_bytes()
WORDS = (TEXT / "words.txt").read_bytes()
Contexts = Callable[[bytes], list[bytes | int]]
Counts = dict[bytes | int, Counter[int]]


def by_byte(order: int) -> Contexts:
    return lambda seen: [seen[at:] for at in range(max(len(seen) - order, 0), len(seen) + 1)]


def by_character(with_script: bool) -> Contexts:
    def contexts(seen: bytes) -> list[bytes | int]:
        endings = [seen[at:] for at, byte in enumerate(seen) if byte >> 6 != 2][-5:]
        first = endings[-1][0] if endings and with_script else 0
        is_inside = first >= 0xC0 and len(endings[-1]) < 2 + (first >= 0xE0) + (first >= 0xF0)
        last: list[bytes | int] = [min(first, 0xE3)] * (first >= 0xC0)
        return [*endings, 0] if is_inside else [*endings, *last, b""]

    return contexts


class Model:
    def __init__(self, contexts: Contexts, words: bytes) -> None:
        self.contexts = contexts
        self.base: Counts = {}
        spaced = [(b" %s " % it, 1) if it[0] < 0xE2 else (it, 0) for it in words.split()]
        primed: Counts = {}
        for piece, start in [(PRIMER, 0), *spaced]:
            for at in range(start, len(piece)):
                self.learn(primed, piece, at, 1)
        self.base = primed

    def before(self, text: bytes, at: int) -> list[bytes | int]:
        return self.contexts(text[max(at - 15, 0) : at])

    def learn(self, own: Counts, text: bytes, at: int, weight: int) -> None:
        for context in self.before(text, at):
            seen = own.setdefault(context, Counter(self.base.get(context)))
            seen[text[at]] += weight
            if seen[text[at]] > weight:
                return

    def coded_bytes(self, text: bytes) -> float:
        own: Counts = {}
        total = 2.5
        for at, byte in enumerate(text):
            chance = 1 / 256
            for context in reversed(self.before(text, at)):
                if seen := own.get(context) or self.base.get(context):
                    chance = (
                        max(seen[byte] - 7 / 8, 0) + 7 / 8 * len(seen) * chance
                    ) / seen.total()
            total -= math.log2(chance * 255 / 256 + 2**-16) / 8
            self.learn(own, text, at, 2)
        return total


if __name__ == "__main__":
    sets = samples(Path(sys.argv[1]))
    print("| Contexts |", " | ".join(sets), "|")
    for name, model in {
        "4 bytes: coding 3": Model(by_byte(4), b""),
        "The same, and the words": Model(by_byte(4), WORDS),
        "6 bytes, and the words": Model(by_byte(6), WORDS),
        "5 characters, and the words": Model(by_character(False), WORDS),
        "5 characters and the script, with no words": Model(by_character(True), b""),
        "5 characters, the script and the words: coding 4": Model(by_character(True), WORDS),
    }.items():
        row = [sum(map(model.coded_bytes, texts)) / len(texts) for texts in sets.values()]
        print("|", name, "|", " | ".join(f"{mean:.0f}" for mean in row), "|")
