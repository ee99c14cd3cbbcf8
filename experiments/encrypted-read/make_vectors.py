"""Writes crates/encrypted-read/vectors.json from that crate's README, with none of its code.

It needs numpy and cryptography.
"""

import hashlib
import json
from typing import Any

import numpy as np  # type: ignore[import-not-found, unused-ignore]
from cryptography.hazmat.primitives import ciphers  # type: ignore[import-not-found, unused-ignore]

N, Q = 1024, 16_760_833
Array = Any


def digest(*parts: bytes) -> bytes:
    return hashlib.sha256(b"".join(parts)).digest()


def stream(key: bytes, count: int) -> Array:
    cipher = ciphers.Cipher(ciphers.algorithms.AES(key), ciphers.modes.CTR(bytes(16)))
    return np.frombuffer(cipher.encryptor().update(bytes(count)), np.uint8)


def bits_of(data: Array, bits: int) -> Array:
    flat = np.unpackbits(data, bitorder="little").astype(np.int64)
    return flat[: len(flat) // bits * bits].reshape(-1, bits)


def unpack(data: Array, bits: int) -> Array:
    return bits_of(data, bits) @ (1 << np.arange(bits))


def pack(numbers: Array, bits: int) -> bytes:
    return bytes(np.packbits(numbers.reshape(-1, 1) >> np.arange(bits) & 1, bitorder="little"))


def rounded(x: Array, bits: int) -> Array:
    return ((x % Q << bits) + Q // 2) // Q % (1 << bits)


def times(f: Array, g: Array) -> Array:
    product = np.append(np.convolve(f % Q, g % Q), 0)
    return (product[:N] - product[N:]) % Q


def moved(f: Array, power: int = 1, shift: int = 0) -> Array:
    """X^shift times f(X^power)."""
    wide = np.zeros(2 * N, np.int64)
    wide[(np.arange(N) * power + shift) % (2 * N)] = f
    return wide[:N] - wide[N:]


def vector(channels: int, channel: int, row_bytes: int) -> dict[str, int | str]:
    federation, layout, fresh, head = (
        digest(f"{it} {channels} {row_bytes}".encode()) for it in range(4)
    )
    fold = next(fold for fold in (32, 64, 128, 256) if channels <= 6 * fold or fold == 256)
    worths = [805_707, 38_367, 1827, 87] if fold == 256 else [390_139, 9073, 211]
    steps, groups, bucket = N // fold, -(-channels // fold), 200
    powers = [pow(1 + 2 * steps, i, 2 * N) for i in range(fold)]
    seed = digest(
        b"lantern public halves\0",
        federation,
        layout[:16],
        bucket.to_bytes(2),
        channels.to_bytes(2),
    )
    numbers = unpack(stream(seed, 200_000), 24)
    public = numbers[numbers < Q][: (groups + len(worths)) * N].reshape(-1, N)
    a, b = public[:groups], public[groups:]

    secrets = stream(
        digest(b"lantern encrypted secret\0", fresh, seed, channel.to_bytes(2)), 300_000
    )
    s = bits_of(secrets[:N], 8)[:, :2].sum(1) - 1
    noise = bits_of(secrets[N:], 48)[:, :42].sum(1) - 21
    masks = [times(it, s) for it in a]
    selector = np.array([moved(masks[c // fold], shift=c % fold)[::fold] for c in range(channels)])
    selector[channel, 0] += 1_047_552
    selector = rounded(selector + noise[: selector.size].reshape(selector.shape), 18)
    noise = noise[selector.size :]
    keys = [
        (times(b[d], s) + noise[d * N :][:N] - w * moved(s, powers[1])) % Q
        for d, w in enumerate(worths)
    ]
    question = pack(selector, 18) + b"".join(pack(it, 24) for it in keys)

    table = (np.arange(channels * row_bytes) % 251).astype(np.uint8).reshape(channels, -1)
    for c in range(channels):
        table[c] ^= stream(digest(b"lantern encrypted row\0", head, c.to_bytes(2)), row_bytes)
    shared_bytes, own_bytes = b"", b""
    for start in range(0, row_bytes, 512):
        values = np.array([(unpack(row[start : start + 512], 4) ^ 8) - 8 for row in table])
        residues, n = -(-values.shape[1] // steps), np.arange(values.shape[1])
        places = n % residues + fold * (n // residues)
        rows, own = np.zeros((channels, N), np.int64), np.zeros(N, np.int64)
        rows[:, places] = values
        for row, kept in zip(rows, (selector * Q + (1 << 17)) >> 18, strict=True):
            own += sum(int(it) * moved(row, shift=fold * t) for t, it in enumerate(kept)) % Q
        shared = np.zeros(N, np.int64)
        for power in reversed(powers):
            rest, shared = (shared + Q // 2) % Q - Q // 2, np.zeros(N, np.int64)
            for j in range(groups):
                group = sum(
                    moved(row, shift=c * power) for c, row in enumerate(rows[j * fold :][:fold])
                )
                shared += times(group, moved(a[j], power)) * pow(fold, -1, Q) % Q
            for half, key, worth in zip(b, keys, worths, strict=True):
                digit = (rest + worth // 2) // worth
                rest = rest - digit * worth
                shared += times(digit, moved(half, power))
                own += times(digit, moved(key, power))
        shared_bytes += pack(rounded(shared, 12), 12)
        own_bytes += pack(rounded(own[places], 6), 6)
    return {
        "federation": federation.hex(),
        "bucket": bucket,
        "layout_id": layout[:16].hex(),
        "channels": channels,
        "channel": channel,
        "fresh": fresh.hex(),
        "head": head.hex(),
        "row_bytes": row_bytes,
        "question_sha256": digest(question).hex(),
        "shared_sha256": digest(shared_bytes).hex(),
        "own_sha256": digest(own_bytes).hex(),
    }


CASES = [(20, 0, 205), (300, 299, 409), (545, 130, 205), (545, 544, 615), (2542, 1777, 205)]
print(json.dumps([vector(*case) for case in CASES], indent=2))
