"""What this user remembers of a cluster. The files are those of the command line, so each learns from the other."""

import base64
import contextlib
import hashlib
import os
import re
import secrets
from pathlib import Path

from .errors import Rewritten

_MARK = re.compile(r"([!-\-/-~]*)\.(\d+)\.[!-\-/-~]+")
_CHECKPOINT = re.compile(r"twinstep/\w+\n(\d+)\n([A-Za-z0-9+/]{43}=)\n")


class _Note:
    """One file. If it cannot be written, its text lasts as long as the client."""

    def __init__(self, name):
        folder = os.environ.get("XDG_STATE_HOME", "")
        if not os.path.isabs(folder):
            folder = os.path.expanduser("~/.local/state")
        self.path, self._unsaved = Path(folder, "twinstep", name), None

    def read(self):
        if self._unsaved is not None:
            return self._unsaved
        try:
            return self.path.read_bytes().decode()
        except (OSError, ValueError):
            return ""

    def write(self, text):
        draft = self.path.with_name(f".{self.path.name}-{secrets.token_hex(8)}")
        self._unsaved = text
        if not self.path.is_absolute():  # there is no home
            return
        with contextlib.suppress(OSError):
            self.path.parent.mkdir(0o700, parents=True, exist_ok=True)
            try:
                with draft.open("wb") as file:
                    file.write(text.encode())
                    file.flush()
                    os.fsync(file.fileno())
                draft.replace(self.path)
                self._unsaved = None
            finally:
                draft.unlink(missing_ok=True)


class Mark:
    """The cluster's signed word on how far it has come. Nodes that are shown one can tell that their disks are old."""

    def __init__(self, pin):
        self._note = _Note(pin.hex() + ".mark")
        self.latest = _later("", self._note.read())

    def learn(self, mark):
        if (mark := _later(self.latest, mark or "")) != self.latest:
            self.latest = mark
            self._note.write(_later(self._note.read(), mark))


def _later(held, come):
    old, new = _MARK.fullmatch(held), _MARK.fullmatch(come)
    if new and (not old or old[1] != new[1] or int(new[2]) >= int(old[2])):
        return come
    return held if old else ""


class Nodes:
    """The cluster's addresses. After a move, the old one in a token is no longer dialled."""

    def __init__(self, token):
        digest = hashlib.sha256(",".join(token.nodes).encode()).hexdigest()
        self._note = _Note(f"{token.pin.hex()}.{digest[:16]}.nodes")
        remembered = _addresses(self._note.read())
        moved = len(remembered) == len(token.nodes) and set(remembered) & set(token.nodes)
        self.latest = remembered if moved or len(remembered) > len(token.nodes) else token.nodes

    def learn(self, text):
        told = _addresses(text or "")
        if told != self.latest and len(told) == len(self.latest):
            self.latest = told
            self._note.write(text)


def _addresses(text):
    addresses = text.split(",")
    return addresses if all(re.fullmatch(r"\S+:\d+", address) for address in addresses) else []


class History:
    """The latest checkpoint of the receipt log. The next one must extend it."""

    def __init__(self, pin):
        self._note = _Note(pin.hex() + ".checkpoint")

    def check(self, get_checkpoint):
        """Raises Rewritten unless the log still holds every outcome and alarm that this user has seen."""
        remembered = self._note.read()
        size, root = _tree(remembered)
        answer = get_checkpoint({"earlierSizes": [size]})
        new_size, new_root = _tree(answer["checkpoint"])
        proof = base64.b64decode(answer["consistencyProofs"][0])
        if not _extends(size, root, new_size, new_root, [proof[i : i + 32] for i in range(0, len(proof), 32)]):
            raise Rewritten(
                f"the cluster's history was rewritten: its log had {size} statements, and the {new_size} that it has now do not include "
                "them all. Results and alarms that you have seen may be gone. If the operator has restored a backup, "
                f"run `twinstep checkpoint --accept`, or move {self._note.path} away"
            )
        if new_size > size and self._note.read() == remembered:  # another program may have stored a later one
            self._note.write(answer["checkpoint"])


def _tree(checkpoint):
    """The connection is to a node that the token pins, so the signature need not be checked."""
    found = _CHECKPOINT.match(checkpoint)
    return (int(found[1]), base64.b64decode(found[2])) if found else (0, b"")


def _extends(old_size, old_root, size, root, proof):
    """Checks a consistency proof of RFC 6962, from its root down."""

    def roots(low, high, rest):
        """Returns the hashes of the leaves from low to high, in the old tree and in the new."""
        if high == old_size:
            (known,) = rest if low > 0 else [old_root, *rest]
            return known, known
        middle, other = low + (1 << (high - low - 1).bit_length() - 1), rest[-1]
        if old_size <= middle:
            old, new = roots(low, middle, rest[:-1])
            return old, _node(new, other)
        old, new = roots(middle, high, rest[:-1])
        return _node(other, old), _node(other, new)

    try:
        return old_size == 0 or old_size <= size and roots(0, size, proof) == (old_root, root)
    except (IndexError, ValueError):  # the proof has the wrong length
        return False


def _node(left, right):
    return hashlib.sha256(b"\1" + left + right).digest()
