"""The notation of docs/notifications.md, and a cursor over bytes."""

import hashlib

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from nacl import bindings as sodium

from . import Invalid

ORDER = 2**252 + 27742317777372353535851937790883648493


def scalar(number: int) -> bytes:
    return (number % ORDER).to_bytes(32, "little")


def h(label: str, data: bytes, length: int = 32) -> bytes:
    return hashlib.sha256(b"lantern1 " + label.encode() + b"\0" + data).digest()[:length]


def stream(key: bytes, salt: bytes, length: int) -> bytes:
    cipher = Cipher(algorithms.AES(key), modes.CTR(salt + bytes(8)))
    return cipher.encryptor().update(bytes(length))


def block_cipher(key: bytes) -> Cipher[modes.ECB]:
    return Cipher(algorithms.AES(key), modes.ECB())


def xor(left: bytes, right: bytes) -> bytes:
    return bytes(a ^ b for a, b in zip(left, right, strict=True))


def commitment(device: bytes, blinds: bytes, challenge: bytes, response: bytes) -> bytes:
    """A proof's R, pseudonym by pseudonym, where a phone folds the blinds into one scalar."""
    c, s = int.from_bytes(challenge, "little"), int.from_bytes(response, "little")
    if not (c and 0 < s < ORDER):
        raise Invalid("the proof is malformed")
    point = sodium.crypto_scalarmult_ed25519_base_noclamp(response)
    for power, start in enumerate(range(0, len(blinds), 32), start=1):
        blind = scalar(int.from_bytes(blinds[start : start + 32], "little"))
        pseudonym = sodium.crypto_scalarmult_ed25519_noclamp(blind, device)
        term = sodium.crypto_scalarmult_ed25519_noclamp(scalar(pow(c, power, ORDER)), pseudonym)
        point = sodium.crypto_core_ed25519_sub(point, term)
    return point


class Fields:
    """Takes fields off the front of some bytes."""

    def __init__(self, data: bytes) -> None:
        self.rest = memoryview(data)

    def take(self, length: int) -> bytes:
        if length > len(self.rest):
            raise Invalid("it is cut short")
        field, self.rest = self.rest[:length], self.rest[length:]
        return bytes(field)

    def number(self, length: int) -> int:
        return int.from_bytes(self.take(length))

    def leb128(self) -> int:
        number = 0
        for shift in range(0, 70, 7):
            byte = self.number(1)
            number |= (byte & 0x7F) << shift
            if byte < 0x80:
                return number
        raise Invalid("a number is too long")
