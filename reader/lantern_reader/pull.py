"""Pulling from a relay (docs/http.md)."""

import json
import ssl
from collections.abc import Callable
from http.client import HTTPSConnection

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from . import Invalid, pages
from .directory import Directory, Relay, chain
from .primitives import Fields
from .subscription import Subscriber

MAX_BODY = 16 << 20


def connect(relay: Relay) -> HTTPSConnection:
    # The certificate is self-signed: the key in the directory stands in for an authority.
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    connection = HTTPSConnection(relay.address, timeout=10, context=context)
    connection.connect()
    connection.auto_open = 0
    key = x509.load_der_x509_certificate(connection.sock.getpeercert(True) or b"").public_key()
    if not isinstance(key, Ed25519PublicKey) or key.public_bytes_raw() != relay.key:
        raise Invalid("the relay's key is not the one in the directory")
    return connection


def get(connection: HTTPSConnection, path: str) -> bytes:
    connection.request("GET", f"/v1/{path}")
    response = connection.getresponse()
    body = response.read(MAX_BODY)
    if response.status != 200:
        raise Invalid(f"{path}: status {response.status}")
    return body


def pull(
    relay_id: int,
    known: Directory,
    bucket: int,
    channel: Callable[[Directory], int | None] | None,
    kind: type[Subscriber] = Subscriber,
) -> list[pages.Page]:
    """The bucket's log, verified, from a relay that has the version `known`.

    With `channel`, pages of the light pace have only that column, from that kind of subscription.
    """
    relay = known.relays[relay_id]
    connection, federation = connect(relay), known.federation
    head = json.loads(get(connection, f"buckets/{bucket}/head"))
    if not head["current"]:
        raise Invalid("the replica is catching up")
    newest = Directory(get(connection, "directory"), federation).version
    versions = chain([get(connection, f"directory/{n + 1}") for n in range(newest)], federation)
    if known.id not in (directory.id for directory in versions):
        raise Invalid("the relay lacks the given directory")
    log: list[pages.Page] = []
    # The version that the next page is taken to name. A front corrects a wrong guess.
    laid_out = [it for it in versions if it.layout is not None]
    expected, guesses = versions[0], 0
    while len(log) < head["next"]:
        if channel and expected.layout is not None:
            if (guesses := guesses + 1) > len(log) + 2 * len(versions):
                raise Invalid("the front withholds pages")
            with connect(relay).sock as front:
                subscriber = kind((relay_id, front), versions, bucket, channel)
                expected = subscriber.extend(log, expected, head["next"])
            continue
        # A light reader stops short of the first round that may have a layout.
        later = [it for it in laid_out if channel and it.version > expected.version]
        rounds = (it.activation - 1 - log[-1].round if log else 0 for it in later)
        count = max(1, min([1000, *rounds]))
        body = Fields(get(connection, f"buckets/{bucket}/pages?from={len(log)}&count={count}"))
        while True:
            log.append(pages.take(body, versions, bucket, log[-1] if log else None))
            if not body.rest:
                break
        expected = later[0] if later else log[-1].directory
    return log
