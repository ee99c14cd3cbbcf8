"""Exports invitations for a mail merge from rosters of several sizes, and checks every row.

    python3 benches/mail_merge.py LANTERN PEOPLE...

Each roster is exported twice, each time by an agent that has just started. The first export makes
the invitations, and the second must give the same ones. No relay is needed.
"""

import sys
import tempfile
import time
import zipfile
from pathlib import Path
from xml.etree.ElementTree import iterparse

from organizer import Organizer, peak_mib, rows


def links(workbook: Path, people: int) -> list[str]:
    with zipfile.ZipFile(workbook) as archive, archive.open("xl/worksheets/sheet1.xml") as sheet:
        found = (it for _, it in iterparse(sheet) if it.tag.endswith("}row"))
        given = []
        for row, (_, name, address, _, email, _) in zip(found, rows(people), strict=True):
            *details, link = row.itertext()
            assert details == [name, address, email], details
            given.append(link)
            row.clear()
    assert len(set(given)) == people + 1
    return given


def measure(organizer: Organizer, people: int) -> None:
    lines = (",".join(row) + "\n" for row in rows(people))
    (organizer.folder / "list").write_text("".join(lines))
    with organizer.agent():
        organizer.run("org import list").check_returncode()
    given = []
    for name in ["first", "again"]:
        with organizer.agent() as pid:
            before, start = peak_mib(pid), time.monotonic()
            columns = "--column Name --column Address --column Email"
            done = organizer.run(f"org export invitations {name}.xlsx {columns}")
            seconds, peak = time.monotonic() - start, peak_mib(pid)
        assert done.returncode == 0, done.stderr
        workbook = organizer.folder / f"{name}.xlsx"
        given.append(links(workbook, people))
        size = workbook.stat().st_size / 1e6
        print(
            f"{people:7} {name}: {seconds:5.2f} s, {before} to {peak} MiB, a file of {size:.2f} MB"
        )
    assert given[0] == given[1]


for count in sys.argv[2:]:
    with tempfile.TemporaryDirectory() as folder:
        measure(Organizer(Path(sys.argv[1]).resolve(), Path(folder)), int(count))
