# Power cuts on separate machines

**The question:** do this release's new writes survive a real loss of power? A killed process keeps its unsynced writes, so one machine cannot tell.
They are the new job record, submissions of many entries, the parts of a disputed state, outputs that are sent from a trace, and downloads that begin while their batch runs.

The smallest cluster that answers it has eight machines: three coordinators, three with workers, a client that keeps its power, and a saver that loses it.
They run [`check/machine.py`](../../check/README.md#on-several-machines), and `check.py` judges the record.
It is played twice: on a0b6ae58, while a find can still be mended, and on the last commit that changes code.
