"""Splitting the question for a channel, and checking its answers (docs/subscriptions.md)."""

import secrets
from functools import reduce

from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PublicKey

from . import Invalid
from .directory import Directory
from .pages import sha256
from .primitives import Fields, block_cipher, xor

SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.CHACHA20_POLY1305)


def expand(source: bytes, length: int) -> bytes:
    counters = b"".join(n.to_bytes(16, "little") for n in range((length + 15) // 16))
    return block_cipher(sha256(source)[:16]).encryptor().update(counters)[:length]


def multiply(weight: int, other: bytes) -> bytes:
    product = 0
    for bit in reversed(range(64)):
        product = product << 1 ^ (product >> 63) * (1 << 64 | 0x1B)
        product ^= (other[bit // 8] >> bit % 8 & 1) * weight
    return product.to_bytes(8, "little")


def seal(plain: bytes, key_message: bytes, terms: bytes) -> bytes:
    key = key_message[-32:]
    sealed = SUITE.encrypt(plain, X25519PublicKey.from_public_bytes(key), key_message + terms)
    return key[:4] + sealed[:32] + (len(sealed) - 32).to_bytes(4) + sealed[32:]


class Sharing:
    """For one channel of the layout of `directory`, or for none. Unused slots are random."""

    def __init__(self, directory: Directory, channel: int | None, shares: int) -> None:
        count = directory.settings["pace"]
        self.layout, self.row_bytes = directory.layout_id(), directory.settings["column_bytes"] + 1
        self.channels = [secrets.randbelow(count) if it is None else it for it in (channel, None)]
        self.weights = [1 + secrets.randbelow(2**64 - 1) for _ in self.channels]
        self.seeds = [secrets.token_bytes(32) for _ in range(shares)]
        placed = [w << 64 * c for w, c in zip(self.weights, self.channels, strict=True)]
        bits = b"".join((1 << c).to_bytes((count + 7) // 8, "little") for c in self.channels)
        question = (placed[0] ^ placed[1]).to_bytes(8 * count, "little") + bits
        others = (expand(b"lantern share\0" + seed, len(question)) for seed in self.seeds[1:])
        self.shares = [self.seeds[0] + reduce(xor, others, question), *self.seeds[1:]]

    def open(self, head: bytes, number: int, body: Fields) -> bytes:
        """Takes an answer off the front of `body`, and returns the first slot's column."""
        answer = body.take(2 * self.row_bytes + 16)
        page = head + self.layout + number.to_bytes(8)
        masks = (expand(b"lantern answer\0" + seed + page, len(answer)) for seed in self.seeds)
        plain = Fields(reduce(xor, masks, answer))
        rows, check = [plain.take(self.row_bytes) for _ in self.channels], plain.take(16)
        for channel, weight, row in zip(self.channels, self.weights, rows, strict=True):
            hashed = sha256(b"lantern checked\0" + self.layout + head + channel.to_bytes(2) + row)
            check = xor(check, multiply(weight, hashed[:8]) + multiply(weight, hashed[8:16]))
        if any(check):
            raise Invalid("an answer fails its check")
        return rows[0][:-1]
