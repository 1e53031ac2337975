"""One node's HTTP, and moving on to another node when it fails."""

import hashlib
import http.client
import json
import logging
import random
import secrets
import time

from . import identity, memory
from .errors import Damaged, Denied, Error, Exists, Invalid, Lost, NotFound, Unavailable

_CONNECT_TIMEOUT_S = 3
# A paused node keeps its connections open, so only silence gives it away. A node
# may be silent for longer when it has more bytes to check or to log.
_SILENCE_S = 10
_MIN_BYTES_PER_S = 1 << 20
_DELAYED_AFTER_S = 2
_MAX_BACKOFF_S = 0.5
_MAX_MESSAGE_BYTES = 256 << 20
_CHUNK_BYTES = 1 << 20

# The codes of Connect that no other node would improve on.
_FINAL = {
    "invalid_argument": Invalid,
    "out_of_range": Invalid,
    "already_exists": Exists,
    "not_found": NotFound,
    "unauthenticated": Denied,
    "permission_denied": Denied,
}

_log = logging.getLogger("twinstep")


class Unmet(Error):
    """The cluster is not in the state that the call needs."""


class Node:
    """One coordinator, and the connection to it."""

    def __init__(self, address, token, mark, known):
        self.address = address
        self.call_id = None  # the same at every node for one call, so that only one of its tries takes effect
        self._token, self._mark, self._known = token, mark, known
        self._connection = self._trust = None

    def close(self):
        if self._connection:
            self._connection.close()
        self._connection = None

    def _request(self, method, path, body=None, headers=None, work_bytes=0):
        if not self._connection or not self._connection.sock:
            self._connection, self._trust = identity.connect(self.address, self._token.pin, _CONNECT_TIMEOUT_S, self._trust)
        self._connection.sock.settimeout(_SILENCE_S + work_bytes / _MIN_BYTES_PER_S)
        always = {"Authorization": "Bearer " + self._token.secret, "Twinstep-Mark": self._mark.latest}
        self._connection.request(method, path, body, {**always, **(headers or {})})
        response = self._connection.getresponse()
        self._mark.learn(response.getheader("Twinstep-Mark"))
        self._known.learn(response.getheader("Twinstep-Nodes"))
        return response

    def call(self, method, request, work_bytes=0, service="LabService"):
        """Makes one call of the API, in Connect's JSON."""
        body = json.dumps(request).encode()
        path = f"/twinstep.v1.{service}/{method}"
        # A node that lists only the first of these is a copy from before the cluster grew, and refuses the call.
        headers = {"Content-Type": "application/json", "Twinstep-Known-Nodes": ",".join(self._known.latest)}
        if self.call_id:
            headers["Twinstep-Call"] = self.call_id
        response = self._request("POST", path, body, headers, work_bytes + len(body))
        answer = response.read(_MAX_MESSAGE_BYTES)
        if response.getheader("Content-Type") != "application/json":
            raise Unavailable(f"{response.status} {response.reason}")
        try:
            answer = json.loads(answer)
        except ValueError:
            raise Unavailable("the answer was cut short") from None
        if response.status == 200:
            return answer
        kind = Unmet if answer["code"] == "failed_precondition" else _FINAL.get(answer["code"], Unavailable)
        raise kind(answer.get("message", answer["code"]))

    def upload(self, sha256, size, file):
        """Sends what the node lacks of a blob. Asking first also lets a refusal be heard."""
        path, headers = "/blobs/" + sha256, {"Upload-Length": size}
        response = self._request("PUT", path, b"", headers, size)
        if response.status == 409:
            response.read()
            offset = file.seek(int(response.getheader("Upload-Offset")))
            response = self._request("PUT", path, file, {**headers, "Upload-Offset": offset, "Content-Length": size - offset}, size)
        _check(response, 204).read()

    def download(self, sha256, size, file):
        """Writes a blob over whatever the file held."""
        response = self._request("GET", "/blobs/" + sha256, work_bytes=size)
        if response.status == 404:  # the node has asked the others
            raise Lost("the output is lost from storage")
        _check(response, 200)
        file.seek(0)
        file.truncate()
        digest = hashlib.sha256()
        while file.tell() <= size and (chunk := response.read(_CHUNK_BYTES)):
            digest.update(chunk)
            _write(file, chunk)
        if file.tell() < size:
            raise Unavailable("the download was cut short")
        if digest.hexdigest() != sha256:
            raise Damaged("the bytes do not match their digest")


def _write(file, chunk):
    try:
        file.write(chunk)
    except OSError as error:  # this disk's fault, and not the node's
        raise Error(f"cannot save the output: {error}") from error


def _check(response, wanted):
    if response.status == wanted:
        return response
    kind = {403: Denied, 422: Damaged}.get(response.status, Unavailable)
    raise kind(response.read(1024).decode(errors="replace").strip() or response.reason)


class Cluster:
    """The nodes, with the one that answered last in front."""

    def __init__(self, token):
        self._token, self._mark, self._known, self._nodes = token, memory.Mark(token.pin), memory.Nodes(token), []
        self._follow_moves()
        random.shuffle(self._nodes)

    def _follow_moves(self):
        for node in [n for n in self._nodes if n.address not in self._known.latest]:
            node.close()
            self._nodes.remove(node)
        dialled = {node.address for node in self._nodes}
        self._nodes += [Node(address, self._token, self._mark, self._known) for address in self._known.latest if address not in dialled]

    def close(self):
        for node in self._nodes:
            node.close()

    def on_any(self, do, timeout_s):
        """Runs do(node) on one node after another, until it succeeds or fails for good."""
        self._follow_moves()
        failures, hopeless = {}, set()
        since, backoff_s, told = None, 0.02, False
        call_id = secrets.token_hex(16)
        while True:
            for node in [n for n in self._nodes if n not in hopeless]:
                node.call_id = call_id
                try:
                    value = do(node)
                except (OSError, http.client.HTTPException, Unavailable, Damaged, identity.WrongCluster) as error:
                    node.close()
                    failures[node] = error
                    if isinstance(error, (Damaged, identity.WrongCluster)):
                        hopeless.add(node)
                    since = since or time.monotonic()
                except BaseException:
                    node.close()  # an interrupt may have left half an answer on it
                    raise
                else:
                    self._nodes.sort(key=lambda n: n is not node)
                    return value

            reasons = "; ".join(f"{node.address}: {error}" for node, error in failures.items())
            waited_s = time.monotonic() - since
            if len(hopeless) == len(self._nodes) or waited_s > timeout_s:
                kind = Damaged if any(isinstance(e, Damaged) for e in failures.values()) else Unavailable
                raise kind(f"no coordinator can serve this ({reasons})")
            if waited_s > _DELAYED_AFTER_S and not told:
                told = True
                _log.warning("no coordinator can serve this yet (%s); still trying", reasons)
            time.sleep(random.uniform(backoff_s / 2, backoff_s))
            backoff_s = min(2 * backoff_s, _MAX_BACKOFF_S)
