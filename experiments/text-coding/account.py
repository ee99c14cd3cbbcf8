"""Prints where a bucket's bytes go in a surge to lists, by the packer's arithmetic.

Takes a workload's folder. It leaves out texts that need a tail, of which the usual workload has few.
"""

import json
import sys
from collections import Counter
from pathlib import Path

from contexts import WORDS, Model, by_byte, by_character

BUCKETS = 32


def alert(text: int, members: int, width: int, is_bundled: bool) -> Counter[str]:
    lead = 8 * is_bundled
    used = Counter({"Texts": text, "Ids, times and flags": 15, "Headers and trailers": 1})
    follower, bundled = (width + lead - 59) // 18, 2 * (width + 1) // 33
    room, link, vouchers = max((width + lead - 59 - text) // 18, 1), 0, 0
    while members + vouchers:
        used.update({"Columns": 1, "Salts": 8})
        if is_bundled and vouchers < room and members + vouchers > room + follower:
            count = min(members, bundled)
            members, vouchers = members - count, vouchers + 1
            tags = (3 * count + 1) // 2
            used.update({"Tags": tags, "Records": 15 * (count - 1), "Headers and trailers": 6})
            continue
        shared = min(vouchers, room)
        count = min(members, room - shared)
        members, vouchers = members - count, vouchers - shared
        used.update({"Tags": 2 * count, "Records": 16 * count - 2 * lead, "Vouchers": 18 * shared})
        used.update({"Proofs": 32 + lead, "Links": link, "Headers and trailers": 3 + (shared > 0)})
        room, link = follower, 16
    used["Empty room"] = used["Columns"] * (width + 1) - used.total()
    return used


if __name__ == "__main__":
    sends = [json.loads(it) for it in (Path(sys.argv[1]) / "sends.jsonl").read_text().splitlines()]
    for width, model in [(224, Model(by_byte(4), b"")), (204, Model(by_character(True), WORDS))]:
        total: Counter[str] = Counter()
        for send in sends:
            text = round(model.coded_bytes(send["text"].encode()))
            for members in Counter(it % BUCKETS for it in send["to"]).values():
                total.update(alert(text, members, width, width == 204))
        print(width, {name: round(count / BUCKETS) for name, count in total.items()})
