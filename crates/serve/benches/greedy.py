#!/usr/bin/env python3
"""One greedy client against a relay that this script starts on loopback, under a cap of 1 GiB.

    crates/serve/benches/greedy.py LANTERN

For each case it prints the longest gap between a stream's pages (500 ms is usual), the answers to a
phone that catches up and to an administrator who publishes, and the relay's peak memory.
"""

import contextlib
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

CASE_S = 12
TLS = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
TLS.check_hostname, TLS.verify_mode = False, ssl.CERT_NONE
NESTED = b'lantern-directory-1 %s\n{"x":[%s0]}' % (
    b"0" * 128,
    (b"[" * 100 + b"]" * 100 + b",") * 83_000,
)


def post(body: bytes) -> bytes:
    return b"POST /v1/directory HTTP/1.1\r\ncontent-length: %d\r\n\r\n%s" % (len(body), body)


CHUNKED = b"POST /v1/directory HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n"
# Connections, and what each sends.
CASES = {
    "nothing": (0, b""),
    "16 MiB of nested arrays": (1, post(NESTED)),
    "131,072 one-byte chunks": (1, CHUNKED + b"1\r\nx\r\n" * 131_072),
    "9 stalled uploads": (9, post(NESTED)[:-1]),
    "60,000 requests for status": (1, b"GET /v1/status HTTP/1.1\r\n\r\n" * 60_000),
    "60,000 requests for pages": (1, b"GET /v1/buckets/0/pages HTTP/1.1\r\n\r\n" * 60_000),
}


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return int(server.getsockname()[1])


def connect(port: int) -> ssl.SSLSocket:
    return TLS.wrap_socket(socket.create_connection(("127.0.0.1", port), timeout=5))


def answer(port: int, request: bytes) -> str:
    try:
        with connect(port) as client:
            client.sendall(request)
            return client.recv(12)[9:].decode()
    except OSError:
        return "none"


def flood(port: int, request: bytes, end: float) -> None:
    with contextlib.suppress(OSError), connect(port) as client:
        client.settimeout(0.001)
        unsent = memoryview(request)
        while time.monotonic() < end:
            with contextlib.suppress(TimeoutError):
                while client.recv(1 << 16) and time.monotonic() < end:
                    pass
            with contextlib.suppress(TimeoutError):
                for _ in range(64):
                    unsent = unsent[client.send(unsent[: 1 << 14]) :] if unsent else unsent


def longest_gap(port: int, end: float) -> float:
    last, longest = time.monotonic(), 0.0
    with contextlib.suppress(OSError), connect(port) as client:
        client.settimeout(CASE_S)
        client.sendall(b"GET /v1/buckets/0/stream HTTP/1.1\r\n\r\n")
        while client.recv(1 << 16) and last < end:
            longest, last = max(longest, time.monotonic() - last), time.monotonic()
    return max(longest, end - last)


def found(run: Callable[[str], object], ports: list[int]) -> None:
    for n, port in enumerate(ports):
        addresses = f"--mesh-address 127.0.0.1:{free_port()} --public-address 127.0.0.1:{port}"
        run(f"relay --dir r{n} init --cooperative c{n} {addresses}")
    run("org --dir ana init --name Ana --roster 500")
    run("fed init")
    requests = "r0/request.json r1/request.json ana/request.json"
    run(
        f"fed found --name Trial --pace-for whole --buckets 1 --round-ms 500 --peak 1000 {requests}"
    )


def measure(lantern: Path, folder: Path, count: int, request: bytes) -> str:
    def run(line: str) -> None:
        options = {"LANTERN_PASSPHRASE": "harbour lights at dusk"}
        subprocess.run(
            [lantern, *line.split()], cwd=folder, env=options, check=True, capture_output=True
        )

    ports = [free_port(), free_port()]
    found(run, ports)
    with contextlib.ExitStack() as stack:
        relays = []
        for n in range(2):
            subprocess.run(["cp", "-r", "federation/directories", f"r{n}"], cwd=folder, check=True)
            run(f"relay --dir r{n} found")
            command = [
                "prlimit",
                f"--data={1 << 30}",
                str(lantern),
                "relay",
                "--dir",
                f"r{n}",
                "run",
                "--uplink-mbit=10",
            ]
            relays.append(
                stack.enter_context(
                    subprocess.Popen(command, cwd=folder, stderr=subprocess.DEVNULL)
                )
            )
            stack.callback(relays[-1].kill)
        time.sleep(6)
        end, port = time.monotonic() + CASE_S, ports[0]
        for _ in range(count):
            threading.Timer(1, flood, (port, request, end)).start()
        directory = (folder / "r0/directories/1.directory").read_bytes()
        answers: list[str] = []
        others = [b"GET /v1/buckets/0/pages HTTP/1.1\r\n\r\n", post(directory)]
        asking = threading.Timer(6, lambda: answers.extend(answer(port, it) for it in others))
        asking.start()
        gap = longest_gap(port, end)
        asking.join()
        if relays[0].poll() is not None:
            return "the relay died"
        peak = Path(f"/proc/{relays[0].pid}/status").read_text().split("VmHWM:")[1].split()[0]
        return (
            f"gap {gap:4.1f} s, pages {answers[0]}, directory {answers[1]}, {int(peak) >> 10} MiB"
        )


if __name__ == "__main__":
    for name, case in CASES.items():
        with tempfile.TemporaryDirectory() as scratch:
            print(
                f"{name:28}", measure(Path(sys.argv[1]).resolve(), Path(scratch), *case), flush=True
            )
