"""The signed directory (docs/directory.md)."""

import hashlib
import json
import re
from dataclasses import dataclass
from typing import Any

from nacl.exceptions import CryptoError
from nacl.signing import VerifyKey

from . import Invalid
from .enrolment import DAY_MS, Era

HORIZON_DAYS = 366


def verify(key: bytes, purpose: str, message: bytes, signature: bytes) -> None:
    try:
        VerifyKey(key).verify(purpose.encode() + b"\0" + message, signature)
    except CryptoError as error:
        raise Invalid(f"a signature for {purpose!r} is wrong") from error


@dataclass(frozen=True)
class Relay:
    key: bytes
    address: str
    cooperative: str


class Directory:
    """One version, under the key that it names. `chain` checks that the key may sign it."""

    def __init__(self, file: bytes, federation: bytes) -> None:
        first_line, _, body = file.partition(b"\n")
        signature = re.sub(rb"^lantern-directory-[12] ", b"", first_line)
        if len(signature) != 128:
            raise Invalid("this is not a directory")
        signed = json.loads(body)
        founding = federation.hex()
        if not isinstance(signed, dict) or signed.get("federation") != founding:
            raise Invalid("the directory is another federation's")
        keys = signed.get("keys") or {"signed_by": founding, "signing": founding}
        self.signed_by: str = keys["signed_by"]
        self.signing: str = keys["signing"]
        self.recovery: str | None = keys.get("recovery")
        raw = bytes.fromhex(signature.decode())
        verify(bytes.fromhex(self.signed_by), "lantern directory", body.strip(), raw)
        abridged = signed.get("abridged_signature")
        self.id = hashlib.sha256(bytes.fromhex(abridged) if abridged else raw).hexdigest()
        self.previous: str | None = signed.get("previous")
        self.oldest_named: int = signed.get("oldest_named") or 1
        self.repairs: list[dict[str, Any]] = signed.get("repairs", [])
        self.federation = federation
        self.version: int = signed["version"]
        self.activation: int = signed["activation"]
        self.settings: dict[str, int] = signed["settings"]
        self.shards: list[list[int]] = signed["shards"]
        self.layout: dict[int, int] | None = dict(signed["layout"]) if "layout" in signed else None
        self.relays: dict[int, Relay] = {
            relay["id"]: Relay(
                bytes.fromhex(relay["card"]["signing"]),
                relay["public_address"],
                relay["cooperative"],
            )
            for relay in signed["relays"]
        }
        self.devices: dict[int, bytes] = {
            entry["id"]: bytes.fromhex(entry["card"]["signing"]) for entry in signed["organizers"]
        }

    def bucket(self, member: bytes) -> int:
        digest = hashlib.sha256(b"lantern bucket\0" + member).digest()
        return int.from_bytes(digest[:8]) % self.settings["buckets"]

    def layout_id(self) -> bytes:
        """Empty at the whole pace."""
        if self.layout is None:
            return b""
        counts = (id_.to_bytes(4) + count.to_bytes(2) for id_, count in self.layout.items())
        named = self.federation + self.settings["column_bytes"].to_bytes(2) + b"".join(counts)
        return hashlib.sha256(b"lantern layout\0" + named).digest()[:16]

    def channel(self, organizer: int, member: bytes) -> int | None:
        """The column in which the organizer writes to the member, if a layout gives her any."""
        if not self.layout or organizer not in self.layout:
            return None
        named = b"lantern channel\0" + self.federation + organizer.to_bytes(4) + member
        state, place, jump = int.from_bytes(hashlib.sha256(named).digest()[:8]), 0, 0
        while jump < self.layout[organizer]:
            state = (state * 2862933555777941757 + 1) % 2**64
            place, jump = jump, (jump + 1 << 31) // ((state >> 33) + 1)
        return place + sum(count for other, count in self.layout.items() if other < organizer)

    def shard(self, bucket: int) -> int:
        return bucket * self.settings["shards"] // self.settings["buckets"]

    def replicas(self, bucket: int) -> dict[int, Relay]:
        return {relay: self.relays[relay] for relay in self.shards[self.shard(bucket)]}


def era(versions: list[Directory], shard: int) -> Era:
    """That of the shard's pages which name the last of `versions` (docs/notifications.md)."""
    found = Era()
    for version in versions:
        day = version.activation * version.settings["round_ms"] // DAY_MS
        if found.number and any(it["shard"] == shard for it in version.repairs):
            found = Era(found.number + 1, day, found.horizon)
        elif not found.number and version.settings.get("record_format", 1) >= 4:
            found = Era(1) if version.version == 1 else Era(1, day, day + HORIZON_DAYS)
    return found


def chain(files: list[bytes], federation: bytes) -> list[Directory]:
    """Every version from the first, each signed by a key that the one before it names."""
    versions: list[Directory] = []
    for number, file in enumerate(files, 1):
        version, last = Directory(file, federation), versions[-1] if versions else None
        if version.version != number or (last and version.previous not in (None, last.id)):
            raise Invalid("the directories are out of order")
        if version.signed_by not in ((last.signing, last.recovery) if last else [federation.hex()]):
            raise Invalid("a directory is signed by a key that may not sign it")
        if last and last.recovery not in (None, version.recovery, version.signed_by):
            raise Invalid("only the recovery key may change the recovery key")
        versions.append(version)
    return versions
