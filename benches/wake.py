#!/usr/bin/env python3
"""Whether `lantern host` keeps the clock, as seen by a TLS push service on loopback that answers late.

    taskset -c 0,1 benches/wake.py LANTERN DIRECTORIES [--subscriptions N] [--period S] [--seconds S]

DIRECTORIES is the `directories` folder of a federation on this machine. Its relays need not run.
The subscriptions are written straight into the store, so this also times a restart. It needs openssl.
"""

import argparse
import asyncio
import os
import shutil
import sqlite3
import ssl
import subprocess
import tempfile
import time
from array import array
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("lantern", type=os.path.abspath)
parser.add_argument("directories", type=os.path.abspath)
parser.add_argument("--subscriptions", type=int, default=200_000)
parser.add_argument("--period", type=int, default=300)
parser.add_argument("--seconds", type=int, default=660)
parser.add_argument("--answer-ms", type=int, default=50)
args = parser.parse_args()
last, gaps = array("d", bytes(8 * args.subscriptions)), array("d")


class PushService(asyncio.Protocol):
    def connection_made(self, transport):
        self.transport, self.unread = transport, b""

    def data_received(self, data):
        *requests, self.unread = (self.unread + data).split(b"\r\n\r\n")
        for request in requests:
            number, now = int(request.split(b"/", 2)[1]), time.monotonic()
            if last[number]:
                gaps.append(now - last[number])
            last[number] = now
            answer = b"HTTP/1.1 201 Created\r\ncontent-length: 0\r\n\r\n"
            asyncio.get_running_loop().call_later(
                args.answer_ms / 1000, self.transport.write, answer
            )


def start(origin):
    line = f"host --app app --listen 127.0.0.1:0 --contact mailto:a@example.org --push-service {origin}"
    env = {**os.environ, "SSL_CERT_FILE": "cert.pem"}
    host = subprocess.Popen([args.lantern, *line.split()], stdout=subprocess.PIPE, env=env)
    assert host.stdout.readline().startswith(b"Serving")
    return host


def certified():
    certify = (
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -out cert.pem"
        " -subj /CN=push -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE"
    )
    subprocess.run(certify.split(), check=True, capture_output=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain("cert.pem", "key.pem")
    return tls


async def main(tls):
    server = await asyncio.get_running_loop().create_server(
        PushService, "127.0.0.1", 0, ssl=tls, backlog=1024
    )
    origin = f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"
    shutil.copytree(args.directories, "host/directories")
    Path("app").mkdir()
    Path("app/index.html").touch()

    host = await asyncio.to_thread(start, origin)
    host.kill()
    host.wait()
    store = sqlite3.connect("host/wake.sqlite")
    rows = (
        (f"{origin}/{n}/{os.urandom(80).hex()}", args.period, n % 65_536)
        for n in range(args.subscriptions)
    )
    with store:
        store.executemany("INSERT INTO subscriptions VALUES (?, ?, ?)", rows)
    store.close()

    began = time.monotonic()
    host = await asyncio.to_thread(start, origin)
    try:
        print(f"started in {time.monotonic() - began:.1f} s")
        await asyncio.sleep(args.seconds)
        ended = time.monotonic()
    finally:
        host.kill()
    usage = (await asyncio.to_thread(os.wait4, host.pid, 0))[2]
    overdue = sum(ended - it > args.period for it in last)
    print(f"{len(gaps)} intervals from {min(gaps):.1f} to {max(gaps):.1f} s")
    print(
        f"{sum(it > args.period for it in gaps)} over the period, and {overdue} overdue at the end"
    )
    print(
        f"{(usage.ru_utime + usage.ru_stime) / (ended - began):.2f} cores, {usage.ru_maxrss / 1024:.0f} MiB"
    )


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    asyncio.run(main(certified()))
