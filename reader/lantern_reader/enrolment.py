"""Invitations, replies and daily keys (docs/notifications.md)."""

import base64
import re
from dataclasses import dataclass

from nacl import bindings as sodium

from . import Invalid
from .primitives import Fields, h, stream, xor

INVITATION = "lantern:invitation:"
# More than any code has after its prefix, in whole blocks of base32.
MAX_SYMBOLS = 200
DAY_MS = 86_400_000


@dataclass(frozen=True)
class Era:
    """Number 0 is the time before record format 4."""

    number: int = 0
    first_day: int = 0
    horizon: int = 0


def stepped(chain: bytes, steps: int) -> bytes:
    for _ in range(steps):
        chain = h("ratchet", chain)
    return chain


@dataclass(frozen=True)
class Pair:
    federation: bytes
    organizer: int
    member_secret: bytes
    first_day: int
    chain: bytes
    person: bytes | None = None
    key_for_replies: bytes | None = None

    @property
    def member(self) -> bytes:
        return sodium.crypto_scalarmult_base(self.member_secret)

    def day_key(self, device: bytes, era: Era, time_ms: int) -> bytes:
        chain, first_day = self.chain, self.first_day
        if era.number:
            chain = h("era", stepped(chain, max(era.horizon - first_day, 0) + era.number - 1))
            first_day = max(era.first_day, first_day if first_day > era.horizon else 0)
        chain = stepped(chain, time_ms // DAY_MS - first_day)
        # The conversion refuses a key that is not of prime order.
        montgomery = sodium.crypto_sign_ed25519_pk_to_curve25519(device)
        return h("day", chain + sodium.crypto_scalarmult(self.member_secret, montgomery))


def find_invitation(text: str) -> bytes:
    """The body of the one invitation in a text. Only its checksum says where it ends."""
    text = re.sub(r"[^0-9a-z:]", "", text.lower().replace("%3a", ":"))
    bodies: set[bytes] = set()
    for rest in text.split(INVITATION)[1:]:
        symbols = rest.translate(str.maketrans("018", "oib", "9:"))[:MAX_SYMBOLS]
        code = base64.b32decode(symbols.ljust(MAX_SYMBOLS, "a"), casefold=True)
        ends = range(1, len(symbols) * 5 // 8 - 3)
        bodies |= {
            code[:end] for end in ends if h("checksum", code[:end], 4) == code[end : end + 4]
        }
    if len(bodies) > 1:
        raise Invalid("this text has several invitations")
    if not bodies:
        raise Invalid("this is not an invitation, or it is mistyped")
    return bodies.pop()


def accept(invitation: str, member_secret: bytes, one_time_secret: bytes) -> tuple[Pair, str]:
    """Returns the pair, and the reply to hand back to the organizer."""
    body = find_invitation(invitation)
    fields = Fields(body)
    if (version := fields.number(1)) not in (1, 2):
        raise Invalid("this invitation is from a newer release")
    federation, organizer, first_day = fields.take(32), fields.leb128(), fields.leb128()
    theirs = fields.take(32)
    terms = b"\1" + body[1 : len(body) - len(fields.rest)]
    person = fields.take(8) if version == 2 else None
    device = fields.take(32) if fields.rest else None
    secrets = (member_secret, one_time_secret)
    member, one_time = map(sodium.crypto_scalarmult_base, secrets)
    lasting, fleeting = (sodium.crypto_scalarmult(secret, theirs) for secret in secrets)
    root = h("enrol", fleeting + lasting + member + one_time + terms)
    reply = b"\1" + h("invitation id", theirs, 8) + member + one_time + h("confirm", root, 16)
    encoded = base64.b32encode(reply + h("checksum", reply, 4)).rstrip(b"=")
    pair = Pair(federation, organizer, member_secret, first_day, h("chain", root), person, device)
    return pair, "lantern:reply:" + encoded.decode()


def seal(code: str, device: bytes, one_time_secret: bytes) -> bytes:
    """A reply code or leave code as it is posted to a relay's drop (docs/drop.md)."""
    _, kind, symbols = code.split(":")
    fields = base64.b32decode(symbols + "=" * (-len(symbols) % 8))[1:-4]
    plain = (bytes([("reply", "leave").index(kind)]) + fields).ljust(112, b"\0")
    public = sodium.crypto_scalarmult_base(one_time_secret)
    montgomery = sodium.crypto_sign_ed25519_pk_to_curve25519(device)
    secret = sodium.crypto_scalarmult(one_time_secret, montgomery) + public
    text = xor(plain, stream(h("drop key", secret, 16), bytes(8), len(plain)))
    return public + text + h("drop tag", secret + text, 16)
