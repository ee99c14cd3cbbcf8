"""Changes of the federation's keys, and versions that close or void pages."""

import json

import pytest
from nacl.signing import SigningKey

from lantern_reader import Invalid, pages
from lantern_reader.directory import chain
from lantern_reader.primitives import Fields

FOUNDING, SECOND, RECOVERY, STRANGER = (SigningKey(bytes([n]) * 32) for n in range(4))
FEDERATION = bytes(FOUNDING.verify_key)


def version(number: int, by: SigningKey, then: SigningKey, **more: object) -> bytes:
    keys = {"signed_by": by, "signing": then, "recovery": RECOVERY}
    fields = {
        "federation": FEDERATION.hex(),
        "version": number,
        "activation": 0,
        "settings": {"shards": 1, "buckets": 1, "column_bytes": 8},
        "shards": [[]],
        "relays": [],
        "organizers": [],
        "keys": {role: bytes(key.verify_key).hex() for role, key in keys.items()},
    }
    body = json.dumps(fields | more).encode()
    signature = by.sign(b"lantern directory\0" + body).signature
    return b"lantern-directory-1 " + signature.hex().encode() + b"\n" + body


ROTATED = [version(1, FOUNDING, FOUNDING), version(2, FOUNDING, SECOND)]


@pytest.mark.parametrize("key", [SECOND, RECOVERY])
def test_it_follows_a_change_of_keys(key: SigningKey) -> None:
    assert len(chain([*ROTATED, version(3, key, key)], FEDERATION)) == 3


@pytest.mark.parametrize("key", [FOUNDING, STRANGER])
def test_it_refuses_a_retired_or_unknown_key(key: SigningKey) -> None:
    with pytest.raises(Invalid, match="may not sign"):
        chain([*ROTATED, version(3, key, key)], FEDERATION)


@pytest.mark.parametrize(
    ("more", "why"),
    [({"oldest_named": 2}, "closed"), ({"repairs": [{"shard": 0, "page": 0}]}, "void")],
)
def test_it_refuses_a_page_that_a_later_version_rules_out(
    more: dict[str, object], why: str
) -> None:
    versions = chain([*ROTATED, version(3, SECOND, SECOND, **more)], FEDERATION)
    header = b"\2" + bytes(10) + (8).to_bytes(2) + bytes(41) + (1).to_bytes(4) + bytes(2)
    with pytest.raises(Invalid, match=why):
        pages.take(Fields(header), versions, 0, None)
