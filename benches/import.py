"""Imports long and awkward files into fresh agents, each under a cap on memory and time.

    python3 benches/import.py LANTERN [CASE...]

Prints the agent's peak memory, the seconds and the answer for each case. Fails if an agent dies or
overruns. No relay is needed.
"""

import os
import sys
import tempfile
import time
import zipfile
from collections.abc import Callable, Iterable, Iterator
from itertools import chain, repeat
from pathlib import Path

from organizer import Organizer, peak_mib, rows

PEOPLE = 600_000
MIB = 1 << 20
RELATIONSHIP = "http://schemas.openxmlformats.org/officeDocument/2006/relationships"
Parts = dict[str, Iterable[str]]


def inside(tag: str, pieces: Iterable[str]) -> Iterator[str]:
    return chain([f"<{tag}>"], pieces, [f"</{tag.split()[0]}>"])


def relationships(*targets: tuple[str, str]) -> Iterator[str]:
    line = '<Relationship Id="{0}" Type="{2}/{0}" Target="{1}"/>'
    return inside("Relationships", [line.format(*target, RELATIONSHIP) for target in targets])


def xlsx(texts: Iterable[str], cells: Iterable[str]) -> Parts:
    return {
        "_rels/.rels": relationships(("officeDocument", "xl/workbook.xml")),
        "xl/_rels/workbook.xml.rels": relationships(
            ("worksheet", "sheet1.xml"), ("sharedStrings", "sharedStrings.xml")
        ),
        "xl/workbook.xml": inside("workbook", ['<sheet name="List" r:id="worksheet"/>']),
        "xl/sharedStrings.xml": inside("sst", texts),
        "xl/sheet1.xml": inside("worksheet", inside("sheetData", cells)),
    }


def shared_rows(count: int, width: int) -> Iterator[str]:
    for row in range(count):
        cells = (f'<c t="s"><v>{row * width + column}</v></c>' for column in range(width))
        yield "".join(inside("row", cells))


def ods(lines: Iterable[str]) -> Parts:
    return {"content.xml": inside("document", inside('table:table table:name="List"', lines))}


def ods_row(row: list[str], attributes: str = "") -> str:
    cells = (f"<table:table-cell><text:p>{cell}</text:p></table:table-cell>" for cell in row)
    return "".join(inside(f"table:table-row {attributes}", cells))


def wide_rows() -> Iterator[str]:
    yield "id," + ",".join(f"c{n}" for n in range(29)) + "\n"
    yield from (f"{n}{',abc' * 29}\n" for n in range(1_000_000))


CASES: dict[str, Callable[[], Iterable[str] | Parts]] = {
    "list-csv": lambda: (",".join(row) + "\n" for row in rows(PEOPLE)),
    "list-xlsx": lambda: xlsx(
        (f"<si><t>{cell}</t></si>" for row in rows(PEOPLE) for cell in row),
        shared_rows(PEOPLE + 1, 6),
    ),
    "list-ods": lambda: ods(map(ods_row, rows(PEOPLE))),
    "most-cells": wide_rows,
    # Random text keeps a workbook from shrinking so much that its size alone gives it away.
    "huge-cell": lambda: (
        xlsx([], inside("row", inside('c t="str"', inside("v", repeat("x" * MIB, 480)))))
        | {"filler": [os.urandom(6 * MIB).hex()]}
    ),
    "empty-strings": lambda: (
        xlsx(repeat("<si/>" * 200_000, 130), shared_rows(1, 1))
        | {"filler": [os.urandom(2 * MIB).hex()]}
    ),
    "longest-texts": lambda: xlsx(
        (f"<si><t>{n:0130}</t></si>" for n in range(1_000_000)), shared_rows(1_000_000, 1)
    ),
    "quoted-newlines": lambda: chain(["id,name\n1"], repeat(',"\n"' * (MIB // 4), 127)),
    "one-id": lambda: chain(["id,name\n"], repeat("1,Ana\n", 1_000_000)),
    "repeated-rows": lambda: ods([ods_row(["id"] * 200, 'table:number-rows-repeated="999999999"')]),
    "many-parts": lambda: {str(n): [] for n in range(1_000_000)},
}


def write(path: Path, content: Iterable[str] | Parts) -> None:
    if not isinstance(content, dict):
        with path.open("w") as file:
            file.writelines(content)
        return
    with zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as archive:
        for name, pieces in content.items():
            with archive.open(name, "w") as part:
                part.writelines(piece.encode() for piece in pieces)


def measure(lantern: Path, folder: Path, case: str) -> bool:
    write(folder / "list", CASES[case]())
    organizer = Organizer(lantern, folder)
    with organizer.agent() as pid:
        start = time.monotonic()
        done = organizer.run("org import list")
        seconds, peak = time.monotonic() - start, peak_mib(pid)
        memory = f"{peak} MiB" if peak else "DIED"
        answer = (done.stdout + done.stderr).strip().splitlines()[-1]
        print(f"{case:16} {memory:>8} {seconds:5.1f} s  {answer[:100]}", flush=True)
        return peak is not None


def main() -> None:
    survived = []
    for case in sys.argv[2:] or CASES:
        with tempfile.TemporaryDirectory() as folder:
            survived.append(measure(Path(sys.argv[1]).resolve(), Path(folder), case))
    sys.exit(not all(survived))


if __name__ == "__main__":
    main()
