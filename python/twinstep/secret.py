"""Keeps keys and tokens from the workers, by the same rules as the Go package internal/storage/secret."""

import re

from .errors import Invalid

_OVERLAP_BYTES = 4 << 10
# Each begins with fixed words, which can be searched for quickly.
_TEXTS = [(what, re.compile(text)) for what, text in (
    ("a twinstep token", rb"twinstep1_[a-z2-7]{100}"),
    ("a private key", rb"PRIVATE KEY-----(\s|\\[rn])+([\w-]+: [^\r\n]*[\r\n]+)*[A-Za-z0-9+/]{40}"),
    ("a private key", rb"PRIVATE KEY BLOCK-----(\s|\\[rn])+([\w-]+: [^\r\n]*[\r\n]+)*[A-Za-z0-9+/]{40}"),
    ("a private key", rb"AGE-SECRET-KEY-1[A-Z0-9]{58}"),
    ("an AWS key", rb"""aws_secret_access_key["']?\s*[=:]\s*["']?[A-Za-z0-9+/]{40}"""),
    ("an AWS key", rb"""AWS_SECRET_ACCESS_KEY["']?\s*[=:]\s*["']?[A-Za-z0-9+/]{40}"""),
    ("a GitHub token", rb"gh[po]_[A-Za-z0-9]{36}"),
    ("a GitHub token", rb"github_pat_\w{80}"),
    ("a GitLab token", rb"glpat-[\w-]{20}"),
    ("a Slack token", rb"xoxb-\d{10}"),
)]


def checked(source, file, piece_bytes):
    """Yields the pieces of an open file, and raises Invalid at one that holds a secret."""
    tail, texts = b"", _TEXTS
    while piece := file.read(piece_bytes):
        if not tail and piece.startswith(b"\x7fELF"):
            texts = texts[:1]  # libraries such as GnuTLS hold keys for their self-tests
        refuse("an input" if isinstance(source, bytes) else source, tail + piece, texts)
        tail = piece[-_OVERLAP_BYTES:]
        yield piece


def refuse(name, data, texts=_TEXTS):
    for what, text in texts:
        if text.search(data):
            raise Invalid(f"{name} holds {what}, and every worker could read it")
