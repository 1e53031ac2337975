# Leads from three independent tests, on aa810495

They come from reading, unless it says otherwise. The test of drops and full disks never got past its set-up.

- `sampleJobs` stops at the first job whose inputs are gone, so a recall in a dropped batch may wait for an admission test.
- `lacksWitness` counts a witness whose hearing gave no ruling.
- `epollWait` never rotates the descriptors that are ready. `os.nice(3)` was once seen to return 0.
- `sweep` was seen to name the jobs of `dt={1,2}*3600` `dt=1` and `dt=2`. Python's `dataset` takes its coordinates from names.
- `TakeUpIncomplete` asks only for the first batch's alarms, so `results RETRY --out` may publish recalled outputs and exit 0.
- Python's `download(partial=True)` of a dropped batch with an alarm may return nothing, and not say why.
