"""Run from python/ with `python3 -m unittest discover tests`."""

import contextlib
import dataclasses
import hashlib
import io
import os
import platform
import random
import shutil
import signal
import subprocess
import sys
import unittest
import warnings
from unittest import mock

from rig import ROOT, Rig, until

import twinstep
from twinstep import Job, ensemble


def setUpModule():
    global rig
    rig = Rig(unittest.addModuleCleanup)
    os.environ.update(XDG_STATE_HOME=str(rig.dir / "state"), TWINSTEP=str(rig.binary))


def ocean(count, steps=500, size=8):
    return [Job(f"m{seed}", "ocean", steps, f"nx={size} ny={size} seed={seed} wind=100") for seed in range(count)]


class Case(unittest.TestCase):
    def connect(self, token=None, **options):
        client = twinstep.Client(token or rig.token, **options)
        self.addCleanup(client.close)
        return client

    def run_batch(self, client, name, jobs):
        client.submit(name, jobs)
        self.assertEqual(client.wait(name, progress=False).accepted, len(jobs))

    def assert_outputs_are_the_commands(self, client, name, count):
        digests = {job: hashlib.sha256(data).hexdigest() for job, data in client.outputs(name)}
        self.assertEqual(len(digests), count)
        self.assertEqual(digests, {line["name"]: line["sha256"] for line in rig.lines("results", name)})


class Batches(Case):
    def test_a_batch_runs_and_submitting_it_again_changes_nothing(self):
        client = self.connect()
        client.submit("plain", ocean(5))
        with contextlib.redirect_stderr(io.StringIO()) as progress:
            client.wait("plain")
        self.assertIn("100%  5/5", progress.getvalue())
        self.assertEqual(client.submit("plain", ocean(5)).accepted, 5)
        with self.assertWarnsRegex(UserWarning, "keeps priority 0, not 1:"):
            client.submit("plain", ocean(5), priority=1)
        self.assertRaisesRegex(twinstep.Exists, "a trusted share of 0,", client.submit, "plain", ocean(5), trusted_share=1)
        self.assertRaises(twinstep.Exists, client.submit, "plain", ocean(6))
        self.assertEqual({(r.outcome, r.size) for r in client.results("plain")}, {("accepted", 32 + 12 * 64)})
        self.assert_outputs_are_the_commands(client, "plain", 5)

    def test_the_timeline_is_the_commands(self):
        client = self.connect()
        self.run_batch(client, "timed", ocean(5))
        timeline, [printed] = client.timeline("timed"), rig.lines("timeline", "timed")
        self.assertEqual((timeline.keys(), timeline["last_jobs"]), (printed.keys(), printed["last_jobs"]))
        self.assertEqual(len(timeline["last_jobs"]), 5)
        self.assertRaises(twinstep.NotFound, client.timeline, "untimed")

    def test_legs_change_no_output(self):
        client = self.connect()
        self.run_batch(client, "unbroken", ocean(1))
        client.submit("cut", ocean(1), leg_steps=200)
        client.wait("cut", progress=False)
        self.assertEqual(dict(client.outputs("cut")), dict(client.outputs("unbroken")))
        self.assertIn('"earlierLegs"', client.receipt("cut"))

    def test_a_receipt_in_several_parts_passes_the_commands_check(self):
        client = self.connect()
        self.run_batch(client, "reviewed", ocean(300, steps=5, size=4))
        receipt, outputs = rig.dir / "reviewed.receipt", rig.dir / "reviewed"
        client.download("reviewed", outputs)
        for job, accepted in [("", 300), ("m7", 1)]:
            receipt.write_text(client.receipt("reviewed", job), encoding="utf-8")
            self.assertEqual(rig.lines("verify", receipt, "--ca", rig.lines("checkpoint")[0]["ca"], "--output", outputs / job)[0]["accepted"], accepted)

    def test_large_inputs_and_outputs_travel_as_blobs(self):
        client, path = self.connect(), rig.dir / "input"
        small = "nx=64 ny=64 seed=7 wind=100"
        path.write_text(small.replace("seed=", "seed=" + "0" * 3_000_000))
        inputs = {"small": small, "file": path, "same-file": path, "bytes": small.replace("wind=", "wind=" + "0" * 40_000).encode()}
        self.run_batch(client, "large", [Job(name, "ocean", 100, source) for name, source in inputs.items()])
        self.assert_outputs_are_the_commands(client, "large", 4)
        paths = client.download("large", rig.dir / "large")
        self.assertEqual(sorted(os.listdir(rig.dir / "large")), sorted(inputs))
        self.assertEqual({p.read_bytes() for p in paths}, {dict(client.outputs("large"))["small"]})

    def test_results_span_pages_and_say_why_a_job_was_not_accepted(self):
        client = self.connect()
        client.submit("unwanted", ocean(10_050, steps=4_000_000_000))
        self.assertTrue(client.cancel("unwanted").done)
        results = list(client.results("unwanted"))
        self.assertEqual(len({r.name for r in results}), 10_050)
        self.assertEqual({(r.outcome, r.reason, r.sha256) for r in results}, {("unresolved", "the batch was cancelled", None)})
        self.assertEqual(list(client.outputs("unwanted")), [])

    def test_a_running_job_can_be_watched_and_cancelled(self):
        client = self.connect()
        client.submit("endless", ocean(1, steps=2_000_000, size=128))
        self.assertIsNone(client.resume("endless", priority=2).paused)
        self.assertEqual(rig.lines("status", "endless")[0]["priority"], 2)
        until("it runs", lambda: client.printed("endless", "m0") == ("", ""))
        with contextlib.closing(client._call("wait", "endless")) as news:
            until("the time left is known", lambda: "left_ms" in (next(news)["outlook"] or {}))
        self.assertTrue(client.cancel_job("endless", "m0"))
        self.assertEqual([r.reason for r in client.results("endless")], ["the job was cancelled"])

    def test_last_nights_files_never_pass_for_missing_outputs(self):
        client, folder = self.connect(), rig.dir / "yesterday"
        folder.mkdir()
        (folder / "m0").write_text("last night")
        client.submit("unended", ocean(2, steps=4_000_000_000))
        self.addCleanup(client.cancel, "unended")
        with self.assertWarnsRegex(UserWarning, "moved"):
            self.assertRaisesRegex(twinstep.Incomplete, "2 of 2", client.download, "unended", folder)
        self.assertFalse((folder / "m0").exists())
        self.assertEqual([p.read_text() for p in folder.glob(".stale-*/m0")], ["last night"])
        self.assertEqual(client.download("unended", folder, partial=True), [])

    def test_a_download_deletes_nothing(self):
        client, folder = self.connect(), rig.dir / "in-use"
        self.run_batch(client, "beside", ocean(2))
        folder.mkdir()
        (folder / "m0").write_text("my notes")
        with warnings.catch_warnings(record=True):
            self.assertEqual(len(client.download("beside", folder) + client.download("beside", folder)), 4)
        self.assertEqual([p.read_text() for p in folder.glob(".stale-*/*")], ["my notes"])

    def test_a_job_from_a_generator_gets_the_file_as_it_was_then(self):
        client, scratch = self.connect(), rig.dir / "rewritten"

        def jobs():
            for seed in range(3):
                scratch.write_text(f"nx=4 ny=4 seed={seed} wind=100")
                yield Job(f"m{seed}", "ocean", 5, scratch)

        client.submit("rewritten", jobs())
        client.wait("rewritten", progress=False)
        self.assertEqual(len(set(dict(client.outputs("rewritten")).values())), 3)

    def test_a_job_keeps_the_arguments_and_files_that_an_iterator_gave(self):
        job = Job("m", "model", args=map(str, [560]), files=iter([rig.dir]))
        for _ in range(2):
            self.assertEqual((list(job.args), list(job.files)), (["560"], [rig.dir]))
        shared = iter([rig.dir])
        with self.assertRaisesRegex(twinstep.Invalid, "files of second"):
            [Job(name, "model", files=shared) for name in ("first", "second")]

    def test_a_batch_that_has_taken_the_name_after_a_restore_does_not_pass_for_the_one_that_was_submitted(self):
        client = self.connect()
        self.run_batch(client, "taken", ocean(1))
        client._submitted["taken"] -= 1
        self.assertRaisesRegex(twinstep.NotFound, "another batch", client.wait, "taken", progress=False)
        self.assertRaisesRegex(twinstep.NotFound, "another batch", client.download, "taken", rig.dir / "taken")
        self.assertEqual(list((rig.dir / "taken").iterdir()), [])

    def test_an_output_with_an_alarm_is_handed_over_only_on_request(self):
        client = self.connect()
        for worker in ("ada", "bob"):
            rig.run("workers", "drain", worker)
            self.addCleanup(rig.run, "workers", "reinstate", worker)
        for owner in ("bonnie", "clyde"):
            rig.hire(owner, "--misbehave", "lie:seed=7,step=200000")
            rig.run("owner", "add", owner, "--slots", "100")  # so that each is drawn to check the other
            self.addCleanup(rig.run, "workers", "quarantine", "--owner", owner)  # the audit suspends nobody, and later tests share the rig
        with contextlib.ExitStack() as drained:  # a trusted replay would take the place of a liar that is late, and expose both
            for referee in (f"referee/node-{node}" for node in rig.nodes):
                until("it has enrolled", lambda: subprocess.run([rig.binary, "workers", "drain", referee, "--token", rig.token], capture_output=True).returncode == 0)
                drained.callback(rig.run, "workers", "reinstate", referee)
            self.run_batch(client, "rigged", [Job("a", "ocean", 400000, "nx=4 ny=4 seed=1 wind=100")])
        client.download("rigged", rig.dir / "rigged")
        self.assertRaises(subprocess.CalledProcessError, rig.run, "audit", "rigged")

        self.assertEqual([result.alarm for result in client.results("rigged")], [True])
        with self.assertWarnsRegex(UserWarning, "has an alarm"):
            self.assertEqual(list(client.outputs("rigged")), [])
        self.assertEqual(len(list(client.outputs("rigged", with_alarms=True))), 1)
        with self.assertWarnsRegex(UserWarning, "were moved"):
            self.assertRaises(twinstep.Incomplete, client.download, "rigged", rig.dir / "rigged")
        self.assertFalse((rig.dir / "rigged/a").exists())

    def test_a_lost_output_is_left_out_until_it_has_been_computed_again(self):
        client, folder = self.connect(), rig.dir / "rotten"
        self.run_batch(client, "rotten", ocean(2, size=65))
        digest = next(client.results("rotten")).sha256
        copies = lambda: list(rig.dir.glob(f"*/blobs/*/{digest}"))
        until("every node has it", lambda: len(copies()) == len(list(rig.dir.glob("*/blobs"))))
        for copy in copies():
            copy.write_bytes(bytes(copy.stat().st_size))
        self.assertRaisesRegex(twinstep.Incomplete, "1 of 2 outputs are lost", client.download, "rotten", folder)
        until("it is back", lambda: copies() and client.status("rotten").whole)
        self.assertEqual(len(client.download("rotten", folder)), 2)

    def test_outputs_come_while_the_batch_runs_and_a_missing_one_is_an_error(self):
        client = self.connect()
        client.submit("uneven", [*ocean(2), Job("endless", "ocean", 4_000_000_000, "nx=8 ny=8 seed=1 wind=100")])
        outputs = client.as_completed("uneven")
        self.assertEqual(dict([next(outputs), next(outputs)]), dict(client.outputs("uneven")))
        client.cancel("uneven")
        self.assertRaisesRegex(twinstep.Incomplete, "1 of 3", next, outputs)
        self.run_batch(client, "even", ocean(3))
        self.assertEqual(len(list(client.as_completed("even"))), 3)

    def test_without_the_program_the_error_says_what_to_do(self):
        with mock.patch.dict(os.environ, TWINSTEP="absent"):
            self.assertRaisesRegex(twinstep.Error, "put it on the PATH", self.connect)

    def test_steps_are_never_rounded(self):
        client = self.connect()
        for steps in (0.3 / 0.1, float("nan"), float("inf"), True, "0200"):
            self.assertRaisesRegex(twinstep.Invalid, "whole number", client.submit, "fraction", ocean(1, steps=steps))
        self.run_batch(client, "float", ocean(1, steps=5e2))

    def test_each_refusal_has_its_own_error(self):
        client = self.connect()
        self.assertRaises(twinstep.NotFound, client.wait, "unknown")
        self.assertRaisesRegex(twinstep.Invalid, "job 2", client.submit, "bad", [*ocean(1), Job("x", "ocean", 1, "nonsense")])
        self.assertRaises(twinstep.Invalid, client.submit, "bad", [Job("x", "ocean", 1, rig.dir / "absent")])
        self.assertRaisesRegex(twinstep.Invalid, "not list", client.submit, "bad", [Job("x", "ocean", 1, [0.5, 1.5])])
        self.assertRaises(twinstep.Invalid, twinstep.Client, rig.token.strip()[:-3])
        reader = self.connect(rig.run("token", "create", "--role", "reader"))
        self.assertRaises(twinstep.Denied, reader.submit, "bad", ocean(1))
        self.assertRaises(twinstep.Denied, reader.submit, "bad", [Job("x", "ocean", 1, bytes(8 << 20))])

    def test_the_example_draws_its_picture(self):
        picture = rig.dir / "ensemble.png"
        environment = {**os.environ, "TWINSTEP_TOKEN": rig.token, "PYTHONPATH": ROOT / "python"}
        subprocess.run([sys.executable, ROOT / "python/examples/ensemble.py", picture], env=environment, check=True)
        self.assertEqual(picture.read_bytes()[:4], b"\x89PNG")


@unittest.skipUnless((platform.system(), platform.machine()) == ("Linux", "x86_64"), "it needs the jail")
class Files(Case):
    def test_an_executable_gets_files_and_the_next_night_continues_from_its_own(self):
        subprocess.run(["cc", "-O2", "-static", "-o", rig.dir / "river", ROOT / "cmd/twinstep/testdata/river.c"], check=True)
        rig.run("program", "add", "river", "river", "--function", "day", "--memory-mib", "16")
        common = rig.dir / "common"
        (common / "out").mkdir(parents=True)
        # Enough for two levels of the tree of a file's chunks, and for the index of names to branch.
        (common / "rain").write_bytes(random.randbytes(9 << 20))
        for i in range(600):
            (common / f"gauge-{i}").write_text(str(i))
        # These share a small file, which is then too much to send with each.
        shared = twinstep.File("notes", bytes(30_000))
        jobs = [Job(f"m{i}", "river", 20, args=["20", "1"], files=[common, shared, twinstep.File("settings", f"gain={i}")]) for i in range(5)]
        client = self.connect()
        self.run_batch(client, "river-mon", jobs)
        restart = twinstep.File("restart.in", twinstep.Output("river-mon", "m3", "restart.out"))
        self.run_batch(client, "river-tue", [dataclasses.replace(jobs[3], files=[*jobs[3].files, restart])])

        (common / "settings").write_text("gain=3")
        for batch in ("river-mon", "river-tue"):
            subprocess.run([rig.dir / "river", "20", "1"], cwd=common, check=True)
            output = dict(client.outputs(batch))["m3"]
            client.download(batch, rig.dir / "rivers")
            for name in ("out/series", "out/soil", "restart.out"):
                self.assertEqual(output[name], (common / name).read_bytes())
                self.assertEqual(output[name], (rig.dir / "rivers/m3" / name).read_bytes())
            (common / "restart.out").rename(common / "restart.in")
        self.assertEqual([r.sha256 for r in client.results("river-tue")], [line["sha256"] for line in rig.lines("results", "river-tue")])
        self.assertRaisesRegex(twinstep.Invalid, "each a Path", client.submit, "bad", [Job("x", "river", 1, files=["common"])])

        (common / "restart.in").write_text("not a number")
        client.submit("river-broken", [Job(f"m{i}", "river", 20, args=["20", "1"], files=[common]) for i in range(200)])
        with self.assertWarnsRegex(UserWarning, "paused: 20 jobs drawn at random have all failed"):
            self.assertFalse(client.wait("river-broken", progress=False).done)
        self.assertIn("out/series", next(client.failed_files("river-broken"))[1])
        self.assertIsNone(client.resume("river-broken").paused)
        client.cancel("river-broken")

    def test_a_command_is_mapped_over_a_table_and_a_new_row_runs_one_job(self):
        client, lab = self.connect(), rig.dir / "lab"
        lab.mkdir()
        self.addCleanup(os.chdir, os.getcwd())
        os.chdir(lab)
        rows = [{"name": "calm", "wind": 0.5}, {"name": "odd", "wind": 'a, "b" {1..3}'}, {"name": "new", "wind": 9}]
        for count, jobs in ((2, "2 jobs"), (3, "1 job")):
            with contextlib.redirect_stderr(io.StringIO()) as said:
                folders = client.map(["/bin/echo", "{wind}"], rows[:count], "runs", jail_only=True)
            self.assertIn(f"Submitted {jobs} as", said.getvalue())
            self.assertEqual({name: (f / "stdout").read_text() for name, f in folders.items()}, {r["name"]: f"{r['wind']}\n" for r in rows[:count]})
            self.assertEqual(list(folders), [row["name"] for row in rows[:count]])
            (lab / "runs/notes").mkdir(exist_ok=True)
        with contextlib.redirect_stderr(io.StringIO()):
            self.assertRaisesRegex(twinstep.Invalid, "wnid", client.map, ["/bin/echo", "{wnid}"], rows, "other")
            usual = signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # wait() then gives 0 for any child
            try:
                self.assertRaisesRegex(twinstep.Invalid, "wnid", client.map, ["/bin/echo", "{wnid}"], rows, "runs")
            finally:
                signal.signal(signal.SIGCHLD, usual)
            for cell in (None, " a", float("nan")):
                self.assertRaisesRegex(twinstep.Invalid, "row 2", client.map, ["/bin/echo", "{k}"], [{"k": 1}, {"k": cell}], "other")
            program = client.add_program("echo", ["/bin/echo", "1"])
        self.run_batch(client, "echoes", [Job("a", program, args=["hello"], run_s=1)])
        self.assertEqual(dict(client.outputs("echoes"))["a"]["stdout"], b"hello\n")

    def test_map_takes_any_collection_for_a_flag_and_leaves_out_no_row_in_silence(self) -> None:
        client, lab = self.connect(), rig.dir / "nights"
        lab.mkdir()
        self.addCleanup(os.chdir, os.getcwd())
        os.chdir(lab)
        (lab / "obs").write_text("embargoed")
        command, rows = ["/bin/sh", "-c", "read a; echo $a {name}; [ ! -e obs ]"], [{"name": "a"}, {"name": "b"}]
        flags = {"jail_only": True, "clean_env": True, "input": b"dt=1\n"}
        with contextlib.redirect_stderr(io.StringIO()):
            folders = client.map(command, rows[:1], "mon", hide_if_there=lab.glob("ob*"), **flags)
            self.assertEqual((folders["a"] / "stdout").read_text(), "dt=1 a\n")
            self.assertRaisesRegex(twinstep.Invalid, "NoneType", client.map, command, rows, "tue", env={"V": None})
            flags |= {"after": "mon", "hide_if_there": {"obs"}}
            self.assertRaisesRegex(twinstep.Incomplete, "partial=True", client.map, command, rows, "tue", **flags)
            self.assertEqual(list(client.map(command, rows, "tue", partial=True, **flags)), ["a"])

    def test_netcdf_outputs_open_as_one_dataset_with_the_parameters_as_coordinates(self):
        import xarray

        subprocess.run(["make", "-s", "-C", ROOT / "examples", f"BUILD={rig.dir}", rig.dir / "ebm"], check=True)
        rig.run("program", "add", "ebm", "ebm", "--function", "advance", "--every", "20")
        namelist = "&RUN NSTEPS=240, NSAVE=120, CO2=%s, ISEED=%s /\n"
        (rig.dir / "co2.jsonl").write_text(rig.run("sweep", "ebm", namelist % ("{280,1120}", "{9..11}"), "--as-file", "ebm.nml"))
        rig.run("submit", "co2.jsonl", "--batch", "co2", "--wait")
        (rig.dir / "ebm.nml").write_text(namelist % (1120, 10))
        subprocess.run([rig.dir / "ebm"], cwd=rig.dir, check=True, stdout=subprocess.DEVNULL)
        expected, client = xarray.load_dataset(rig.dir / "ebm.nc").tas.values.tolist(), self.connect()

        self.assertEqual({result.ran_steps for result in client.results("co2")}, {12})
        client.submit("unbounded", [Job("a", "ebm", files=[rig.dir / "ebm.nml"])])

        runs = client.dataset("co2", grid=True)
        self.assertEqual((runs.CO2.values.tolist(), runs.ISEED.values.tolist()), ([280, 1120], [9, 10, 11]))
        self.assertEqual(runs.tas.sel(CO2=1120, ISEED=10).values.tolist(), expected)
        self.assertNotEqual(runs.tas.sel(CO2=280, ISEED=10).values.tolist(), expected)
        self.assertEqual(runs.tas.units, "degC")
        member = client.dataset("co2", "ebm.nc").sel(job="CO2=1120,ISEED=10")
        self.assertEqual((member.CO2, member.ISEED, member.tas.values.tolist()), (1120, 10, expected))
        numbered = {result.name: {"member": i} for i, result in enumerate(client.results("co2"))}
        self.assertEqual(client.dataset("co2", parameters=numbered, grid=True).sizes["member"], 6)
        self.assertRaises(twinstep.NotFound, client.dataset, "co2", "other.nc")


class Datasets(unittest.TestCase):
    def combine(self, values):
        import xarray

        folders = [rig.dir / self.id() / job for job in values]
        for folder, value in zip(folders, values.values()):
            folder.mkdir(parents=True)
            packing = {"dtype": "int16", "scale_factor": 1 / 30000, "add_offset": value, "_FillValue": -32768}
            xarray.Dataset({"tas": ("x", [value, value + 1])}).to_netcdf(folder / "out.nc", encoding={"tas": packing})
        return ensemble.combine(folders, "*.nc", None, False, None)

    def test_only_what_is_written_as_a_number_becomes_one(self):
        for texts, values in [(["11_2", "1_12"], ["11_2", "1_12"]), (["-.5", "1e3"], [-0.5, 1000]), (["007", "+8"], [7, 8])]:
            self.assertEqual(list(self.combine({f"run={text}": 1.0 for text in texts})["run"].values), values)

    def test_two_parameters_of_one_name_are_refused(self):
        self.assertRaisesRegex(twinstep.Invalid, "DT", self.combine, {"DT=600,DT=60": 1.0, "DT=1200,DT=60": 2.0})

    def test_members_with_other_variables_or_units_are_refused(self):
        import xarray

        def member(units, **more):
            return xarray.Dataset({"tas": ("t", [1.0]), **more}, {"t": ("t", [0], {"units": units + " of the run"})})

        for word, second in {"ice": member("hours", ice=("t", [7.0])), "units": member("days")}.items():
            folders = [rig.dir / word / name for name in ("seed=1", "seed=2")]
            for folder, dataset in zip(folders, (member("hours"), second)):
                folder.mkdir(parents=True)
                dataset.to_netcdf(folder / "out.nc")
            self.assertRaisesRegex(twinstep.Invalid, word, ensemble.combine, folders, "*.nc", None, False, None)

    def test_a_variable_with_other_dimensions_is_refused(self):
        import xarray

        folders = [rig.dir / "dimensions" / name for name in ("seed=1", "seed=2")]
        for folder, tas in zip(folders, (("t", [1.0, 2.0]), (("t", "z"), [[1.0, 2.0], [3.0, 4.0]]))):
            folder.mkdir(parents=True)
            xarray.Dataset({"tas": tas}).to_netcdf(folder / "out.nc")
        self.assertRaisesRegex(twinstep.Invalid, "dimensions", ensemble.combine, folders, "*.nc", None, False, None)

    def test_members_that_were_packed_differently_keep_their_values_when_saved(self):
        import xarray

        self.combine({"T=10": 10.0, "T=20": 20.0}).to_netcdf(rig.dir / "packed.nc")
        self.assertEqual(xarray.load_dataset(rig.dir / "packed.nc").tas.values.round(2).tolist(), [[10, 11], [20, 21]])


class LostInput(Case):
    def test_a_wait_returns_from_a_batch_that_cannot_end(self):
        own = Rig(self.addCleanup, nodes=1)
        for worker in own.workers:
            worker.send_signal(signal.SIGSTOP)
        client, padded = self.connect(own.token), "nx=8 ny=8 seed=1 wind=" + "0" * 40000 + "100"
        client.submit("mon", [Job("a", "ocean", 10, padded)])
        for copy in own.dir.glob("*/blobs/??/*"):
            copy.write_bytes(bytes(copy.stat().st_size))
        for worker in own.workers:
            worker.send_signal(signal.SIGCONT)
        with self.assertWarnsRegex(UserWarning, "mon cannot end, because .* lost"):
            self.assertFalse(client.wait("mon", progress=False).whole)


class Recalls(Case):
    def test_a_recalled_output_comes_with_a_warning(self):
        own = Rig(self.addCleanup, nodes=1)
        client = self.connect(own.token)
        client.submit("doubted", ocean(2, steps=1, size=256))  # no pipe holds such an output, so the program waits at the second
        client.wait("doubted", progress=False)
        env = {"TWINSTEP_TOKEN": own.token}
        until("no replay can be made", lambda: subprocess.run([own.binary, "workers", "drain", "referee/node-1"], env=env, capture_output=True).returncode == 0)
        outputs = client.outputs("doubted")
        next(outputs)
        with subprocess.Popen([own.binary, "audit", "doubted"], env=env, stderr=subprocess.DEVNULL) as audit:
            try:
                until("both are recalled", lambda: [r.recalled for r in client.results("doubted")] == [True, True])
            finally:
                audit.kill()
        self.assertWarnsRegex(UserWarning, "since they were handed over", list, outputs)
        with self.assertWarnsRegex(UserWarning, "is recalled"):
            self.assertEqual(len(list(client.outputs("doubted"))), 2)
        with warnings.catch_warnings(record=True) as shown:
            warnings.simplefilter("default")
            for _ in range(2):
                list(client.outputs("doubted"))
        self.assertEqual(len([w for w in shown if "is recalled" in str(w.message)]), 4)
        with self.assertWarnsRegex(UserWarning, "are recalled"):
            self.assertEqual(len(client.download("doubted", own.dir / "out", partial=True)), 2)
        self.assertRaises(twinstep.Incomplete, client.download, "doubted", own.dir / "out")


class Failover(Case):
    def test_a_wait_outlives_the_leader(self):
        leader = rig.leader()
        client = self.connect()
        client.submit("killed", ocean(200, steps=50_000))
        until("some jobs are accepted", lambda: client.status("killed").accepted)
        rig.nodes[leader].kill()
        rig.nodes[leader].wait()
        self.addCleanup(rig.start_node, leader)
        self.assertFalse(client.status("killed").done, "the kill came too late to test anything")
        self.assertEqual(client.wait("killed", progress=False).accepted, 200)
        self.assert_outputs_are_the_commands(client, "killed", 200)

    def test_a_submission_gets_past_a_paused_leader(self):
        leader = rig.leader()
        client = self.connect()
        self.assertRaises(twinstep.NotFound, client.status, "paused")
        rig.nodes[leader].send_signal(signal.SIGSTOP)
        self.addCleanup(rig.nodes[leader].send_signal, signal.SIGCONT)
        self.run_batch(client, "paused", ocean(3))


class LostHistory(Case):
    def setUp(self):
        self.rig = Rig(self.addCleanup, nodes=1)
        self.run_batch(self.connect(self.rig.token), "mon", ocean(3))

    def stop(self):
        for process in (self.rig.nodes[1], *self.rig.workers):
            process.kill()
            process.wait()
        shutil.rmtree(self.rig.dir / "node-1")

    def test_a_lone_node_on_an_empty_disk_confirms_nothing(self):
        self.stop()
        for note in self.rig.dir.glob("keys/*.note"):  # so that only the client knows what is lost
            note.unlink()
        self.rig.start_node(1)
        with self.assertRaises(twinstep.Error):
            self.connect(self.rig.token).submit("tue", ocean(1))
        self.assertEqual(self.rig.nodes[1].wait(), 2)

    def test_no_output_is_handed_over_until_a_restore_has_been_accepted(self):
        self.rig.run("backup", "backup.tar")
        for size in range(1, 6):  # each checkpoint must prove to extend the last
            self.run_batch(self.connect(self.rig.token), f"tue{size}", ocean(size))
        self.stop()
        self.rig.run("restore", "backup.tar", "--replace", "--data", "node-1")
        self.rig.start_node(1)
        client = self.connect(self.rig.token)
        for call in (client.outputs, client.results, client.receipt, client.wait, lambda batch: client.download(batch, self.rig.dir / "out")):
            with self.assertRaises(twinstep.Rewritten), contextlib.redirect_stderr(io.StringIO()):
                next(call("mon"))
        for call in (client.status, client.resume):
            with self.assertWarnsRegex(UserWarning, "rewritten"):
                self.assertFalse(call("mon").whole)
        subprocess.run([self.rig.binary, "checkpoint", "--accept", "--token", self.rig.token], check=True, capture_output=True)
        self.assertEqual(len(list(client.outputs("mon"))), 3)
        self.assertTrue(client.status("mon").whole)
