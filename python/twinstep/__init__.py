"""Submit batches to a twinstep cluster, and fetch their verified outputs.

A Client needs the twinstep program, and a token. That names the coordinators, pins the cluster's
CA and holds the secret. Every call is safe to repeat, so the client rides through
a failover by itself. Every output is checked against its digest before you see it.
"""

from .client import Client
from .errors import Damaged, Denied, Error, Exists, Incomplete, Invalid, Lost, NotFound, Rewritten, Unavailable
from .jobs import File, Job, Output
from .records import Batch, Result

__all__ = [
    "Batch", "Client", "File", "Job", "Output", "Result",
    "Damaged", "Denied", "Error", "Exists", "Incomplete", "Invalid", "Lost", "NotFound", "Rewritten", "Unavailable",
]
