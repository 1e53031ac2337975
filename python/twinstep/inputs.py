"""A job's input, as it travels: in the request if it is small, or else as a blob."""

import base64
import hashlib
import io
from pathlib import Path

from . import secret
from .errors import Damaged, Invalid

MAX_INLINE_BYTES = 32 << 10


class Input:
    """Bytes, text or a file. A large file is streamed, and never held in memory."""

    def __init__(self, source: str | bytes | Path):
        # A pipe could not be read a second time, to upload it.
        if isinstance(source, Path) and not source.is_file():
            raise Invalid(f"the input {source} is not a regular file")
        self._source = source.encode() if isinstance(source, str) else source
        with self._open() as file:
            head, digest = b"", hashlib.sha256()
            for piece in secret.checked(self._source, file, 1 << 20):
                head = head or piece
                digest.update(piece)
            self.size = file.tell()
        self.sha256 = digest.hexdigest()
        self.is_blob = self.size > MAX_INLINE_BYTES
        if self.is_blob:
            self.fields = {"inputBlob": {"sha256": base64.b64encode(digest.digest()).decode(), "size": self.size}}
        else:
            self.fields = {"input": base64.b64encode(head).decode()}

    def _open(self):
        return self._source.open("rb") if isinstance(self._source, Path) else io.BytesIO(self._source)

    def upload(self, node):
        with self._open() as file:
            try:
                node.upload(self.sha256, self.size, file)
            except Damaged:
                raise Invalid("an input file changed while it was being submitted") from None
