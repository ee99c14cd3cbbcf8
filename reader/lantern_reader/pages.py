"""Reading and verifying a bucket's chain of pages (docs/pages.md)."""

import hashlib
from dataclasses import dataclass

from . import Invalid, certificate
from .directory import Directory, era
from .enrolment import Era
from .primitives import Fields

PLACED = 64


@dataclass
class Page:
    number: int
    round: int
    head: bytes
    columns: dict[int, bytes]
    directory: Directory
    era: Era


def sha256(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def root(columns: list[bytes], previous: bytes) -> bytes:
    level = [sha256(b"\2" + previous + sha256(b"\0" + column))[:16] for column in columns]
    level += [bytes(16)] * ((1 << max(len(level) - 1, 0).bit_length()) - len(level))
    while len(level) > 1:
        pairs = zip(level[::2], level[1::2], strict=True)
        level = [sha256(b"\1" + previous + left + right)[:16] for left, right in pairs]
    return level[0]


def named(versions: list[Directory], version: int) -> Directory:
    if not 1 <= version <= len(versions):
        raise Invalid("the page names an unknown directory")
    return versions[version - 1]


def placed_head(directory: Directory, signed: bytes, body_hash: bytes) -> bytes:
    return sha256(b"lantern placed page\0" + directory.federation + signed + body_hash)


def admit(signed: bytes, versions: list[Directory], bucket: int, before: Page | None) -> Page:
    """The page with this header, which must follow `before`. It has no head or columns yet."""
    header = Fields(signed)
    place = (header.number(1), header.number(2), header.number(8))
    width, previous, zero = header.number(2), header.take(32), header.number(1)
    round_, version = header.number(8), header.number(4)
    if place != (2, bucket, before.number + 1 if before else 0) or zero:
        raise Invalid("this is not the page that was asked for")
    directory = named(versions, version)
    if round_ < directory.activation or width != directory.settings["column_bytes"]:
        raise Invalid("the page does not fit its directory")
    shard = directory.shard(bucket)
    repairs = [(by, it) for by in versions[version:] for it in by.repairs if it["shard"] == shard]
    if any(it["page"] <= place[2] for _, it in repairs):
        raise Invalid("a repair has made the page void")
    judged_at = min([round_, *(by.activation - 1 for by, _ in repairs)])
    in_force = next(it for it in reversed(versions) if it.activation <= judged_at)
    if version < in_force.oldest_named or (before and version < before.directory.version):
        raise Invalid("the page names a directory that is closed")
    if previous != (before.head if before else bytes(32)):
        raise Invalid("the page forks the log")
    return Page(
        place[2], round_, b"", {}, directory, era(versions[:version], directory.shard(bucket))
    )


def take(body: Fields, versions: list[Directory], bucket: int, before: Page | None) -> Page:
    """Takes the page that must follow `before`, or page 0, off the front of `body`."""
    signed = body.take(60)
    page, previous, count = admit(signed, versions, bucket, before), signed[13:45], signed[58:]
    directory, settings, signers = page.directory, page.directory.settings, body.number(1)
    columns = [body.take(settings["column_bytes"]) for _ in range(int.from_bytes(count))]
    if signers & PLACED:
        places = body.take(4 + (len(columns) + 7) // 8)
        body_hash = sha256(b"lantern body\0" + previous + places + b"".join(columns))[:20]
        page.head = placed_head(directory, signed, body_hash)
    else:
        starts = b"".join(column[: settings["digest_bytes"]] for column in columns)
        page.head = sha256(
            b"lantern page\0" + directory.federation + signed + root(columns, previous) + starts
        )
    certificate.take(body, signers & ~PLACED, directory.replicas(bucket), page.head)
    page.columns = dict(enumerate(columns))
    return page
