"""Fetching one channel by an encrypted question (docs/encrypted-reads.md)."""

import hmac
import secrets

from . import Invalid, certificate, pages
from .directory import Directory
from .pages import sha256
from .primitives import Fields
from .ring_lwe import PART_BYTES, SHARED_BYTES, PublicHalves, Slot
from .sharing import seal
from .subscription import Subscriber

ASK, VOUCHED = 9, 9
RUN_PAGES = 32


class EncryptedSubscriber(Subscriber):
    ANSWER = VOUCHED

    def subscribe(self, directory: Directory) -> None:
        count, layout = directory.settings["pace"], directory.layout_id()
        public = PublicHalves(directory.federation, layout, self.bucket, count)
        wanted = [self.channel(directory), None]
        channels = [secrets.randbelow(count) if it is None else it for it in wanted]
        self.slots = [Slot(public, channel, secrets.token_bytes(32)) for channel in channels]
        question, terms = (
            b"".join(it.question for it in self.slots),
            self.bucket.to_bytes(2) + layout,
        )
        self.layout, self.question = layout, sha256(b"lantern question\0" + terms + question)
        partner, key = secrets.choice(list(self.keys(2).items())[1:])
        self.seed, front = secrets.token_bytes(32), self.front.to_bytes(2)
        sealed = seal(self.seed, key, terms + front + b"lantern voucher seed")
        start = (
            bytes([self.number]) + terms + b"\1" + front + self.question + bytes([len(channels)])
        )
        self.send(ASK, start + partner.to_bytes(2) + sealed + b"\1" + question)

    def take_run(self, body: Fields, log: list[pages.Page]) -> None:
        """Heads are worked out from where `log` ends, so pages from elsewhere lack a certificate."""
        _, version, _ = body.take(12), body.number(4), body.take(32)
        directory, first, run = pages.named(self.versions, version), len(log), log[-1:]
        if directory.layout_id() != self.layout or not 0 < (count := body.number(1)) <= RUN_PAGES:
            raise Invalid("the answer does not fit the question")
        for _ in range(count):
            before = run[-1] if run else None
            run.append(self.page_after(before, directory, body.number(8), body.take(20)))
        run, head = run[-count:], run[-1].head
        certificate.verify_alone(body.take(body.number(4)), directory.replicas(self.bucket), head)
        voucher, shared, own = body.take(16), body.take(body.number(4)), bytes(body.rest)
        row = directory.settings["column_bytes"] + 1
        lengths = SHARED_BYTES * -(-row * count // PART_BYTES), -(-row * count * 3 // 2)
        statement = sha256(b"lantern vouched\0" + self.layout + first.to_bytes(8) + head + shared)
        expected = hmac.digest(self.seed, statement + self.question + own, "sha256")[:16]
        fits = (len(shared), len(own)) == (lengths[0], len(self.slots) * lengths[1])
        if not (fits and hmac.compare_digest(voucher, expected)):
            raise Invalid("an answer fails its check")
        # Decrypting takes time and gives any bytes, so nothing here may refuse a row.
        rows = Fields(self.slots[0].read(head, row * count, shared, own))
        for page in run:
            page.columns = {self.slots[0].channel: rows.take(row)[:-1]}
        log += run
