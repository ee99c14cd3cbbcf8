"""An organizer whose agent has no relay, and runs under a cap on memory and time."""

import os
import re
import resource
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

CAP_BYTES = 1 << 30
CAP_SECONDS = 180
os.environ["LANTERN_PASSPHRASE"] = "a passphrase for measuring"


def rows(people: int) -> Iterator[list[str]]:
    yield ["Member ID", "Name", "Address", "Phone", "Email", "Groups"]
    for n in range(1, people + 1):
        name = ["Inés Muñoz", "ليلى حداد", "Chen Wei"][n % 3]
        yield [
            f"{n:07}",
            f"{name} {n}",
            f"{n // 40} Alder Street flat {n % 40}",
            f"+1 555 {n:07}",
            f"member{n}@example.org",
            f"District {n % 300}",
        ]


def peak_mib(pid: int) -> int | None:
    """None if it has died."""
    peak = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())
    return int(peak[1]) >> 10 if peak else None


class Organizer:
    def __init__(self, lantern: Path, folder: Path) -> None:
        self.lantern, self.folder = lantern, folder
        # Ports that are held and never listened on, so that the agent's calls reach nobody.
        self.ports = [socket.socket() for _ in range(4)]
        for port in self.ports:
            port.bind(("127.0.0.1", 0))
        addresses = [f"127.0.0.1:{port.getsockname()[1]}" for port in self.ports]
        relay = "relay init --dir {0} --cooperative {0} --mesh-address {1} --public-address {2}"
        requests = "one/request.json two/request.json lantern-org/request.json"
        for line in [
            "fed init",
            "org init --name Tenants --roster 100",
            relay.format("one", *addresses[:2]),
            relay.format("two", *addresses[2:]),
            f"fed found --name Test --retention-days 0 --app-address https://lantern.invalid/ {requests}",
            "org join federation/directories",
        ]:
            done = self.run(line)
            assert done.returncode == 0, done.stderr

    def run(self, line: str) -> subprocess.CompletedProcess[str]:
        command = [str(self.lantern), *line.split()]
        return subprocess.run(
            command,
            cwd=self.folder,
            capture_output=True,
            text=True,
            timeout=CAP_SECONDS,
            check=False,
        )

    @contextmanager
    def agent(self) -> Iterator[int]:
        """Runs the agent, and gives its process id once it answers."""
        command = [str(self.lantern), "org", "run", "--listen", "127.0.0.1:0"]
        quiet = subprocess.DEVNULL
        with subprocess.Popen(command, cwd=self.folder, stdout=quiet, stderr=quiet) as agent:
            try:
                resource.prlimit(agent.pid, resource.RLIMIT_DATA, (CAP_BYTES, CAP_BYTES))
                while self.run("org groups").returncode != 0 and agent.poll() is None:
                    time.sleep(0.2)
                yield agent.pid
            finally:
                agent.kill()
