"""A page's certificate, in either of its forms (docs/pages.md)."""

import hashlib
from functools import reduce

from nacl import bindings as sodium
from nacl.exceptions import CryptoError

from . import Invalid
from .directory import Relay, verify
from .primitives import Fields

AGGREGATED = 0x80
PURPOSE = "lantern committed"


def take(body: Fields, signers: int, replicas: dict[int, Relay], head: bytes) -> None:
    """Takes the certificate off the front of `body`, and checks that a majority signed `head`."""
    aggregated = signers >= AGGREGATED
    entries = [
        (body.number(2), body.take(32 if aggregated and place else 64))
        for place in range(signers % AGGREGATED)
    ]
    relays = {relay for relay, _ in entries}
    if not (relays <= replicas.keys() and len(relays) > len(replicas) // 2):
        raise Invalid("the page is not signed by a majority of its replicas")
    signed = [(replicas[relay].key, signature) for relay, signature in entries]
    if aggregated:
        verify_aggregate(signed, PURPOSE.encode() + b"\0" + head)
    else:
        for key, signature in signed:
            verify(key, PURPOSE, head, signature)


def verify_alone(data: bytes, replicas: dict[int, Relay], head: bytes) -> None:
    """Outside a page, only its length tells a certificate's form."""
    signers = len(data) // 66 if len(data) % 66 == 0 else max(len(data) - 32, 0) // 34 + AGGREGATED
    take(body := Fields(data), signers, replicas, head)
    if body.rest:
        raise Invalid("the certificate is malformed")


def verify_aggregate(signed: list[tuple[bytes, bytes]], message: bytes) -> None:
    pairs = b"".join(key + signature[:32] for key, signature in signed)
    times = sodium.crypto_scalarmult_ed25519_noclamp
    terms: list[bytes] = []
    try:
        for place, (key, signature) in enumerate(signed):
            commitment = signature[:32]
            weight = to_scalar(b"lantern aggregate\0" + bytes([place]) + message + pairs)
            keyed = times(to_scalar(commitment + key + message), times_eight(key))
            terms += [times(weight, times_eight(commitment)), times(weight, keyed)]
        base = sodium.crypto_scalarmult_ed25519_base_noclamp(signed[0][1][32:])
    except CryptoError as error:
        raise Invalid("the page's aggregated signature is malformed") from error
    if times_eight(base) != reduce(sodium.crypto_core_ed25519_add, terms):
        raise Invalid("the page's aggregated signature is wrong")


def to_scalar(data: bytes) -> bytes:
    return sodium.crypto_core_ed25519_scalar_reduce(hashlib.sha512(data).digest())


def times_eight(point: bytes) -> bytes:
    for _ in range(3):
        point = sodium.crypto_core_ed25519_add(point, point)
    return point
