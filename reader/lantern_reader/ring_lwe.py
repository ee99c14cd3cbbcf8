"""Asking for a channel and reading its row (crates/encrypted-read/README.md).

Python's numbers take a time that depends on their value, so this keeps no secret from a stopwatch.
"""

from collections.abc import Iterable, Iterator
from itertools import islice

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from . import Invalid
from .pages import sha256
from .primitives import Fields, xor

N, Q = 1024, 16_760_833
PART_BYTES = 512
SHARED_BYTES = N * 12 // 8
THREE_DIGITS = (390_139, 9_073, 211)
# The most channels, with their fold and their digits' worths.
SHAPES: tuple[tuple[int, int, tuple[int, ...]], ...] = (
    (192, 32, THREE_DIGITS),
    (384, 64, THREE_DIGITS),
    (768, 128, THREE_DIGITS),
    (8192, 256, (805_707, 38_367, 1_827, 87)),
)

Polynomial = list[int]


class Stream:
    def __init__(self, key: bytes) -> None:
        self.cipher = Cipher(algorithms.AES(key), modes.CTR(bytes(16))).encryptor()

    def take(self, length: int) -> bytes:
        return self.cipher.update(bytes(length))

    def number(self, length: int) -> int:
        return int.from_bytes(self.take(length), "little")

    def noise(self) -> int:
        return (self.number(6) % 2**42).bit_count() - 21

    def below_q(self) -> Iterator[int]:
        while True:
            if (number := self.number(3)) < Q:
                yield number


def pack(numbers: Iterable[int], bits: int) -> bytes:
    digits = "".join(f"{number:0{bits}b}" for number in reversed(list(numbers)))
    return int(digits, 2).to_bytes((len(digits) + 7) // 8, "little")


def unpack(data: bytes, bits: int, count: int) -> list[int]:
    packed = int.from_bytes(data, "little")
    return [packed >> bits * n & (1 << bits) - 1 for n in range(count)]


def rounded(number: int, bits: int) -> int:
    return ((number % Q << bits + 1) + Q) // (2 * Q) % (1 << bits)


def times(left: Polynomial, secret: Polynomial, modulus: int) -> Polynomial:
    """As one product of whole numbers, with 64 bits for each coefficient."""
    one, other = (
        int.from_bytes(pack((it % modulus for it in factor), 64), "little")
        for factor in (left, secret)
    )
    full = unpack((one * other).to_bytes(16 * N, "little"), 64, 2 * N)
    return [(full[k] - full[N + k]) % modulus for k in range(N)]


def coefficient(polynomial: Polynomial, power: int) -> int:
    """For any power, since X to the N is -1."""
    return polynomial[power % N] * (-1 if power // N % 2 else 1)


class PublicHalves:
    def __init__(self, federation: bytes, layout: bytes, bucket: int, channels: int) -> None:
        if not 0 < channels <= SHAPES[-1][0]:
            raise Invalid("encrypted reads do not carry so many channels")
        self.channels = channels
        _, self.fold, self.worths = next(it for it in SHAPES if channels <= it[0])
        named = federation + layout + bucket.to_bytes(2) + channels.to_bytes(2)
        self.seed = sha256(b"lantern public halves\0" + named)
        numbers = Stream(self.seed).below_q()
        self.groups = [list(islice(numbers, N)) for _ in range(0, channels, self.fold)]
        self.digits = [list(islice(numbers, N)) for _ in self.worths]


class Slot:
    """One secret, and its one question. `fresh` must never be used again."""

    def __init__(self, public: PublicHalves, channel: int, fresh: bytes) -> None:
        self.channel, self.fold, each = channel, public.fold, N // public.fold
        named = fresh + public.seed + channel.to_bytes(2)
        coins = Stream(sha256(b"lantern encrypted secret\0" + named))
        self.secret = [(byte % 4).bit_count() - 1 for byte in coins.take(N)]
        masks = [times(group, self.secret, Q) for group in public.groups]
        selector = (
            coefficient(masks[c // self.fold], self.fold * t - c % self.fold)
            + coins.noise()
            + ((c, t) == (channel, 0)) * (Q // 16)
            for c in range(public.channels)
            for t in range(each)
        )
        self.question = pack((rounded(it, 18) for it in selector), 18)
        # X goes to X to the (1 + 2d), so each coefficient comes from the inverse power.
        inverse = pow(1 + 2 * each, -1, 2 * N)
        turned = [coefficient(self.secret, k * inverse) for k in range(N)]
        for digit, worth in zip(public.digits, public.worths, strict=True):
            key = zip(times(digit, self.secret, Q), turned, strict=True)
            self.question += pack(((it - worth * s + coins.noise()) % Q for it, s in key), 24)

    def read(self, head: bytes, row_bytes: int, shared: bytes, own: bytes) -> bytes:
        """Any halves read as some row, so check them first."""
        row, shared_parts, own_parts = b"", Fields(shared), Fields(own)
        for start in range(0, row_bytes, PART_BYTES):
            count = 2 * min(PART_BYTES, row_bytes - start)
            mask = times(unpack(shared_parts.take(SHARED_BYTES), 12, N), self.secret, 2**12)
            run = -(-count * self.fold // N)
            values = (
                (64 * number - mask[n % run + self.fold * (n // run)] + 128) // 256 % 16
                for n, number in enumerate(unpack(own_parts.take(-(-count * 6 // 8)), 6, count))
            )
            row += pack(values, 4)
        key = sha256(b"lantern encrypted row\0" + head + self.channel.to_bytes(2))
        return xor(row, Stream(key).take(row_bytes))
