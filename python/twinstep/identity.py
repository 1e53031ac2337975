"""Tokens, and how a token's pin becomes trust in a server.

The ssl module can check a chain only against a whole certificate, and a token has
just the digest of the CA's key. So we ask the server for its CA, sending nothing
of ours, and compare that key with the pin. The secret travels only on later
connections, whose handshake proves that this CA certified the server as a node.
"""

import base64
import hashlib
import http.client
import ssl
import zlib
from dataclasses import dataclass, field

from .errors import Invalid

_PREFIX = "twinstep1_"
_MAX_CA_BYTES = 16 << 10
# OpenSSL's X509_V_FLAG_NO_CHECK_TIME. Trust in a cluster depends on no clock.
_IGNORE_DATES = 0x200000


class WrongCluster(Exception):
    """Trying this server again will not help."""

    def __str__(self):
        return "the server is not a coordinator of the cluster that issued this token"


@dataclass(frozen=True)
class Token:
    nodes: list[str]
    pin: bytes
    secret: str = field(repr=False)

    @classmethod
    def parse(cls, text: str) -> "Token":
        """Errors never quote the text, which may be a nearly whole secret."""
        text = text.strip()
        if not text.startswith(_PREFIX):
            raise Invalid(f"not a token: a token is one word that starts with {_PREFIX}")
        word = text.removeprefix(_PREFIX)
        try:
            raw = base64.b32decode(word + "=" * (-len(word) % 8), casefold=True)
        except ValueError:
            raw = b""
        body, checksum = raw[:-4], raw[-4:]
        if len(body) <= 64 or zlib.crc32(body).to_bytes(4, "big") != checksum:
            raise Invalid("the token is cut short or mistyped: copy it again, whole and on one line")
        secret = base64.b32encode(body[32:64]).decode().rstrip("=").lower()
        return cls(body[64:].decode().split(","), body[:32], secret)


def connect(address: str, pin: bytes, timeout_s: float, trust: ssl.SSLContext | None):
    """Returns a connection to a proven node, and the trust to pass next time."""
    try:
        trust = trust or _trust(address, pin, timeout_s)
        connection = http.client.HTTPSConnection(address, timeout=timeout_s, context=trust, blocksize=1 << 20)
        connection.connect()
    except ssl.SSLCertVerificationError as error:
        raise WrongCluster from error
    # Left to itself, http.client would dial again without the check below.
    connection.auto_open = False
    # The same CA certifies workers, which nobody trusts.
    if (("organizationalUnitName", "node"),) not in connection.sock.getpeercert()["subject"]:
        connection.close()
        raise WrongCluster
    return connection, trust


def _trust(address, pin, timeout_s):
    unchecked = _context()
    unchecked.verify_mode = ssl.CERT_NONE
    connection = http.client.HTTPSConnection(address, timeout=timeout_s, context=unchecked)
    try:
        connection.request("GET", "/ca.pem")
        pem = connection.getresponse().read(_MAX_CA_BYTES)
    finally:
        connection.close()
    try:
        ca = ssl.PEM_cert_to_DER_cert(pem.decode())
        # Exactly one certificate, or a second would be trusted along with it.
        [(_, certificate)] = _elements(ca)
        (_, signed), *_ = _elements(certificate)
        _version, _serial, _algorithm, _issuer, _dates, _subject, (key, _), *_ = _elements(signed)
        if not signed.startswith(b"\xa0") or hashlib.sha256(key).digest() != pin:
            raise WrongCluster
        trust = _context()
        trust.load_verify_locations(cadata=ca)
    except (ValueError, ssl.SSLError) as error:
        raise WrongCluster from error
    return trust


def _context():
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.verify_flags |= _IGNORE_DATES
    return context


def _elements(der):
    """Yields each element of some DER, whole and as its contents alone."""
    while der:
        tag, size = der[:2]
        # OpenSSL would read a long tag or an open length in another way than we do.
        if tag & 0x1F == 0x1F or size == 0x80:
            raise ValueError("not DER")
        start = 2
        if size > 0x80:
            start += size - 0x80
            size = int.from_bytes(der[2:start], "big")
        if start + size > len(der):
            raise ValueError("cut short")
        yield der[: start + size], der[start : start + size]
        der = der[start + size :]
