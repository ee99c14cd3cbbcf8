"""Counts copies of an erased key in SQLite's files and on the raw disk, for each journal mode.

Run as root. It mounts a small ext4 image of its own for each mode.
"""

import os
import random
import sqlite3
import subprocess
import tempfile
from pathlib import Path

MODES = ["TRUNCATE", "DELETE", "PERSIST", "WAL"]
COMMITS_A_DAY = 300


def live_two_days(folder: Path, mode: str, old_key: bytes) -> int:
    """Commits as a phone does: the record, some pages, and a trim. The first day has a backlog."""
    rng = random.Random(1)
    db = sqlite3.connect(folder / "phone.db")
    db.executescript(
        f"PRAGMA journal_mode = {mode}; PRAGMA synchronous = FULL; PRAGMA secure_delete = ON;"
        "CREATE TABLE record (id INTEGER PRIMARY KEY, value BLOB);"
        "CREATE TABLE pages (id INTEGER PRIMARY KEY, value BLOB);"
    )
    for key in (old_key, os.urandom(32)):
        for commit in range(COMMITS_A_DAY):
            db.execute("REPLACE INTO record VALUES (0, ?)", [key + rng.randbytes(200)])
            for _ in range(64 if key == old_key and commit % 100 == 50 else 1):
                db.execute("INSERT INTO pages VALUES (NULL, ?)", [rng.randbytes(5400)])
            db.execute("DELETE FROM pages WHERE id <= (SELECT max(id) FROM pages) - 32")
            db.commit()
        # An agent does this after each day's ratchet. It does nothing in the other modes.
        db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    in_files = sum(file.read_bytes().count(old_key) for file in folder.glob("phone.db*"))
    db.close()
    return in_files


for mode in MODES:
    with tempfile.TemporaryDirectory() as scratch:
        image, folder, key = Path(scratch, "disk"), Path(scratch, "mounted"), os.urandom(32)
        folder.mkdir()
        image.touch()
        subprocess.run(["mkfs.ext4", "-qF", "-b", "4096", image, "64M"], check=True)
        subprocess.run(["mount", "-o", "loop", image, folder], check=True)
        try:
            in_files = live_two_days(folder, mode, key)
        finally:
            subprocess.run(["umount", folder], check=True)
        print(f"{mode}: {in_files} in files, {image.read_bytes().count(key)} on the disk")
