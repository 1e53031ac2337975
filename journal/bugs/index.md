# The bugs, by cause

Each bug stands once, under its main cause. [The overview](README.md) says how they were labelled, and what each cause has taught.

## We guessed what the lab meant

- [`--hide '*.csv'` hid forcing outside the folder](b2-again-1-hide-glob-reaches-too-far.md)
- [The `--hide` that `exec` advised was refused](b2-again-10-advised-hide-was-refused.md)
- [A directory of namelists that was moved into place was ignored](b2-again-11-replaced-directory-of-namelists-was-ignored.md)
- [A repeated night replaced a right output with one from the model's default](b2-again-12-repeat-replaced-a-right-output.md)
- [A table in which no row had moved was refused](b2-again-2-nightly-column-was-taken-for-a-moved-row.md)
- [A gathering was refused because its script read the observations](b2-again-3-gathering-refused-for-the-observations.md)
- [Tonight's directory was hidden if it was moved into place](b2-again-5-directory-moved-into-place-was-hidden.md)
- [After old history was deleted, a finished night ran again in full](b2-again-6-tidying-an-old-night-ran-a-finished-one-again.md)
- [A `chmod -R` that changes nothing stops a chain](b2-again-8-chmod-that-changes-nothing-stops-a-chain.md)
- [A chain of sweeps is refused because the lab's own log has grown](b2-anew-4-grown-log-stops-a-sweep.md)
- [A repeat kept an output whose listing in an image lacked the lab's new file](b2-astray-2-repeat-kept-a-listing-in-an-image.md)
- [Tonight's input was hidden if last night's job had removed its directory](b2-chains-1-new-input-in-a-removed-directory.md)
- [A later night lacks an empty directory after `mkdir -p`](b2-chains-1b-empty-directory-made-again.md)
- [A consumed file that the lab staged again with `cp -p` was hidden](b2-chains-2-file-staged-again-with-its-time.md)
- [From night 3 on, a namelist that was replaced by `mv` was ignored](b2-chains-3-namelist-moved-into-place.md)
- [A row that had moved and changed got its neighbour's restart](b2-chains-4-moved-and-edited-row.md)
- [A file that the lab had removed from an older night's folder was still there](b2-chains-5-removed-file-of-an-older-night.md)
- [A gathering with no `name` included the trial's sample](b2-chains-6-gathering-with-no-name.md)
- [A gathering job at the top of its folder reads its trial's sample](b2-chains-6b-sample-at-the-top-of-the-folder.md)
- [In an image, results written below `/run/media` were lost](b2-chains-7-results-below-run-media.md)
- [In an image, a result written below `/var/lib` was lost](b2-chains-7b-result-below-var-lib.md)
- [A `bin` in the image hid the lab's data beside it](b2-chains-8-bin-hides-the-labs-data.md)
- [`verify` passed a file that had arrived empty](b2-clients-22-verify-passed-an-empty-file.md)
- [`retry tue` exited 0, and gave Monday's output](b2-clients-3-retry-gives-another-nights-output.md)
- [After a drop, `results --out` moved aside the last copy of a retry's output](b2-downloads-2-drop-moved-retrys-output.md)
- [A repeated `exec` mixed another batch's files into its outputs](b2-downloads-3-exec-mixed-two-outputs.md)
- [`exec` moved aside the lab's copy of an output whose replay had differed](b2-downloads-9-exec-moved-unrepeated-output.md)
- [Another lab's program of the same name breaks a repeated `program add` and `submit`](b2-fleets-5-another-labs-program-makes-a-new-version.md)
- [An added file that the lab had filled since was read as empty](b2-folders-1-filled-file-was-read-as-empty.md)
- [A plot that was drawn again in an older night's folder ran a finished night again](b2-folders-2-redrawn-plot-reran-a-night.md)
- [A link that is kept without its target is a plain file in the next night](b2-folders-3-kept-link-becomes-a-plain-file.md)
- [A copy that was filed with an older night hid the lab's own file](b2-folders-4-filed-copy-hid-the-labs-file.md)
- [A directory that was linked into an older night's folder was missing](b2-folders-5-linked-directory-was-missing.md)
- [A stamp that `--keep` had left out was older than the restart whose time it had](b2-folders-8-dropped-stamp-was-older.md)
- [An image's `PGPASSWORD` and `CDSAPI_KEY` went to the workers](b2-guards-10-images-passwords-are-sent.md)
- [With `--root VENV`, a file in the home that nobody had named was sent](b2-guards-6-path-opens-the-home.md)
- [In an image, data in `~/.local/share` looked missing](b2-images-18-data-in-local-share.md)
- [The `--include` that a job's reason advised removed that library from the image](b2-images-4-include-deletes-an-images-library.md)
- [A repeat kept stale outputs after a file was added on a disk inside `--root`](b2-images-6-repeat-misses-a-file-on-a-roots-disk.md)
- [A `--hide` of something absent refused sound commands, with wrong advice](b2-inputs-4-absent-hide-refuses-sound-commands.md)
- [A batch in timed legs was refused, though half of its jobs were sound](b2-inputs-7-timing-falls-in-step-with-a-sweep.md)
- [`submit` refused rank 12's restart file, and JSON with a mail address](b2-inputs-8-harmless-jobs-refused-as-secrets.md)
- [A repeat keeps an output that depends on a directory's time](b2-known-23-repeat-ignores-some-times.md)
- [`--may-lose` of one file covered all of `/tmp`](b2-known-27-may-lose-covers-all-of-tmp.md)
- [A job stays parked, though its lost input is submitted again](b2-known-43-lost-directory-needs-its-times.md)
- [The next night lacked a link to an input](b2-known-63-next-night-lacked-a-link.md)
- [A follower that waited was called stopped, and `release sign` took another build](b2-known-65b-waiting-follower-is-called-stopped.md)
- [The third night lacked what the first one wrote](b2-lab-1-third-night-lost-a-file.md)
- [A restart was dated minutes before the namelist that it was made from](b2-lab-15-output-older-than-input.md)
- [Night 2 ignored the lab's edit of its namelist](b2-lab-17-edit-was-ignored.md)
- [The jobs got another file than the trial and the comparison did](b2-lab-19-jobs-got-another-mode.md)
- [A restart that night 1 had removed was back on night 2](b2-lab-2-deleted-restart-came-back.md)
- [An ensemble mean included the sample files of its trial](b2-lab-20-mean-included-samples.md)
- [After a row was deleted, members went on from their neighbours' restarts](b2-lab-8-rows-shifted.md)
- [After an old night was archived, a repeat brought back a removed `STOP`, and replaced a right output](b2-last-1-archiving-a-night-brings-back-stop.md)
- [Deleting a night that had been tidied ran a finished night again in full](b2-last-2-deleting-a-tidied-night-reruns-a-finished-one.md)
- [Rows that were lettered by their place went on from each other's restarts](b2-last-4-lettered-rows-swap-restarts.md)
- [A kept link dangles if the next night clears its target](b2-lasts-1-kept-link-dangles.md)
- [After a night with `--hide`, a sweep began again from the lab's first restart file](b2-links-1-hide-lets-the-first-restart-replace-a-link.md)
- [A directory that was listed before last night's output lost the mode that its job gave it](b2-links-2-listed-directory-loses-its-mode.md)
- [With `--take in=out`, a link to a link gives the lab's first file](b2-links-3-taken-link-to-a-link.md)
- [A first restart file that a job listed overruled what last night had left](b2-lists-1-first-restart-file-overrules-the-record.md)
- [One night with `--hide` forgets an earlier night's removal](b2-lists-3-hide-forgets-a-removal.md)
- [A file that a job was given tonight was removed, because last night's job had removed its own](b2-plain-1-tonights-file-was-removed.md)
- [With `sweep --after`, new forcing was missing if last night had removed its directory](b2-plain-10-new-forcing-in-a-removed-directory.md)
- [A job that removed a file which it was given hid a later program's own file of that name](b2-plain-11-removal-hid-another-programs-file.md)
- [A job that was given a saved folder found files that are not in it](b2-plain-3-saved-folder-had-more-files.md)
- [A job fails because "its result depends on" a time that only the record of its folder has](b2-plain-8-dropped-copy-is-said-to-heed-times.md)
- [`exec --after` checks no rows after a `sweep --as-file`](b2-stages-1-exec-shifts-rows-after-a-sweep-with-as-file.md)
- [A stamp that `--keep` left out is newer than the restart written after it, so night 2 starts cold](b2-stages-10-dropped-stamp-is-newer-than-the-restart.md)
- [Tables-7 is back once the fetched file is deleted again](b2-stages-12-refetch-and-tidy-sets-the-chain-back.md)
- [A directory that the lab makes again with `install -d -m 750` is missing](b2-stages-14-directory-made-again-with-install-is-missing.md)
- [`sweep --after` swaps sorted rows if the cell shares a word with the date](b2-stages-2-sweep-swaps-sorted-rows-in-a-dated-word.md)
- [An unchanged table is refused two nights after its last member has failed](b2-stages-3-unchanged-table-is-refused-after-a-failure.md)
- [`--take INPUT=current` still has a file that the lab removed where that link leads](b2-stages-5-taken-link-keeps-a-removed-file.md)
- [After `submit --out`, restarts that were written 2 s apart share a second](b2-stages-6-downloaded-restarts-share-a-second.md)
- [A second stage of `sweep` is refused though the table is untouched](b2-stages-7-unchanged-table-is-refused-in-stage-two.md)
- [A file that `--keep` left out was newer than all others](b2-tables-11-dropped-file-was-the-newest.md)
- [An older file was forgotten once a job had been given it](b2-tables-12-older-file-was-forgotten-once-given.md)
- [A sweep forgot a file that last night had taken](b2-tables-12b-sweep-forgot-a-taken-file.md)
- [A job failed for want of an older file that it was given](b2-tables-13-older-output-listed-first-was-ignored.md)
- [A file that was given below last night's link hid the rest of the directory](b2-tables-17-file-below-a-link-hid-the-rest.md)
- [A member that was left out came back at day 1](b2-tables-18-left-out-member-came-back-cold.md)
- [A file that the lab had added to a saved folder could not be removed](b2-tables-19-added-file-could-not-be-removed.md)
- [A given directory overruled a taken one of its name](b2-tables-2-given-directory-overruled-a-taken-one.md)
- [A file that was put back in an older night's folder was missing](b2-tables-20-file-put-back-was-missing.md)
- [A file that was added to an older night's folder was missing](b2-tables-20b-file-added-to-an-older-night.md)
- [A taken link missed the lab's edit of its target](b2-tables-21-taken-link-missed-an-edit.md)
- [A removal through a saved link to a directory was ignored](b2-tables-22-removal-through-a-link-was-ignored.md)
- [A night that ran again with the same output was cut off from its chain](b2-tables-23-identical-rerun-cut-off-a-night.md)
- [With a column in `--include`, a new row ran every member again](b2-tables-24-new-row-ran-all-again.md)
- [A table that a spreadsheet had saved shifted the restarts](b2-tables-3-respelled-table-shifted-restarts.md)
- [A stage that used another column went on from a neighbour](b2-tables-4-second-stage-used-another-column.md)
- [`exec` never ended if a large file came in the place of a removed one](b2-tables-5-large-input-after-a-removal-hung.md)
- [An old night that was fetched again looked the newest](b2-tables-7-old-night-fetched-again-looked-newest.md)
- [A copy of one member got the older files of the member that it replaced](b2-tables-8-clone-got-the-others-older-files.md)
- [The comparison blamed the jail's rewriting for printed times](b3-alarms-3-jail-blamed-for-times.md)
- [A sweep's job was told that a file which the lab had made again was missing](b3-chains-1-sweep-said-a-remade-file-was-missing.md)
- [An unrelated library had `exec` run everything again](b3-chains-3-new-library-ran-an-ensemble-again.md)
- [Moved rows swap their restarts after a sweep that the cluster does not have](b3-chains-8-rows-of-an-unseen-sweep.md)
- [A job called `run` could pass for the folder of `run1` and `run2`](break-client-3-job-poses-as-all-outputs.md)
- [A member used the lab's cache, although the tried member had compared the times too](break-client2-1-comparisons-that-the-trial-missed.md)
- [A job of a batch file was refused for a file that replaced nothing](break-client2-2-own-path-counted-as-replacing.md)
- [A job could hold the forged outputs of the others one directory further down](break-client2-5-forged-folders-one-level-down.md)
- [A cure sent the workers a directory that the lab had never named](break-client3-1-guess-sent-a-directory.md)
- [The lab's own code compares times, and is not recognised as able to](break-client3-3-own-code-that-is-not-recognised.md)
- [A job's file was taken for the lab's own if it has the same size and time](break-client3-4-same-size-and-time.md)
- [A guess changed a path that all members name, and sent another directory's files](break-client4-1-guess-changed-a-named-path.md)
- [A repeated `submit` kept its outputs though the program had been added in a changed folder](break-client6-1-repeat-kept-stale-outputs.md)
- [`report` misjudged an empty log, and a restart file that was written over from its end](break-client6-3-empty-log-and-backward-writes.md)
- [A repeated `submit` still kept stale outputs after `program add`](break-client7-1-repeat-still-kept-stale-outputs.md)
- [A repeated `exec` kept its outputs after a directory's time had changed](break-client7-3-time-of-a-directory.md)
- [A member could no longer update a guessed file behind a link](break-client8-1-linked-restart.md)
- [A member uses the lab's cache, if the file that it replaces is behind a link, or was not replaced in the trial](break-final-1-replaced-file-is-not-noticed.md)
- [An older input overtakes a newer one that is a copy of the lab's](break-final-2-fresh-copies-out-of-order.md)
- [`exec` refuses a sound model, because its inputs are dated in the future outside the jail](break-final-3-copies-in-the-future-outside.md)
- [A constant number was taken for the first member's directory](break-final2-1-number-taken-for-a-path.md)
- [A member's file seemed older than the lab's cache, so the cache was used](break-jail-1-labs-cache.md)
- [Files in the lab's home directory were still said to be missing](break-jail-2-home-files.md)
- [A variable with a short name stayed at home if the trial read it](break-jail2-2-short-variable-in-the-trial.md)
- [Ordinary logins had Python and netCDF models turned away](break-jail3-1-ordinary-logins.md)
- [Two more Python models silently lacked a variable](break-jail3-2-two-variables-missed.md)
- [The second run made a given file only three seconds the newer](break-jail4-3-newer-by-a-margin.md)
- [An empty `LC_COLLATE` hid the lab's locale](break-jail4-4-empty-part-of-a-locale.md)
- [A model that keeps its restart files in its home silently started cold](break-jail8-1-restart-in-the-home.md)
- [A model that compares the times of its files picked the wrong one](break-labs-3-times-of-given-files.md)
- [`verify` passes an output for which a file was moved away, if the lab has renamed the executable](break-last10-1-renamed-executable.md)
- [`verify` gave the wrong name to a file beside an installed model](break-last11-1-installed-model.md)
- [`verify --program` passed an output for which a published file had been moved away](break-verify8-1-published-file-moved-away.md)
- [`exec` exited 0 with old, mixed, missing or alarmed outputs](client-1-stale-outputs.md)
- [An unquoted range swallowed the argument beside it](client-12-unquoted-range.md)
- [`exec` undid `cancel` and `pause`](client-15-exec-undid-a-cancel.md)
- [`exec` guessed at members' files in a folder that was not the lab's, and then took a whole directory](client-22-guess-changed-the-folders-path.md)
- [Jobs ran without the files, input or script that the trial of `program add` had](clients-10-trials-own-files.md)
- [The new `exec` still handed over old outputs if the new input lay in a folder of an `exec`](clients-13-stale-behind-exemptions.md)
- [A folder that `exec` gave with `--file` hid the lab's folder of that name](clients-14-given-folder-hid-the-labs.md)
- [The same bytes with a new time were another batch](clients-15-same-bytes-other-times.md)
- [An input that was made after last night's job seemed older than that job's output](clients-16-new-input-looked-older.md)
- [A member that was given its own build of the model ran the lab's](clients2-3-given-executable-was-ignored.md)
- [A variable with a short name silently stayed at home](clients2-5-short-variable.md)
- [An alarm on member 1's output reached only member 1 of the next night, though all had read it](clients2-6-alarm-on-member-1-missed-readers.md)
- [`retry` replaced one file of a wrong output that came in a folder, and the result was trusted](clients2-7-retry-kept-copies-of-a-wrong-output.md)
- [A job ran in the C locale, whatever the lab had](clients3-1-locale.md)
- [A variable that was set and empty was unset in a job](clients3-11-empty-variable.md)
- [`verify` passed one job's file in a subfolder of another job's output](clients3-12-file-in-a-subfolder.md)
- [`report` said yes of a night that had ignored its restart file](clients3-15-ignored-restart.md)
- [A saved output, or a file dated 1970, did not have its own time](clients3-16-touched-inputs.md)
- [`PWD` and `USER` were silently empty](clients3-2-pwd-and-user.md)
- [A repeated `exec` kept its outputs after a setting had appeared](clients3-3-settings-since.md)
- [A job with no arguments ran a bare interpreter](clients3-6-bare-interpreter.md)
- [The same `submit` was refused once the same `program add` had been repeated](clients3-7-repeat-after-program-add.md)
- [After `program add --file data/X`, jobs were told that the lab's `data` is empty](clients4-1-labs-directory-seemed-empty.md)
- [Two kinds of variable stayed at home without a refusal](clients4-12-variables-passed-over.md)
- [A job that lacked the trial's `--file` ran on defaults, if that file was in a subfolder](clients4-2-trials-file-in-a-subfolder.md)
- [The run outside the jail made later members find one of the lab's directories empty](clients4-3-comparison-emptied-a-directory.md)
- [A repeated `exec` of a script kept its outputs though `PATH` led elsewhere](clients4-4-repeat-in-another-environment.md)
- [A guessed link that leads out of the folder is a plain file in the job](guessed-link-out-of-the-folder.md)
- [A member's own `params.py` was ignored, and the lab's cached one ran](jail-1-cached-module.md)
- [A file that `exec` had guessed overruled the lab's `--file`](jail-12-guess-overruled-a-file.md)
- [The lab's variables and home directory were silently absent](jail-4-absent-settings.md)
- [A waiting `submit --out` saved the outputs of another batch of the same name](operator4-5-wait-took-another-batch.md)
- [`exec` went on from outputs with an alarm, if last night had run with another kind of token](operator4-8-another-token-cut-the-chain.md)
- [A repeated submission ignored the protection that it asked for](protocol-8-ignored-trusted-share.md)
- [A stale cache that a job is given can seem newer than the lab's namelist](times-1-given-cache-seems-fresh.md)
- [A member uses the lab's cache, if the trial asked for the same times and did not compare them](times-2-only-a-later-member-compares.md)
- [`--clean-env` refused a model that had copied its variables](b4-variables-1-clean-env-refused-a-model-that-had-copied-its-variables.md)

## The jail answered otherwise than Linux or MPI

- [A member differed from a native run in its fourth digit](b2-K22-the-fourth-digit.md)
- [An MPI loop that runs for one second by `MPI_Wtime` took minutes, and ranks that poll for ever did not fail](b2-K53-a-loop-on-mpi-wtime-is-slow.md)
- [The run outside gave a file that is dated after 2262 another date than the jail](b2-astray-1-far-date-differed-outside.md)
- [`cmd | grep x >/dev/null` failed the job](b2-calls-1-splice-failed-the-job.md)
- [A removed directory or named pipe got another mode or inode](b2-calls-10-removed-files-changed-identity.md)
- [A call with two faults got the other error number](b2-calls-11-errors-came-in-another-order.md)
- [`O_NOFOLLOW` opened `/proc/self/cwd`](b2-calls-2-links-in-proc-were-followed.md)
- [`mv link/ x` and `rm -r link/` acted on the directory behind the link](b2-calls-3-a-slash-led-through-the-last-link.md)
- [A lock was granted that Linux refuses, or the reverse](b2-calls-6-locks-differed.md)
- [A pipe could be mapped, and a read-only mapping could be made writable](b2-calls-7-anything-could-be-mapped.md)
- [`select` found an epoll set always ready](b2-calls-8-readiness-differed.md)
- [`getpgid` of a child that had ended failed](b2-calls-9-ended-children-had-no-group.md)
- [The lab's directories have mode 755 in a job](b2-folders-9-labs-directory-has-mode-755.md)
- [An input that the lab may not read looked missing](b2-images-1-unreadable-input-looks-missing.md)
- [`--may-lose` did not help a model that writes under random names](b2-images-10-plot-fails-in-a-new-environment.md)
- [A colleague's file in the folder was writable in a job](b2-images-15-colleagues-file-is-writable.md)
- [A directory that an image has too lacked the lab's files](b2-images-19-directory-that-both-have.md)
- [A job in an image did not have the lab's time zone](b2-images-7-image-drops-the-labs-time-zone.md)
- [Ranks that were seeded from the clock drew the same numbers](b2-jail-1-ranks-drew-the-same-seed.md)
- [A sequential file kept only its header](b2-jail-10-a-sequential-file-lost-its-data.md)
- [Writes to a mapped file were lost once a link to it was removed](b2-jail-11-a-hard-link-took-the-mapping.md)
- [A model with two threads in MPI at once never ended](b2-jail-12-two-threads-in-mpi-never-ended.md)
- [A pipe that was opened through `/dev/fd` kept its direction](b2-jail-13-a-reopened-pipe-kept-its-direction.md)
- [`mpirun` killed the ranks that an `--mca` told it to spare](b2-jail-14-an-mca-that-spares-ranks-was-ignored.md)
- [A loop that another thread would have ended was called endless](b2-jail-15-a-loop-that-another-thread-ends.md)
- [Open MPI's `MPI_Wtime` did not begin at zero](b2-jail-16-open-mpis-time-began-elsewhere.md)
- [Moved directories got new times](b2-jail-2-moved-directories-got-new-times.md)
- [`timeout 8` ended an MPI run that needs a second at home](b2-jail-3-timeout-ended-a-quick-mpi-run.md)
- [`kill -USR1` on `mpirun` killed the model](b2-jail-4-mpirun-killed-ranks-on-a-signal.md)
- [`cd ..` failed in a directory that had been removed](b2-jail-5-no-way-up-from-a-removed-directory.md)
- [A job of one second never ended if it polled for a child that slept](b2-jail-6-polling-stopped-the-clock.md)
- [`cp` refused a named pipe](b2-jail-7-cp-refused-a-named-pipe.md)
- [Under `timeout 1h`, a job that lacked memory for its messages was accepted half done](b2-jail-8-a-full-queue-fired-the-timeout.md)
- [Under plain `mpirun -np 2`, ranks started more threads than at home](b2-jail-9-bound-ranks-got-all-cores.md)
- [A later member reads a made-up umask, host name or size of memory](b2-known-16-later-members-see-a-made-up-machine.md)
- [`timeout` lets a command finish that it would end at home](b2-known-18-timeout-comes-too-late.md)
- [A given file is never read-only, and has no ctime of its own](b2-known-19-modes-and-ctimes-of-given-files.md)
- [A private mapping misses a write, and `PROT_NONE` leaves a stack readable](b2-known-20-private-mappings-and-closed-stacks.md)
- [Our MPI gives other answers than a real one in some rare cases](b2-known-21-answers-of-mpi.md)
- [A hard link is two files in the next night](b2-known-63b-hard-links-become-two-files.md)
- [A script that wrote to `/dev/stderr` was refused](b2-lab-13-dev-stderr-refused.md)
- [Under `mpirun -np 1`, the rank's variables were missing](b2-lab-14-one-rank-had-no-variables.md)
- [An output was never executable](b2-lab-18-output-never-executable.md)
- [`latest` still held yesterday after night 2 had moved it](b2-lab-7-link-came-back-as-a-directory.md)
- [A file that was dated after April 2262 went back 584 years](b2-mutes-1-date-after-2262-wraps.md)
- [A time of access that a job set was dropped](b2-mutes-2-time-of-access-is-dropped.md)
- [`sort /dev/stdin <fifo` deadlocked](b2-pipes-1-dev-stdin-on-a-named-pipe-deadlocked.md)
- [A model with a listening thread no longer ran](b2-pipes-2-a-listening-thread-failed-the-job.md)
- [A common, harmless `--mca` failed the job](b2-pipes-3-a-harmless-mca-was-refused.md)
- [When a rank aborted, the others' SIGTERM handlers never ran, and a stale restart was accepted](b2-pipes-4-no-sigterm-when-a-rank-aborts.md)
- [A model that its script had killed ran to its end](b2-pipes-5-a-killed-model-ran-to-its-end.md)
- [A result that 88c8937c had accepted could not be audited](b2-pipes-6-an-old-result-could-not-be-audited.md)
- [A named pipe that a script left in its folder hung `exec`](b2-plain-4-named-pipe-hangs-the-comparison.md)
- [Last night's named pipe was a plain file tonight](b2-plain-6-named-pipe-became-a-file.md)
- [A rank that looked for a file in each time step let a queue take the memory](b2-polls-1-queue-takes-the-memory.md)
- [A tick of its own timer failed a job whose queue was full](b2-polls-2-timer-fails-a-computing-job.md)
- [`MPI_Iprobe` denied a message that had come 18 seconds before](b2-sleeps-1-a-probe-denied-an-old-message.md)
- [Naps beside idle OpenMP threads took minutes](b2-sleeps-2-naps-beside-openmp-threads.md)
- [A loop of `MPI_Test` and `access` waited out a sleep call by call](b2-sleeps-3-test-and-stop-file-got-no-jump.md)
- [A rank that polled for a file kept a queue from growing, until `timeout 1h` fired](b2-sleeps-4-polling-kept-a-queue-small.md)
- [A sender that lacked memory made a napping receiver give up](b2-sleeps-5-a-starved-sender-missed-a-deadline.md)
- [The clock jumped past a signal that was pending for a spinning thread](b2-sleeps-6-the-clock-jumped-past-a-signal.md)
- [`mpirun` said to set `OMP_NUM_THREADS`, though `-x` set it](b2-sleeps-7-a-binding-was-refused-despite-x.md)
- [A member's clock ran backwards along a chain](b2-tables-16-clock-ran-backwards.md)
- [The comparison refused a model that writes its own path](b3-alarms-1-written-path.md)
- [The comparison refused a model that prints its memory or a table of times](b3-alarms-2-printed-memory-and-times.md)
- [An instruction of 16 bytes crashed in place, ran in a copy, and passed the check](b3-second-1-too-long-an-instruction-passed-the-check.md)
- [A saved file showed March 2262 for a later date](b3-wrong-1-saved-date-after-2262.md)
- [A later member wrote the made-up host name into its result](b3-wrong-3-later-member-wrote-the-host-name.md)
- [A later night counted one link for a file that had two](b3-wrong-4-outdated-link-was-not-counted.md)
- [A later member with OpenMP found no `OMP_STACKSIZE`](b5-jail-3-openmp-found-no-stack-size.md)
- [A stack that may hold code could be read after `PROT_NONE`](b5-jail-4-closed-stack-could-be-read.md)
- [In the jail every link dated from 1970](break-client7-2-time-of-a-link.md)
- [A sleep counts as processor time](break-jail-3-sleep-is-processor-time.md)
- [A mapped file that grows, and other rare differences from Linux](break-jail-4-rare-differences.md)
- [Copies that Linux refuses, and a page that stayed read-only](break-jail2-4-copies-and-pages.md)
- [Four rare differences from Linux, and two needless refusals](break-jail2-5-what-a-trial-left.md)
- [A job could seek in a standard input that was a pipe](break-jail4-5-seeking-in-a-pipe.md)
- [A private page lost what the program had written to it](break-jail6-1-private-page-lost-its-bytes.md)
- [A read-only directory was writable in the run outside the jail](break-jail6-2-read-only-only-in-the-jail.md)
- [`realpath("/proc/self/exe")` silently failed](break-jail8-2-realpath-of-own-executable.md)
- [Python's `realpath` did not follow `/proc/self/fd/N`](break-jail8-4-realpath-of-a-descriptor.md)
- [`/proc/self` and `/proc/PID` seemed to be missing](break-jail8-5-directories-of-proc.md)
- [Empty MPI datatypes had other bounds than in the real libraries](break-jail8-6-empty-datatypes.md)
- [`poll` says that a descriptor which the lab had is closed](break-labs-4-poll-of-a-descriptor.md)
- [The true bounds of MPI datatypes with an empty part are not the real libraries'](break-last9-1-true-bounds-of-empty-datatypes.md)
- [Some paths in `/proc` are links at home and not in a job, or the reverse](break-verify8-2-more-links-in-proc.md)
- [A model ran without the input that the shell gave it on a descriptor](clients-2-input-from-a-descriptor.md)
- [A model that wrote beside its inputs read its own outputs, and rarer silent differences](clients-9-more-silent-differences.md)
- [An MPI model that uses `MPI_Issend` silently lost messages](clients2-1-synchronous-sends.md)
- [`sendfile`, `copy_file_range` and `dlmopen` silently gave other results](clients2-9-newer-calls.md)
- [Five more calls had another answer than Linux's](clients3-13-small-answers.md)
- [An ensemble of over 3,600 that seeded itself from the clock held copies](clients3-22-large-ensemble-repeats-its-seeds.md)
- [Read-only places seemed writable to a lab that is not root](clients3-23-read-only-places.md)
- [A model that asked `fstat` whether it had a standard input got none](clients3-5-input-after-fstat.md)
- [`~colleague/file` silently did not exist](clients3-8-other-users.md)
- [Members of a night that went on from the last began in the same second](clients4-11-same-second-in-a-chained-night.md)
- [`/proc/PID/exe` was silently missing](clients4-6-proc-by-own-pid.md)
- [Our MPI had other extents and file positions than the real ones](clients4-8-mpi-extents-and-positions.md)
- [Members that seeded themselves from `times` or `clock` were copies](clients4-9-times-was-the-same-for-all.md)
- [A file's identity changed at its first write](jail-13-file-identity.md)
- [An MPI member that blew up was accepted](jail-14-mpi-stop.md)
- [Three kinds of the lab's files were said not to exist](jail-16-unseen-files.md)
- [Past 1,024 open files, a model's outputs were silently empty](jail-17-too-many-files.md)
- [`flock` excluded no thread, and a directory's time never changed](jail-18-locks-and-directory-times.md)
- [An ensemble that seeded itself was N copies of one member](jail-2-members-all-alike.md)
- [A job's input files all had one time](jail-5-one-time-for-all-inputs.md)
- [A thread's stack overflowed into the model's arrays, and a member that crashes at home was accepted](jail-7-stray-memory.md)
- [Time stood still while a program computed, and ran fast while it read the clock](jail-8-time-stood-still.md)
- [Limits of the jail that remain](known-7-other-numbers-than-at-home.md)
- [Python with `-I` or `-E` no longer ran](rerun-1-isolated-python.md)

## A rule of trust missed a case

- [A late true root was answered by the trusted worker that it contradicted](b2-astray-4-late-root-answered-by-the-same-machine.md)
- [While later legs were replayed, `report` said that a wrong output was right](b2-astray-5-report-called-a-wrong-output-right.md)
- [A recall stayed confirmed by a convicted leaver's steps](b2-core-1-convicted-leavers-confirmation-stood.md)
- [A sound heir was limited for steps that it had inherited](b2-core-2-heir-suspected-after-an-older-checkpoint.md)
- [A silent heir got no verdict for a step that it had taken itself](b2-core-3-silent-heir-not-named.md)
- [An heir that was restarted got suspicion for an inherited step](b2-core-4-restarted-heir-suspected.md)
- [A wrong output was accepted on the steps of a convicted machine](b2-core-5-accepted-on-a-convicts-steps.md)
- [A drop shielded a lie if the program was added with `--root`](b2-days-2-drop-shields-a-lie-with-a-root.md)
- [A drop shielded a lie in a later leg](b2-days-5-drop-shields-a-lie-in-a-leg.md)
- [A drop shielded a lie, though the job's input was still stored](b2-days-7-drop-shields-a-lie.md)
- [`trusted.sh` trusted a refuted worker again](b2-folders-6-trusted-sh-trusts-a-refuted-worker-again.md)
- [A recall confirmed a wrong output against a sound machine's signed steps](b2-heirs-1-recall-confirmed-against-a-prefix.md)
- [`job --leg 1 --out` saved a convict's wrong state](b2-heirs-4-convicts-leg-is-saved.md)
- [Two marked machines had a wrong output accepted through an heir](b2-hints-3-marked-drifters-through-an-heir.md)
- [A job whose two builds differ made an honest worker `limited`](b2-hints-5-spot-check-with-the-wrong-build.md)
- [What was built on a dropped lie of one convict passed for good](b2-known-10-dropped-lie-of-one-convict.md)
- [A quarantine and a reinstatement gave up a drifter's recalls](b2-known-12-reinstating-gives-up-recalls.md)
- [A late true root was ignored, though a trusted worker had confirmed a lie](b2-known-14-late-root-was-ignored.md)
- [An honest run that resumed from a checkpoint could be convicted in its absence](b2-known-29-resumed-run-could-be-convicted.md)
- [A right output gets an alarm on one party's word](b2-known-30-alarm-on-one-partys-word.md)
- [A right output got an alarm after a false but harmless leg](b2-known-31-alarm-after-a-harmless-leg.md)
- [A hostile step function has honest workers' results recalled](b2-known-32-hostile-program-has-honest-results-recalled.md)
- [An honest drift has its worker's results recalled, and puts its party in doubt](b2-known-33-honest-drift-puts-its-party-in-doubt.md)
- [A machine whose flip made its run endless was never named](b2-known-48-endless-flip-was-never-named.md)
- [A step function's wrong run is refused, but no step is named](b2-known-56-step-functions-liar-gets-a-range.md)
- [A cancel, an alarm or a wait spared a silent liar](b2-known-59-cancel-spared-a-silent-liar.md)
- [Two honest machines that drift alike can have a wrong output accepted](b2-known-6-drifting-alike-unseen.md)
- [A both-wrong job spared its third cheat](b2-known-60-both-wrong-spared-a-third-cheat.md)
- [Some wrong runs of an executable get only a range too](b2-known-61-other-liars-get-a-range.md)
- [`wait` and `report` exited 0 during a silent liar's hearing](b2-known-7-wait-ended-before-the-verdict.md)
- [A lie that was refuted in a recall recalled nothing](b2-known-8-lie-in-a-recall-recalled-nothing.md)
- [A faulty trusted worker that has finished a run confirms its own result, while the late worker is online](b2-mends-2-gainsaid-finisher-confirms-its-own-lie.md)
- [A copy of a whole batch escaped an alarm from before its submission](b2-reading-1-copy-of-a-batch-escaped-an-alarm.md)
- [The report and an audit overlooked a quarantined leaver](b2-recalls-1-quarantined-leaver-overlooked.md)
- [The report and an audit overlooked a quarantined finisher](b2-recalls-2-quarantined-finisher-overlooked.md)
- [A reinstatement revived a convict's earlier root](b2-recalls-3-reinstating-revived-a-root.md)
- [A gamble that was lost to the referee put no party in doubt](b2-recalls-6-gamble-lost-to-the-referee.md)
- [An alarm named an honest machine for its finisher's step](b2-recalls-7-honest-leaver-named.md)
- [A refuted trusted worker kept its word](b2-recalls-8-refuted-trusted-worker-kept-its-word.md)
- [The results of a node's own worker were never recalled](b2-recalls-9-convicted-nodes-results-not-recalled.md)
- [Drift marks were not read for leavers, or for the end of a recall](b2-steps-1-leavers-drift-mark-ignored.md)
- [An heir in the job kept a liar from its verdict](b2-steps-2-heir-kept-a-liar-from-its-verdict.md)
- [A drop spared liars their verdict, though their job could still run](b2-sweeps-3-drop-spared-liars-their-verdict.md)
- [A wrong output passed after its machine was refuted in a run that it had left](b2-takers-1-refuted-in-a-run-it-had-left.md)
- [A sound heir was marked for the drift of its leaver](b2-takers-3-sound-heir-marked.md)
- [The witness of a both-wrong job was cut short 64 times](b2-witnesses-1-witness-cut-short.md)
- [A trusted machine's flipped bit refuted the true root of a cancelled job](b2-witnesses-2-faulty-witness-refuted-a-true-root.md)
- [A convict's party was drawn for the check beside its own dispute](b3-react-1-a-convicts-party-was-drawn-beside-its-dispute.md)
- [An exposed machine uses up its party's runs of a recall](b3-second-2-exposed-machine-uses-up-a-recall.md)
- [A replay that was taken back became a debt in a recall](b3-sim-1-a-replay-taken-back-became-a-debt.md)
- [A faulty trusted worker confirmed its own result, after a late root had differed](b3-trusted-worker-confirms-itself.md)
- [A new name washed a conviction in one lab](break-labs-1-new-name-in-one-lab.md)
- [Colluders that one lab has exposed go on in the others](break-labs-2-exposed-colluders-go-on.md)
- [A trusted worker that is known to drift confirmed other drifters](break-last-ledger-1-trusted-drifter.md)
- [A bad replay and a worker with its fault outvoted an honest root](break-ledger-1-replay-outvotes-a-root.md)
- [Two machines that were each known to drift were believed together](break-ledger-2-known-drifters.md)
- [A stop called off the replays of the trusted share](break-ledger-3-stop-forgets-the-trusted-share.md)
- [Three jobs of a bad step function had every earlier result replayed](break-ledger2-1-bad-program-recalls-the-past.md)
- [`report` said yes for a wrong output of two owners that had been found out](break-ledger2-2-report-believes-spared-owners.md)
- [The old replay of a barred pool held up its job](break-ledger2-3-barred-pools-replay.md)
- [To quarantine a pool could stop every node for good](break-ledger3-1-barred-pool-stops-the-nodes.md)
- [`report` said yes again once a suspension in one lab was lifted](break-ledger3-2-suspension-in-one-lab.md)
- [A dropped lie of one convict and one suspended owner was not held](break-ledger6-2-convict-beside-a-suspended-owner.md)
- [A lie that is found after acceptance gets no verdict](checker-1-lies-found-late-get-no-verdict.md)
- [A liar that answered got no verdict, since the honest side could not](checker5-1-liar-that-answers-is-not-named.md)
- [One bad trusted replay whose machine went off overruled every honest root](core-2-silent-bad-replay.md)
- [An exposed liar cleared its own recall](core2-1-exposed-confirmer.md)
- [`report` said yes for a wrong output whose three workers were all convicted](core2-2-three-convicts.md)
- [A colluder that one lab had exposed cleared a recall in another](core2-5-exposed-colluder-clears-a-recall.md)
- [Two replays that never answered refuted a true result](core2-6-silent-replays.md)
- [`wait` vouched for wrong outputs while their refuted voucher was away](core3-1-refuted-liar-is-away.md)
- [A convicted machine worked on under a name that it had before](core3-4-earlier-name.md)
- [A suspended owner's second machine kept its older lies](core3-6-second-machine-not-searched.md)
- [A silent liar's results under its earlier name were not recalled](core4-1-renamed-silent-liar.md)
- [Two honest machines that drifted alike had a wrong output accepted](known-19-drifting-alike.md)
- [Honest owners that drifted alike were suspended as colluders](known-20-drifters-suspended.md)
- [A stranger got honest volunteers barred by their name](known-28-barred-by-name.md)
- [A convicted colluder's older results were not recalled](known-29-older-lies-not-recalled.md)
- [One party's word could raise a false alarm](known-34-false-alarm.md)
- [A colluder that kept silent had another stretch sampled](known-37-another-stretch.md)
- [A staged drift verdict marked honest workers as drifters](leads-1-drift-staged-on-the-true-root.md)
- [An exposed worker's next results were handed out unchecked](leads6-1-results-after-an-exposure.md)
- [One machine was both vouchers of a job, under two owners](leads6-2-one-machine-two-owners.md)
- [A check that was dropped with a lost input left no trace in the report](leads6-4-check-dropped-with-a-lost-input.md)
- [Dropping last night's batch cut the chain of alarms](operator-4-drop-cut-the-chain.md)
- [An owner that was moved to another party escaped its recalls](operator-5-moved-owner.md)
- [An audit took the old word of a trusted machine that had been barred](operator2-4-barred-trusted-machine.md)
- [A thief's roots counted again once the real machine was back](operator2-5-thiefs-roots.md)
- [A recall passes over a dropped night whose inputs are gone](operator3-11-day-old-drop.md)
- [An owner kept its weight when its last machine that was not removed was convicted](operator3-8-removed-machines-keep-the-weight.md)
- [A convict ended the hold of a dropped lie by enrolling with an empty disk](operator4-11-new-disk-ended-a-hold.md)
- [An owner that the operator had suspended was not searched when its result was refuted](operator4-4-suspended-first-not-searched.md)
- [An honest worker that was late or paused stopped counting](promises-1-every-member-is-heard.md)
- [A machine that flipped a bit was never named if it was away for 45 s](promises-6-away-and-never-named.md)
- [One bad trusted replay refuted a true result](protocol-1-one-bad-replay.md)
- [A cancel or a deadline called off the check that would expose a liar](protocol-3-stop-forgets-checks.md)
- [Two honest WebAssembly workers outvoted the native build](protocol-5-two-modules.md)
- [Limits of recalls that are left open](protocol-6-left-open.md)
- [A verdict suspended owners again after the operator had resumed them](sim-2-later-suspension.md)

## An old or empty copy was believed

- [An older list got a new note beside it, and a restore then revived a token](b2-copies-2-older-list-beside-a-new-note.md)
- [`--lost` revokes every token, if such a restore was taken back under 88c8937c](b2-copies-3-old-restore-ends-every-token.md)
- [An output that was once computed again stayed in the bucket after a drop](b2-days-6-recomputed-output-is-never-deleted.md)
- [One node on an old image makes workers exit, though the other two serve](b2-fleets-9-one-old-node-ends-the-workers.md)
- [Old images of every node served the old state](b2-known-1-old-images-serve.md)
- [Empty machines found a second ledger on the first day](b2-known-2-empty-machines-found-a-ledger.md)
- [A majority that was cut off during a restore went on confirming writes](b2-known-3-cut-off-majority.md)
- [A restore revived a token that its one surviving machine had not seen revoked](b2-known-34-restore-revives-a-revoked-token.md)
- [A copy of the lone node served after the cluster had grown](b2-known-4-copy-of-the-lone-node.md)
- [After an upgrade in place, no lab is served until a worker or the operator calls](b2-last-3-upgrade-serves-no-lab.md)
- [After a restore was taken back, a restart without the bucket stops every node](b2-lasts-2-outage-after-a-restore-was-taken-back.md)
- [A restore trusted a bucket that was younger than the loss, and revived a revoked token](b2-mends-1-later-bucket-revives-a-token.md)
- [A second `--lost` from the survivor's saved copy revives a revoked token](b2-mends-3-second-lost-revives-a-token.md)
- [With a bucket, one restart of a restored cluster ended the way back](b2-moves-1-restart-of-a-restore-ends-the-way-back.md)
- [A restore after a start with `--lost` revived a revoked token](b2-moves-3-restore-after-lost-revives-a-token.md)
- [A restore on machines that were retired after the backup revives a revoked token](b2-moves-5-restore-on-retired-machines.md)
- [After `--lost`, the next backup replaced the only copy of a batch](b2-operator-1-backup-after-lost.md)
- [A real node ran a rehearsal's backup, and the labs' tokens then stayed revoked](b2-operator-10-real-node-runs-a-rehearsal.md)
- [A second restore of a 7d183a9 backup let a revoked owner back in](b2-operator-11-second-restore-of-a-first-backup.md)
- [A second restore made a forgotten token an operator's again](b2-operator-5-second-restore-revives-an-operator.md)
- [The token that `restore` prints became an operator's without need](b2-operator-6-printed-token-opens-everything.md)
- [The last step of "A node that waits" took the cluster down again](b2-operator-7-going-back-to-the-service.md)
- [A note came back without its list, and a restore then revived a token](b2-restores-2-note-without-its-list.md)
- [An image of a lone node, taken just after `restore`, ignored every milestone](b2-restores-3-image-of-a-restored-node.md)
- [A second restore cannot be taken back to a first that has not written](b2-restores-4-second-restore-cannot-be-taken-back.md)
- [A restore undoes a drop that was confirmed before its backup began](b2-restores-5-backup-forgets-an-earlier-drop.md)
- [After a restore is taken back, `--lost 3` revokes every lab's and operator's token](b2-restores-6-taken-back-restore-ends-every-token-later.md)
- [An emptied bucket gets notes again but no lists, and a restore then revives revoked tokens](b2-restores-7-emptied-bucket-gets-notes-but-no-lists.md)
- [An old image and a new machine served with no witness](b2-rollbacks-1-empty-machine-speaks-for-an-image.md)
- [A restore on the first site's machines revives a token that a later ledger revoked](b2-rollbacks-2-restore-on-the-first-site.md)
- [After a restore was taken back, the next one forgot the operator's new token](b2-rollbacks-3-taken-back-restore-hides-an-operator.md)
- [A write that the old node refused stopped the restored cluster](b2-rollbacks-4-refused-write-stops-the-restore.md)
- [A reboot after a restore locked the operator out](b2-rollbacks-5-reboot-after-a-restore.md)
- [After a restore, a restart of the processes served no lab](b2-rollbacks-8-first-write-breaks-the-seal.md)
- [Every token ended a second time, when a new node came back](b2-turns-4-every-token-ends-a-second-time.md)
- [After `--lost`, a revoked token worked until the node with the list was ready](b2-turns-5-revoked-token-works-until-a-node-is-ready.md)
- [A replaced node that had restarted before a restore took that restore back](b2-upgrades-2-cut-off-start-takes-a-restore-back.md)
- [A node started without its bucket, and called its blobs lost](blobs-6-node-starts-without-its-bucket.md)
- [New machines whose files lack the bucket serve, and call the blobs lost](blobs-9-new-machines-without-the-bucket.md)
- [A note left a tmpfs for a home that was new at each start](break-last2-1-note-in-a-container.md)
- [A rehearsal on a node's machine writes notes that the real node reads](break-last3-2-rehearsal-shares-the-notes.md)
- [The list of revoked tokens is not copied again to a tmpfs that was emptied](break-last3-3-list-is-not-copied-again.md)
- [An older list of revoked tokens is not replaced by the newer one](break-last4-2-older-list-is-not-replaced.md)
- [A rehearsal's list of revoked tokens is copied into the real node's folder](break-last4-3-rehearsals-list-is-copied.md)
- [The advised `--lost 1,2,3` gave up a batch that one disk still had](break-storage2-1-lost-dropped-the-newest-disk.md)
- [A node answered no call once its configuration had been moved away](break-storage2-2-configuration-moved-away.md)
- [After a start by hand with `--lost`, the service still refused the disk](break-storage2-3-lost-by-hand.md)
- [An old note that was copied back hid the newer one](break-storage3-1-old-note-copied-back.md)
- [A note beside a configuration on a tmpfs was gone after a reboot](break-storage3-2-note-on-a-tmpfs.md)
- [With five nodes, the advice for a node with no machine gave up the newest disk](break-storage3-3-advice-for-five-nodes.md)
- [With a bucket, the right disks were refused after a restore was taken back](break-storage4-1-restore-taken-back.md)
- [Old images stopped again after the `--lost` that they had asked for](break-storage4-2-lost-given-twice.md)
- [An old majority went on beside a restore that had named its leader in `--lost`](break-storage6-1-old-leader-named-in-lost.md)
- [A lone node that moved to a rehearsal's machine was refused](break-storage6-2-move-to-the-rehearsals-machine.md)
- [A rehearsal in a network of its own stopped the real cluster](break-storage8-1-rehearsal-in-its-own-network.md)
- [After a move back, a node with the old files taught callers the address that was just left](break-storage8-4-move-back.md)
- [Old images that had started without the bucket served for good after a restart](break-storage9-1-restart-forgot-the-unread-note.md)
- [A rehearsal that shares the real node's state folder stops the real cluster](break-storage9-2-rehearsal-reads-the-real-notes.md)
- [Three nodes that a mark had stopped served again after a plain restart](checker4-1-three-nodes-forget-the-refusal.md)
- [After a restore, workers kept traces that the ledger had never heard of](core-4-stale-traces.md)
- [Three nodes that all had old or empty disks answered, and confirmed writes](core-5-every-disk-old-or-empty.md)
- [Nodes that all had old or empty disks served a caller who had no mark](known-44-notes-off-the-disk.md)
- [A node with the old files taught callers a retired address](leads6-3-old-list-from-a-node.md)
- [Replacing a machine under the same host name lost confirmed writes](operator-2-same-name-replacement.md)
- [A cluster that got a bucket and new machines lost every blob](operator-7-bucket-and-new-machines.md)
- [A lone node that grew on an old or empty disk served callers who had seen more](operator2-1-growth-from-the-wrong-disk.md)
- [After a rehearsal, the real token's commands went to the rehearsal](operator2-2-rehearsal-took-the-real-writes.md)
- [A restore revoked, for good, volunteers who were active in the backup](operator2-3-restore-revoked-volunteers.md)
- [A rehearsal on the same bucket locked the operator out of a later restore](operator2-8-rehearsal-took-over-a-restore.md)
- [A rehearsal on a retired node's machine confirmed the lab's submissions](operator3-1-rehearsal-at-a-retired-address.md)
- [Two nodes that thawed after a restore went on as a second cluster](operator3-12-frozen-majority-outlives-a-restore.md)
- [A slip in `cluster nodes` that was taken back stopped a sound node](operator3-13-move-taken-back.md)
- [A token that was made after a growth listed only the old node](operator3-17-new-token-lists-old-nodes.md)
- [An image from before a restore served, though the bucket had a later note](operator3-19-image-from-before-a-restore.md)
- [A slow backup replaced a later one in the same file](operator3-20-slow-backup-replaces-a-later-one.md)
- [A restore took in a rehearsal's operator, by way of the user's own list](operator3-3-own-list-from-a-rehearsal.md)
- [After a lost majority, a revoked token worked again, though the bucket listed it](operator3-4-lost-majority-revives-a-token.md)
- [A restore brought back a volunteer's revoked token](operator3-5-restore-revives-a-volunteers-token.md)
- [A restore that forgot one night cut the chain of alarms](operator4-1-restore-cut-the-chain.md)
- [After a restore, `exec` went on from a wrong file as if it were the accepted output](operator4-2-input-was-not-the-accepted-output.md)
- [After a restore, `backup` replaced the only file that had a batch](operator4-6-backup-after-a-restore.md)
- [A restore took back the revocation of a volunteer whose invitation was revoked too](operator4-9-restore-revives-a-volunteer.md)
- [A lone node on an old or empty disk answered, and confirmed writes](promises-8-lone-node-on-an-old-disk.md)
- [Disks from before a cluster grew could make it ignore its marks](replica-2-growth-voided-marks.md)
- [A mark stopped three nodes that had been restored by the book](replica-3-mark-stopped-a-restore.md)
- [A restore let the operators of another cluster in](replica-6-another-clusters-operators.md)
- [Moving a node could split the cluster in two, and both halves confirmed writes](storage-10-moved-node-splits-the-cluster.md)
- [A node on an empty disk deleted everything in its bucket](storage-6-bucket-emptied.md)
- [Two lost disks of three went unnoticed, and a confirmed batch vanished](storage-8-second-lost-disk-unnoticed.md)
- [After a restore with a new bucket, the blobs were on one disk](storage-9-restored-blobs-on-one-disk.md)

## Work waited for something that would not come

- [A dead process of the cache stopped a site for ten minutes](b2-bytes-8-cache-hangs-on-one-slice.md)
- [The same `exec` never mended a batch whose outputs and program were lost](b2-clients-12-exec-never-mended-lost-outputs.md)
- [After a row was corrected, `exec` waited for the member that it had replaced](b2-clients-6-exec-waited-for-a-replaced-member.md)
- [`as_completed` waited for ever on a batch that could not end](b2-clients-9-as-completed-waited-on-a-parked-batch.md)
- [The recall of a dropped run in legs waited beside idle workers](b2-days-3-recall-of-dropped-legs-waits.md)
- [A lost message could cost a worker its dispute](b2-flaky-6-dispute-gives-way-too-soon.md)
- [`trusted.sh` keeps to one node for jobs of several cores](b2-fleets-3-trusted-sh-rents-one-node-for-wide-jobs.md)
- [`--idle-exit` never ends a worker that has too little time left for any run](b2-fleets-4-idle-exit-waits-for-runs-that-it-has-no-time-for.md)
- [A worker takes a run of several cores that cannot end within its time limit](b2-fleets-8-wide-run-is-taken-past-the-time-limit.md)
- [An audit of legs waited for workers that had left](b2-heirs-2-audit-of-legs-waits-for-the-fleet.md)
- [With two parties, a recall stayed blocked beside an idle trusted worker](b2-known-42-recall-blocked-beside-an-idle-trusted-worker.md)
- [Batches that could not be checked filled the disks, and others waited](b2-known-44-stranded-traces-fill-the-disks.md)
- [A job ends as unresolved if the only owners online drift alike](b2-known-45-only-drifters-are-online.md)
- [Jobs on a slow link are replayed](b2-known-67-unshared-inputs-are-not-staged.md)
- [A worker that answers very slowly is given up, and its disputes get no verdict](b2-known-68-very-slow-answers-are-given-up.md)
- [One silent liar made an honest worker run a job 59 times](b2-known-83-job-was-run-again-and-again.md)
- [Two nodes left a replay to each other for ever](b2-leads-4-two-nodes-leave-a-replay-to-each-other.md)
- [One output that fitted no node held up other batches](b2-nightly-1-refused-answer-keeps-its-place.md)
- [A recall stayed blocked though its input was back](b2-nightly-3-blocked-recall-misses-its-input.md)
- [An audit hung for as long as one node could not reach the bucket](b2-record-4-replay-waits-on-a-node-without-the-bucket.md)
- [Large machines got no turn to stage while a small job of the batch was left](b2-rooms-1-large-machine-gets-no-turn-beside-a-small-job.md)
- [A busy machine kept its party's only turn to stage](b2-rooms-2-busy-machine-keeps-the-only-turn.md)
- [A night with a shared input starved an urgent job](b2-rooms-3-night-with-a-shared-input-starves-an-urgent-job.md)
- [A paused batch took the disks from an urgent one for good](b2-rooms-4-paused-batch-takes-the-disk-for-good.md)
- [After lost runs, a batch in legs was never started](b2-rooms-5-legs-never-start-after-lost-runs.md)
- [A party with no time limit and one with a limit waited for each other](b2-rooms-7-both-at-once-waits-for-a-time-limit.md)
- [A paused batch's input was fetched between the legs of another](b2-rooms-8-paused-batch-is-fetched-in-every-leg.md)
- [A batch's last job never ran on the larger machines that were added for it](b2-stress-1-no-turn-for-a-larger-machine.md)
- [A worker with `--idle-exit` left a run in legs](b2-stress-10-idle-exit-leaves-a-run-in-legs.md)
- [Workers with `--idle-exit` stayed to take turns at staging a paused batch](b2-stress-12-idle-workers-wait-for-a-turn.md)
- [A recall stood still beside idle workers](b2-stress-13-recall-waited-for-a-party-that-cannot-run.md)
- [A batch whose input fitted no worker stopped later batches of its program](b2-stress-2-unfit-batch-has-the-only-test.md)
- [Urgent large jobs reached their deadline with no run, while small ones passed](b2-stress-3-small-jobs-starve-large-ones.md)
- [A job that ran with `--disk 3.55GB` waited with `--disk 3.8GB`](b2-stress-5-more-disk-gets-no-work.md)
- [A staged batch that no worker could start stopped one that fitted](b2-stress-6-staged-batch-keeps-the-disk.md)
- [Workers with 45 s left took runs that the lab had said take an hour](b2-stress-8-time-limit-ignores-the-run-time.md)
- [A worker with `--idle-exit` left before its check, because another batch fitted no worker](b2-stress-9-idle-exit-leaves-before-its-check.md)
- [A generous `--run-time` stopped a batch, and kept an audit from workers with a time limit](b2-turns-run-time-generous-run-time-stops-a-batch.md)
- [A retry was refused after a cancel, while a liar's witness ran](b2-witnesses-3-retry-refused-after-a-cancel.md)
- [A recall stayed blocked, though a party could run it](b3-reader-1-recall-stayed-blocked.md)
- [Recalls waited in turn for a staller, while trusted slots idled](b3-second-3-recalls-waited-in-turn-for-a-staller.md)
- [With two parties, a silent liar was drawn again and again](b3-silent-liar-is-drawn-again-and-again.md)
- [Owners that lost a run started nothing while another machine repeated it](break-last-ledger-2-idle-during-a-repeat.md)
- [Dropped results that were held stopped every backlog, and one lab's suspension held none](break-ledger4-3-held-drops-stop-backlogs.md)
- [A machine that had flipped a bit had no time to own up to it](break-ledger6-3-no-time-for-the-check.md)
- [A recall never ended if it met the audit for a liar's opponent](break-ledger8-1-recall-waits-for-an-opponent.md)
- [Lost runs that nobody could repeat stopped every batch](break-liveness-1-stuck-debts.md)
- [One lost run waited behind hundreds of another batch's replays](break-liveness-2-replays-behind-another-batch.md)
- [A job that no trusted worker could run stayed open for ever beside a staller](break-liveness-3-never-given-up.md)
- [A bad replay that was silent used up a short job's attempts](checker-4-silent-replay-uses-up-attempts.md)
- [A batch ran beside one of a higher priority](checker-6-lower-priority-ran.md)
- [A backlog of disputes was abandoned while the liar was still answering](checker-7-backlog-of-disputes-abandoned.md)
- [A recall was blocked for good because every honest party had vouched](checker2-2-every-party-vouched.md)
- [Two honest drifters run one job 64 times, and it is given up](checker5-2-drifters-run-one-job-again.md)
- [A job on which the only owners drift is never accepted](checker7-1-drifters-job-is-never-accepted.md)
- [A pause held nothing back on workers with little memory](core-1-pause.md)
- [No job started if the party that was to go first could only check](core-3-nobody-may-start.md)
- [Jobs that fit no worker kept the rest of their batch from starting](core2-3-jobs-that-fit-nobody.md)
- [Blocked recalls did not open when their vouchers were found out](core3-3-blocked-recalls-stay-blocked.md)
- [An audit never ended if its job inherited an alarm and was wrong itself](core3-5-audit-of-an-alarmed-job.md)
- [A large audit kept a convict's backlog from being recalled](core3-7-audit-holds-up-a-backlog.md)
- [A paused batch made a convict's recalls wait for an hour](core3-8-paused-batch-holds-up-a-backlog.md)
- [Two silent liars ended a job as unresolved, while the honest workers were busy](core4-5-two-silent-liars-end-a-job.md)
- [A new leader gave a job to the party that had just lied about it](flaky-13-liars-party-drawn-again.md)
- [Disks that were full of refuted traces stopped all work](known-21-full-disks.md)
- [With no sizes declared, a night with departures never ended](known-23-undeclared-sizes.md)
- [Stallers kept a job open for hours or days](known-48-stallers.md)
- [The leader's own audit could block a batch](known-49-leaders-audit.md)
- [The traces of a batch that could not be checked filled the disks](leads-2-stranded-traces.md)
- [A recall that was given up does not open when a trusted worker arrives](leads6-5-given-up-recall-stays-blocked.md)
- [An ensemble with some long members never ended](liveness-1-long-members.md)
- [An honest run timed out while it only waited behind a long one](liveness-10-queued-run.md)
- [A job was given up while the worker that owed it a root was only busy](liveness-11-busy-debtor-given-up.md)
- [`--idle-exit` sent the checker away](liveness-2-idle-exit.md)
- [One batch that could not be checked stopped every other](liveness-3-stuck-batch.md)
- [Nothing ended once over half of the weight was away](liveness-4-absent-weight.md)
- [Batches with `--both-at-once` deadlocked on the budgets](liveness-5-both-at-once.md)
- [Small batches starved the checks of an older one](liveness-6-small-batches.md)
- [Workers with `--time-limit` took nothing if a run began slowly](liveness-7-time-limit.md)
- [A cluster that grew refused every executable until its new nodes had all blobs](operator-1-growth-refuses-executables.md)
- [No backup succeeded if one blob took a minute to fetch](operator-3-backup-fails-on-a-slow-blob.md)
- [Three failed replays blocked every later recall of a job](protocol-7-recall-blocked.md)
- [One lab's hanging programs stopped every other lab's new ones](security-8-hanging-programs.md)
- [A cheat that was drawn for a recall again and again kept it open](sim-1-recall-kept-open.md)
- [A node that was down during a drop never came back](storage-4-old-disk-never-sweeps.md)
- [A staller was drawn for one job again and again](b4-draws-1-a-staller-was-drawn-for-one-job-again-and-again.md)
- [On a busy leader every request stood in one line, and the whole fleet was sent away](b4-fleet-4-every-request-stood-behind-the-judge.md)
- [A retake waited behind the hearing of another dispute](b5-dispute-1-a-retake-waited-behind-a-hearing.md)
- [Two nodes heard one state](b5-dispute-2-two-nodes-heard-one-state.md)
- [An owner whose machines all lived under a minute never got a run again](b5-schedule-1-brief-machines-never-got-a-run.md)

## One rule had two copies, or a path lacked it

- [Going back ran past the end of a step that the limit on instructions had ended](b5-jail-1-going-back-ran-past-a-limit.md)
- [`audit` gave up while a lost input was being computed again](audit-1-ends-while-a-start-is-rebuilt.md)
- [A colleague's `job --out` failed in a folder that was shared later](b2-again-9-record-from-before-a-folder-was-shared.md)
- [The environment of a dropped `exec --root` was never deleted](b2-bytes-9-dropped-root-is-never-deleted.md)
- [A job could write in a directory that it had made read-only](b2-calls-4-directories-modes-were-ignored.md)
- [A descriptor forgot how it was opened](b2-calls-5-flags-of-open-were-lost.md)
- [`report` said yes to a night that had started cold](b2-clients-11-cold-start-after-a-drop.md)
- [`run` confirmed an output that had an alarm](b2-clients-4-run-confirmed-an-alarmed-output.md)
- [A restore forgot an alarm that `sweep` or a refusal had shown](b2-clients-5-restore-forgot-an-alarm-that-a-refusal-showed.md)
- [`exec --after` went on from downloaded outputs that had an alarm](b2-clients-8-alarm-did-not-follow-a-download.md)
- [A lost run was shown as "0 ms, accepted"](b2-dashboard-1-lost-run-shown-as-accepted.md)
- [A failed job's attempts were marked "accepted"](b2-dashboard-2-failed-run-shown-as-accepted.md)
- [A dropped run in legs could not be retried](b2-days-4-dropped-legs-cannot-be-retried.md)
- [A backup that lacked a job's input exited 0, and replaced the good one](b2-diaries-2-backup-omits-a-lost-input.md)
- [`outputs` dropped a member with no warning](b2-downloads-5-outputs-dropped-a-member.md)
- [No alarm followed an output that `job --out` had saved](b2-downloads-7-no-alarm-followed-job-out.md)
- [A retry's download named a folder that held an output with an alarm](b2-downloads-8-retry-published-an-alarm.md)
- [`submit` sent `.netrc` and `.cdsapirc` to the workers](b2-guards-2-submit-sends-netrc.md)
- [A member's variable with a password was sent](b2-guards-3-members-variable-with-a-password.md)
- [A token submitted a batch 15 s after it had expired](b2-guards-5-expired-token-submits.md)
- [In an image, the comparison refused a model that asked for its user's name](b2-images-8-comparison-lacks-the-user-in-an-image.md)
- [`--after` went on from a failed job's half-written restart](b2-lab-16-went-on-from-a-failed-job.md)
- [`--after` went on from a failed job's files among downloaded outputs](b2-lab-16b-failed-job-among-downloads.md)
- [A sweep's output hid the lab's edit of its namelist](b2-lab-17b-sweep-hid-an-edit.md)
- [`{10m_wind}` reached the model as those ten characters](b2-lab-3-name-with-a-digit-first.md)
- [The rows of a sweep that was written ahead were never checked](b2-lab-8c-sweep-written-ahead-was-not-checked.md)
- [A member that was added under another umask failed its comparison](b2-masks-1-added-member-had-an-old-umask.md)
- [A lost output with an alarm made every backup incomplete](b2-nightly-4-lost-wrong-output-spoils-backups.md)
- [After a snapshot, a node still wanted a blob that had been dropped](b2-nightly-5-snapshot-leaves-old-wants.md)
- [During a move to a bucket, accepted outputs were called lost](b2-operator-3-move-to-a-bucket-calls-outputs-lost.md)
- [The manual contradicted itself in 14 places](b2-pages-that-contradicted-each-other.md)
- [`job --leg 2 --out` saved a recalled leg and exited 0](b2-recalls-4-recalled-leg-was-saved.md)
- [`wait tue` said "blocked" while Monday's recall was running](b2-recalls-5-wait-gave-up-on-a-moving-recall.md)
- [`verify --inputs` passed a folder that lacked the executable](b2-receipts-1-inputs-pass-without-the-executable.md)
- [`pause` stopped a started job at the end of its leg](b2-record-5-pause-stops-started-runs-in-legs.md)
- [`--lost` ignored the revocations that another ledger had left in the bucket](b2-restores-1-lost-ignores-other-ledgers-lists.md)
- [`status` blamed a job's steps for disk that its states take](b2-rooms-6-status-blames-the-steps.md)
- [After one member fails in `submit --out mon`, `exec --after mon` finds no member at all](b2-stages-8-one-failure-stops-the-next-night.md)
- [The report believed a refuted voucher once its recall's confirmer was gone](b2-steps-3-report-believed-a-refuted-voucher.md)
- [A `--both-at-once` batch that only one party could run stopped all others](b2-stress-4-both-at-once-uses-up-the-budget.md)
- [`--take` took a column's name as text](b2-tables-1-take-ignored-a-column.md)
- [`submit` ran a job whose cell was `#N/A`](b2-tables-6-submit-passed-a-spreadsheets-error.md)
- [Slurm's nodes got the operator's token](b3-hosts-2-slurm-nodes-got-the-operators-token.md)
- [No alarm reached a night that had last night's output as its standard input](break-client-4-input-from-last-night.md)
- [A given script ran with the `#!` line of the lab's](break-client2-3-given-script-line.md)
- [`retry` exited 3 for good, though every job had its output](break-client4-2-retry-that-was-made-good.md)
- [Of two saved copies of one job's output, `exec` checked only one](break-client8-3-two-copies-of-one-output.md)
- [A trusted machine that had failed an admission test confirmed others that drifted as it did](break-ledger4-2-trusted-machine-failed-a-test.md)
- [`logs` vouched for an output after a restore had forgotten its alarm](checker4-2-logs-after-a-restore.md)
- [Python's and Go's waits never ended on a lost input](client-19-waits-that-never-end.md)
- [Three ways of fetching showed a recalled output as final](client-21-recalled-looks-final.md)
- [Once one member had failed, `sweep --after` lost the whole third night](client-8-third-night-refused.md)
- [The second night of `exec` was trusted although it was built on a wrong output](client-9-second-night-had-no-alarm.md)
- [Calls that write showed a batch as whole while it rested on a recalled output](clients-11-whole-despite-a-recall.md)
- [`retry` kept the list of files of a wrong output, and the result was trusted](clients2-11-retry-kept-the-listing-of-a-wrong-output.md)
- [Downloads and receipts vouched for outputs in a convicted worker's backlog](clients3-14-backlog-is-all-clear.md)
- [`submit` sent the operator's token to the workers](clients3-17-submit-sends-the-token.md)
- [`verify --program` passed an output that a link or a flag file had changed](clients3-21-links-and-flag-files.md)
- [A cure let a member leave its result in `/tmp` with no warning](clients4-10-cure-lost-a-warning.md)
- [An audit said for ever that a replayed job was not replayed](core4-4-audit-never-counts-its-replay.md)
- [An audit ended before its findings](flaky-5-audit-ends-early.md)
- [`report` said yes after the operator had suspended both owners](operator2-7-report-after-a-suspension.md)
- [Python's `status()` did not remember an alarm that it had shown](operator4-10-python-forgets-an-alarm.md)
- [After a restore, the dashboard handed over an output whose alarm its user had seen](operator4-7-dashboard-after-a-restore.md)
- [A volunteer's token still read after its invitation was revoked](security-10-revoked-volunteer-reads.md)
- [A replaced node showed as `follower` before it had its blobs](storage-7-follower-without-blobs.md)

## A path or a text was read loosely

- [`sweep --table` refused `--arg 'out_{step:04d}.nc'`](b2-again-7-sweep-refuses-a-models-format.md)
- [Python's `download` returned paths that held last night's outputs](b2-clients-2-python-saved-in-another-folder.md)
- [With `--root`, the file that `--hide` named went to every worker](b2-guards-1-hide-in-an-image.md)
- [With an image, `$PWD/forcing` was missing if a link led to the folder](b2-images-12-image-lacks-the-folders-own-path.md)
- [Of two `--root` flags the first was dropped](b2-images-13-first-root-is-dropped.md)
- [`--file` inside a `--root` in the folder broke the comparison](b2-images-16-file-inside-a-root-breaks-the-comparison.md)
- [With an image, an `--include` with a pattern sent nothing](b2-images-2-include-pattern-gives-an-image-nothing.md)
- [With `--root`, a relative directory of `PATH` was passed over](b2-images-3-root-runs-another-build.md)
- [With an image, an included link to the lab's data led nowhere](b2-images-5-linked-input-is-missing-in-an-image.md)
- [`--hide 'obs_*.csv'` sent a file in a linked directory](b2-inputs-1-hide-misses-a-linked-directory.md)
- [`--hide` with `{site}`, `**` or `[!0]` sent the files](b2-inputs-2-other-patterns-hide-nothing.md)
- [A misspelled `--hide` showed nowhere](b2-inputs-3-misspelled-hide.md)
- [`sweep --table` passed a mistyped column in `--arg` as text](b2-inputs-5-sweep-passes-a-mistyped-column.md)
- [Two commands that had worked gave the model other arguments](b2-inputs-6-braces-change-in-silence.md)
- [`Client.map` returned rows 1, 10, 11, 12, 2, 3](b2-lab-10-map-returns-rows-out-of-order.md)
- [`sweep --arg '{n}'` gave every job the text `{n}`](b2-lab-11-sweep-passes-names-in-flags.md)
- [`--hide 'obs_*.csv'` hid nothing, and the file went to the workers](b2-lab-4-hide-with-a-glob-hides-nothing.md)
- [With `--env PATH=...`, every member ran the lab's own build](b2-lab-6-env-path-ran-another-build.md)
- [`Client.map` ran a member with `nan` for an empty cell](b2-lab-9-map-passes-nan.md)
- [`--hide '*.csv'` sent a file behind a link to the folder's parent](b2-last-5-hide-glob-misses-a-link-to-the-project.md)
- [Python's `dataset` read the value `1_12` as 112](b2-leads-1-underscore-in-a-coordinate.md)
- [A member ran with its neighbouring column's value](b2-outside-4-row-with-an-extra-cell.md)
- [A `.tsv` of five rows gave three members](b2-outside-5-ditto-marks-swallow-members.md)
- [`--image` refused an index with two variants of amd64](b2-outside-6-two-variants-of-amd64.md)
- [A directory that was taken under another name hid the lab's files there](b2-plain-12-taken-directory-hid-the-labs-files.md)
- [After `program add -- mpirun -np 1 ./model`, batch files that had worked failed](b2-plain-5-mpirun-with-one-rank-changes-the-arguments.md)
- [Tables-1 remains if the members come from a pattern](b2-stages-13-take-keeps-name-in-braces-without-a-table.md)
- [A taken link dangled, and the member started cold](b2-tables-10-taken-link-dangled.md)
- [Python hid nothing for a generator or a set](b2-tables-14-python-hid-nothing-for-a-glob.md)
- [A table with semicolons was refused](b3-chains-2-table-with-semicolons-was-refused.md)
- [`--out link/../x` saved the outputs in another folder](break-client-1-out-through-a-link.md)
- [Half of a surrogate pair in a batch file became another character](break-client-5-half-a-surrogate.md)
- [What a job had below a linked folder was not there by way of the link's target](break-client2-4-given-file-by-the-links-target.md)
- [A job replaced its given file by way of a link's target, and then read the old one](break-client3-2-rename-by-the-links-target.md)
- [Python's `dataset` gave a member depths that it had not written](break-client5-2-dataset-repeats-values.md)
- [`verify --allow 'winds/*'` covered a file that is called `*`](break-client6-2-a-file-called-star.md)
- [The lab's own file in a linked folder counted as replacing itself](break-client6-4-own-file-in-a-linked-folder.md)
- [A path from `HOME` that was made relative led nowhere](break-jail4-1-relative-path-to-the-home.md)
- [A job removed or overwrote the lab's file in its folder by way of `HOME`](break-jail4-2-home-changes-the-folder.md)
- [A file made by `..` from an open directory of the home was missing there](break-jail8-3-dot-dot-from-the-home.md)
- [`../x` meant another file in a folder that was entered through a link](client-5-dot-dot-through-a-link.md)
- [An empty `--out` saved nothing and exited 0](client-7-empty-flag.md)
- [A job's file below a linked folder hid everything else in that folder](clients-1-linked-folder.md)
- [`sweep` silently changed a template that was not UTF-8](clients-4-sweep-changed-latin-1.md)
- [The JSON API ignored fields that it did not know](clients-6-unknown-fields.md)
- [`exec` could not run members that read a file with `=` in its path](clients-8-equals-in-a-file-name.md)
- [A file behind a linked folder vanished once the job had written it](clients2-10-file-behind-a-link-vanished.md)
- [Python's `submit` dropped arguments that came from an iterator](clients2-2-arguments-from-an-iterator.md)
- [A `--file` below a linked folder changed where `..` led from that folder](clients2-8-dot-dot-from-a-linked-folder.md)
- [Three paths from `HOME` led to the wrong place](clients3-10-home-is-the-folder.md)
- [Python's `dataset` gave one member's variable, or its units, to all](clients3-18-dataset-shares-a-variable.md)
- [Three slips in a batch file silently gave a job less than it said](clients4-5-null-and-dot.md)
- [Python's `dataset` gave members parameters or values that were not theirs](edges-6-dataset-mixes-members.md)
- [An image could delete the folder above its root](image-whiteout-of-the-folder-above.md)
- [`init --bucket ""` made a cluster with no bucket](leads-5-empty-bucket-flag.md)
- [`owner add --workers 0` lifted the limit to 50,000](operator3-14-limit-of-no-workers.md)
- [A restore heeded only one list of revoked tokens](replica-7-one-list-of-revocations.md)
- [`--hide` and the check for credentials were passed by a link](security-7-hide-through-a-link.md)
- [`backup` replaced a link, a pipe or a device with a plain file](storage-14-backup-replaces-a-link.md)

## The test was wrong

- [Tests that fail now and then](b2-K72-other-flaky-tests.md)
- [The auditor let off a false alarm on any job with files](b2-K73-the-auditor-let-off-jobs-with-files.md)
- [A broken set-up passed for a known bug](b2-checks-broken-set-up-passed-for-a-known-bug.md)
- [The test of `exec` and a pause failed now and then](b2-flaky-1-pause-comes-too-late.md)
- [A trial on a slow machine ended before the libraries were loaded](b2-flaky-10-trial-ends-before-the-libraries-are-loaded.md)
- [On a slow machine, a test's question was withdrawn before it was answered](b2-flaky-11-slow-puppet-is-bypassed.md)
- [A test kept a worker away, and then required that nobody suspect it](b2-flaky-12-late-worker-after-an-upgrade.md)
- [The test of a majority that misses a restore failed now and then](b2-flaky-2-claim-is-read-before-the-write.md)
- [In seven scripts, the colluders' lie sometimes missed the output](b2-flaky-20-lie-misses-the-soil.md)
- [The script of the cache's log looked for slices that nginx had removed](b2-flaky-21-nginx-empties-a-small-cache.md)
- [The script of colluders in two labs could audit a batch that had not ended](b2-flaky-22-audit-before-the-lie-is-accepted.md)
- [The scripts' stand-in for S3 could show a part of an object](b2-flaky-23-store-shows-half-written-objects.md)
- [A night of two colluders never ended](b2-flaky-30-sample-catches-the-colluders.md)
- [A test's cancel raced the job that it cancelled](b2-flaky-31-cancel-raced-the-job.md)
- [The scripts' colluders raced a deadline, and their second chance was none](b2-flaky-32-colluders-raced-a-deadline.md)
- [The test of a restore that is taken back failed under the race detector](b2-flaky-4-restore-is-killed-before-its-claim.md)
- [An election could fail two tests of proposals](b2-flaky-40-election-during-a-proposal.md)
- [An election could end the stream in the test of peeks](b2-flaky-41-election-ends-the-peeking-puppets-stream.md)
- [A split vote could hang the test of a dead leader](b2-flaky-42-both-followers-stand.md)
- [A sample can refute the colluders whom a test needs accepted](b2-flaky-43-a-sample-refutes-the-colluders.md)
- [A comparison with Open MPI hung now and then](b2-flaky-5-open-mpi-hangs-after-an-abort.md)
- [The check of the manual cancelled a job that could have ended](b2-flaky-50-job-ends-before-the-manual-cancels-it.md)
- [A scenario deleted a copy that had not arrived](b2-flaky-51-copy-is-deleted-before-it-arrives.md)
- [The tests of the cache gave up a port before nginx took it](b2-flaky-52-port-of-nginx-is-given-up.md)
- [A page that one test left open failed a later one](b2-flaky-53-page-asks-on-into-the-next-test.md)
- [A drill failed if a recall began while it was downloading](b2-flaky-54-recall-begins-during-a-drills-download.md)
- [A test of alarms waited for ever if one of its colluders was late](b2-flaky-55-late-colluder-is-exposed-too-soon.md)
- [The drill of attacks counts some owed replays against its limit](b2-flaky-56-attack-drill-cannot-see-a-lapsed-draw.md)
- [The comparison with Linux failed under a bare init](b2-flaky-8-test-needed-a-session-with-an-id.md)
- [A slow test outstayed a stranger's connection](b2-flaky-9-join-tokens-connection-was-closed.md)
- [A test of our `mpirun` failed now and then](b2-flaky-mpirun-test-lost-a-signal.md)
- [The simulator's attacked large night had never run to its end](b2-known-50-attacked-large-night-did-not-end.md)
- [`drill disputes` failed once on overloaded cores](b2-known-70-drill-of-disputes-failed-once.md)
- [The simulator would have hidden a prefix that was logged under the wrong attempt](b2-known-74-loose-checks-in-the-simulator.md)
- [Some checks are looser than they were, or than they should be](b2-known-75-checks-that-are-too-loose.md)
- [On busy cores, far more bytes seemed to cross a node that has a bucket](b3-bytes-1-trials-of-a-far-input.md)
- [`drill disputes` failed on overloaded cores, though the cluster was right](b3-drill-disputes-early-delivery.md)
- [The test of large states found none of its processes](b3-gate-2-test-of-memory-found-no-process.md)
- [A batch's timeline began at a reading, and its test failed by chance](b3-gate-3-timeline-began-at-a-reading.md)
- [The test of power cuts in an upgrade raced with a compaction](b3-gate-4-a-test-raced-with-a-compaction.md)
- [The test of a faulty finisher no longer reached its finish](b3-gate-5-a-test-no-longer-reached-its-finish.md)
- [The Snakemake example's summary was nonsense](client-18-snakemake-summary.md)
- [Two cheats in the dashboard's test colluded by accident](flaky-10-cheats-colluded-by-accident.md)
- [A test of the bucket once waited in vain for an object to go](flaky-11-drop-during-a-start.md)
- [A test asked for a node's health before the node was ready](flaky-12-health-before-readiness.md)
- [A test of a hanging program passed only if its second batch ended within 2 s](flaky-2-hanging-program.md)
- [A script failed if its node took over 2 s to start](flaky-3-late-node.md)
- [A test drained a worker that might not have enrolled](flaky-4-late-worker.md)
- [Smaller races in tests](flaky-6-smaller-races.md)
- [The colluders' lie in `built_on` missed the output once in twenty runs](flaky-8-lie-missed-the-output.md)
- [A test of a moved node cut off the only node that had the whole log](flaky-9-cut-before-the-floor.md)
- [A test of memory measured nothing for one worker](flaky-jail-1-memory-of-a-process-that-had-ended.md)
- [The jail's states could change under one format number](known-36-states-change-under-one-version.md)
- [`measure/accept` failed on every workload that has a verdict](measure-1-accept-asks-a-stopped-cluster.md)
- [`drill misfits` could not fill its fleet](b4-fleet-3-misfits-never-filled-its-fleet.md)
- [`drill misfits` could not fill its fleet at its default size](b4-fleet-3-misfits-never-filled-its-fleet.md)

## Something had no bound

- [After an audit, two or all three nodes stopped](b2-bytes-1-replay-takes-the-ledgers-reserve.md)
- [A job that gathered a large ensemble stopped the node](b2-bytes-2-gathering-stops-the-node.md)
- [Two rotten bytes kept a node from starting](b2-bytes-3-corrupt-copy-keeps-a-node-down.md)
- [A rotten object that did not fit a node's disk was never computed again](b2-bytes-4-rotten-object-larger-than-a-node.md)
- [With a bucket, inputs of 10 MB could not be submitted, though inputs of 17 MB could](b2-bytes-7-inputs-exceed-a-nodes-cache.md)
- [With an image, an `--include` of 4,000 files failed](b2-chains-9-many-includes-in-an-image.md)
- [A page that got no answers looked live](b2-dashboard-3-stalled-page-looked-live.md)
- [Nodes that had filled up together could make no backup](b2-diaries-1-full-nodes-give-no-backup.md)
- [`trusted.sh` holds more nodes than its limit](b2-fleets-6-trusted-sh-passes-its-limit-of-nodes.md)
- [One job that rewrites its restart file takes a worker far past `--disk`](b2-fleets-7-rewritten-restart-file-passes-the-disk-limit.md)
- [A plot beside many older files, or a 65th night, stops the chain](b2-folders-10-plot-beside-many-files-stops-a-chain.md)
- [`--image` never ended on nested indexes](b2-guards-11-nested-indexes.md)
- [One lab's token killed a node with lists of pieces](b2-guards-12-lists-of-pieces-kill-the-node.md)
- [One job with a large `input_file` killed the node, and then the next](b2-guards-7-large-input-kills-the-node.md)
- [Hints of ended jobs fill a node's disk, and submissions are then refused](b2-hints-2-hints-fill-the-nodes-disks.md)
- [A hint that did not fit stopped a node](b2-hints-9-hint-stops-a-node.md)
- [Each try of a replay that did not fit threw away a lab's upload](b2-inputs-10-replay-pushes-out-an-upload.md)
- [A replay that fitted on the disk was given back again and again](b2-inputs-9-replay-that-fits-waits.md)
- [The drill of 60,000 disputes died, and has not been run again](b2-known-41-largest-drill-of-disputes.md)
- [A step function reserved seven times the disk that it wrote](b2-known-46-steps-reserve-too-much-disk.md)
- [A repeated `exec` took all memory for a directory with a link to itself](b2-lab-5-link-loop-eats-all-memory.md)
- [A follower waited for ever for a release](b2-lead-4-follower-waits-for-ever.md)
- [Nodes whose disks filled up together could stop together](b2-leads-3-nodes-that-fill-up-together-stop.md)
- [A model that reserved a share of the memory failed its trial](b2-masks-1b-share-of-memory-failed-the-trial.md)
- [With a bucket, a backup whose output is larger than a node's disk cannot be restored there](b2-moves-2-output-must-fit-the-restored-disk.md)
- [An output that was larger than a node's disk failed every backup](b2-nightly-2-backup-needs-room-for-each-blob.md)
- [One stalled listing held a job for ever](b2-outside-7-stalled-listing.md)
- [A file that `--keep` leaves out, and that the model adds to, fills the disk after some nights](b2-plain-2-dropped-log-fills-the-disk.md)
- [A chain stops once its nights have left 196,608 names in all](b2-plain-9-long-chain-runs-out-of-names.md)
- [A job could not gather a night of 40,000 members](b2-record-1-gathering-a-whole-night.md)
- [`sweep --after` with 20,000 unnamed rows takes 17 s, and took 0.3 s](b2-stages-11-sweep-after-is-fifty-times-slower.md)
- [A worker that was started again threw away all its runs](b2-stress-7-restart-gives-back-every-run.md)
- [With a bucket, evidence filled a node's disk for good](b2-sweeps-1-evidence-filled-the-cache.md)
- [Cached inputs of earlier nights failed a run that fits](b2-turns-1-cached-inputs-fail-a-run-that-fits.md)
- [The referee could not judge a flip in a program with much code](b3-jit-1-garbage-stopped-the-referee.md)
- [A jump to a meter's trap put undefined flags in a state](b4-jit-1-undefined-flags-at-a-meters-trap.md)
- [A stranger ran a node out of memory with requests that no handler sees](blobs-1-requests-that-no-handler-sees.md)
- [Refused uploads stopped a node when its ledger grew](blobs-4-refused-uploads-starve-the-ledger.md)
- [Four large retries took a node of 2 GB to 2.6 GB](break-storage2-4-retries-overrun-a-node.md)
- [A node's bounds ignored the limit of its container](known-38-limit-of-a-container.md)
- [Three colluders could fill one of the referee's queues](known-40-referee-line.md)
- [With thousands of live batches, `status` stopped all scheduling](many-batches-stop-all-scheduling.md)
- [The backup of a cluster whose bucket was larger than a disk could not be restored](operator-6-backup-larger-than-a-disk.md)
- [Four large submissions took a node of 2 GB to 3.9 GB](operator2-6-submissions-overrun-a-node.md)
- [Four large calls of `program add` took a node of 2 GiB to 1,964 MiB](program-1-large-programs-at-once.md)
- [A stranger with no token ran a node out of memory](security-1-stranger-takes-memory.md)
- [One volunteer kept a node from serving anybody](security-2-volunteer-stalls-a-node.md)
- [A volunteer ran a node out of memory with reports](security-3-reports-take-memory.md)
- [A small submission ran a node out of memory](security-5-small-submission-takes-memory.md)
- [A reader ran a node out of memory by asking for receipts](security-6-receipts-take-memory.md)
- [Records of removed workers filled every node's memory](security-9-names-without-end.md)
- [A small model with many steps waits for disk](steps-take-the-disk.md)
- [Uploads filled the disks, and the nodes could not start again](storage-1-uploads-stop-the-nodes.md)
- [A bucket larger than a node's disk could not be backed up](storage-5-backup-of-a-large-bucket.md)
- [One late relay made every later one late](b4-fleet-1-a-late-relay-sent-every-worker-away.md)
- [One late relay made every later one late, and nodes sent their workers away](b4-fleet-1-a-late-relay-sent-every-worker-away.md)

## A failure was dropped, or taken for something else

- [After a drop, `results --out` left an output with an alarm in place](b2-clients-10-alarmed-output-stayed-after-a-drop.md)
- [SIGTERM made `submit --out` delete what it had downloaded](b2-clients-13-sigterm-deleted-the-download.md)
- [A second `make` took an incomplete folder for a finished step](b2-clients-19-make-took-an-incomplete-folder.md)
- [`retry` stopped at a side branch, and never reached the later nights](b2-clients-20-retry-stopped-at-a-side-branch.md)
- [A refused `map` returned last night's folders in a service that ignores SIGCHLD](b2-clients-21-map-returned-old-folders.md)
- [A `wait` that spanned a restore exited 0, though the lab had seen an alarm](b2-clients-23-wait-missed-a-restore.md)
- [One list that the bucket refused to give stopped every write](b2-copies-1-unreadable-list-stops-writes.md)
- [A read error in the ledger made a node panic](b2-hints-8-read-error-panics.md)
- [With no zone files, `--hours` silently used UTC](b2-hosts-1-hours-in-utc.md)
- [A proxy's refusal looked like the cluster's](b2-hosts-2-proxys-refusal-not-named.md)
- [A model that searched its folder could not run if a directory there was unreadable](b2-images-11-unreadable-directory-stops-a-search.md)
- [The comparison left its directory behind if the model had made a read-only one](b2-images-17-comparison-leaves-its-directory.md)
- [With an image, results written outside the folder were lost with exit 0](b2-images-9-image-loses-what-is-written-outside.md)
- [After `--keep` had dropped the restart, the next night started cold](b2-lab-keep-dropped-restart-started-cold.md)
- [A backup that was killed leaves its unfinished file for good](b2-leads-2-killed-backup-leaves-its-file.md)
- [An upgrade on full disks set every sound ledger aside as damaged](b2-moves-4-upgrade-on-full-disks-discards-every-ledger.md)
- [Rot in one node's log stopped the whole upgrade](b2-moves-6-one-rotten-table-stops-the-upgrade.md)
- [After 45 s of 503s, a node served an old ledger](b2-outside-1-slow-down-hides-an-old-disk.md)
- [On a store that refuses copies, a job never ended](b2-outside-2-store-refuses-copies.md)
- [One failing member turned `--leg` off for its whole batch](b2-record-10-failing-member-turns-legs-off.md)
- [One node's full disk had a valid job refused as the lab's mistake](b2-record-8-full-disk-blamed-on-the-job.md)
- [`--lost` during an outage of the bucket revived a revoked operator for good](b2-rollbacks-6-lists-never-read-after-lost.md)
- [`map(after=)` returned fewer folders than rows](b2-tables-15-map-returned-fewer-rows.md)
- [After Ctrl-C, `token create` printed nothing, though the cluster had the token](b2-turns-6-interrupt-loses-a-token.md)
- [A failed comparison left outputs in a hidden folder](b3-gate-1-failed-comparison-left-hidden-outputs.md)
- [A backup called itself incomplete over a lost hint](backup-misses-a-hint.md)
- [One object that could not be read stopped every sweep](blobs-3-unreadable-object.md)
- [An output that the bucket refuses for ever is not computed again](blobs-7-object-refused-for-ever.md)
- [A restore into a bucket that is refused at its end leaves a file in the way](blobs-8-refused-restore-leaves-a-file.md)
- [Only 256 of the lab's variables are watched](break-jail3-3-many-variables.md)
- [A worker whose file system cannot sync a directory finishes no job](break-last10-2-no-sync-of-a-directory.md)
- [A directory under the name of a lost blob keeps its node `recovering`](break-last10-3-directory-for-a-lost-blob.md)
- [An admission test that was killed counted as a drift, for good](break-ledger4-1-killed-test-counts-as-drift.md)
- [A lost blob that could not be opened kept its node `recovering`](break-storage8-3-unreadable-lost-blob.md)
- [A follower that could not reach the leader's API kept its workers](checker-5-workers-stranded-on-a-follower.md)
- [`results --out` moved the last good copy of an output aside](clients-7-last-copy-moved-aside.md)
- [Files were said to be missing in a directory that the lab cannot list](clients4-7-folder-that-cannot-be-listed.md)
- [An address that answered 200 to everything made nodes delete their only copies](edges-5-not-a-bucket.md)
- [One passing fault at a node's start made the cluster refuse executables](edges-7-jail-probed-once.md)
- [One lost commit notice or vote request cost a whole timeout](flaky-1-lost-message.md)
- [`exec` saw that the jail's result differed from the model's, and exited 0](jail-3-went-on-after-a-difference.md)
- [What a job left in `/tmp` was thrown away, and the job accepted](known-17-results-in-scratch.md)
- [`audit` and `report` gave the all-clear over gaps that they knew of](known-31-all-clear-with-gaps.md)
- [A referee that ran out of memory earned an honest worker suspicion](known-51-referee-out-of-memory.md)
- [`retry` said "Submitted" and ran nothing](leads-3-retry-of-a-spent-retry.md)
- [A stranger's certificate ended an enrolled worker](liveness-9-stranger.md)
- [A blob that root put back from a backup stopped every backup](operator3-15-blob-put-back-by-root.md)
- [A stopping node answered 200 to a submission that it never stored](operator3-18-stopping-node-answers-200.md)
- [A new node was ready, though its bucket had none of the blobs](operator3-7-ready-with-the-wrong-bucket.md)
- [A long backup gave up at once when a second node restarted](operator3-9-long-backup-gives-up.md)
- [`verify` exited 0 for a forged output, and for a receipt that anybody could have signed](security-4-verify-passed-forgeries.md)
- [systemd did not restart a node that crashed](storage-15-crash-not-restarted.md)

## A check was stale, or two things raced

- [`submit --out` saved an output that had lost a file during the night](b2-clients-1-early-output-was-not-checked-again.md)
- [`exec` exited 0 well after a member had got an alarm](b2-clients-16-exec-missed-an-alarm-during-its-comparison.md)
- [Of two `submit --out` into one new folder, the later threw its outputs away](b2-clients-7-second-download-was-thrown-away.md)
- [A night that ran again lacked a file that had been added since its first run](b2-folders-7-rerun-lacked-an-added-file.md)
- [A node converts its disk alone, if the new release starts while the old process is still ending](b2-moves-8-node-converts-alone.md)
- [A revoked token went on downloading its backup](b2-operator-9-revoked-token-finishes-its-backup.md)
- [Members that seed themselves from the clock gave copies, after a crash during `submit`](b2-record-2-two-tries-mix-their-clocks.md)
- [No machine could run the retry of a job in legs, and honest workers became `limited`](b2-record-6-retry-in-legs-loses-its-input.md)
- [After an alarm, `retry` of a chain in legs panicked in the node](b2-record-7-retry-of-a-chain-in-legs-panics.md)
- [`submit --leg 90m` failed for a job that went on from a small output](b2-record-9-timed-legs-after-a-small-output.md)
- [A failed `token create` lets the operator revoke the last usable token, and a restore gives no other](b2-restores-8-failed-token-create-defeats-the-last-operator-guard.md)
- [A failed member's accepted rerun is refused as "the files of a job that failed"](b2-stages-9-mended-member-is-refused-as-failed.md)
- [`workers trust` during a batch could crash the leader](b2-stress-11-trusting-a-worker-crashes-the-leader.md)
- [A backup could put another's unfinished file in the place of a good one](b2-turns-2-backup-took-anothers-draft.md)
- [A whole download looked interrupted to the next night](b3-wrong-2-download-lost-its-record.md)
- [A batch was confirmed without an input that had been swept](blobs-5-slow-submission-loses-an-input.md)
- [One more flag put the members of an interrupted run a day apart](break-client-2-half-saved-and-a-new-flag.md)
- [A repeated `exec` did not notice a variable that had been exported since](break-client-7-variable-exported-later.md)
- [A download missed the alarm of an output that was recalled when it began](break-client5-1-recall-ends-during-a-download.md)
- [With `--input-file` on a pipe, every job got an empty input](client-10-input-from-a-pipe.md)
- [Outputs were not on the disk when the documented `drop` followed](client-13-archive-not-synced.md)
- [Python's `submit` gave every job the first contents of a path](clients-5-python-reused-first-contents.md)
- [After a Ctrl-C while `exec` saved, no alarm reached the next night](clients3-20-interrupted-save-cuts-the-chain.md)
- [A download handed over an output that had got an alarm meanwhile](clients3-4-alarm-during-a-download.md)
- [An interrupted submission decided the options of the next](core3-2-interrupted-submission.md)
- [A power cut on a faulty machine spares it its verdict](core4-6-power-cut-spares-bad-hardware.md)
- [After a restore, an output that had an alarm was handed over with exit 0](known-11-restore-forgets-an-alarm.md)
- [The check before a verdict began from a state that had moved on](lead-up-1-saved-state-moved-on.md)
- [A revoked token still wrote, by calls that it had begun before](operator3-2-revoked-token-finishes-held-calls.md)
- [After a pause of the only holder, new nodes passed for `follower` without the blobs](operator4-3-follower-without-a-blob-that-came-back.md)
- [A call that had been refused took effect later](replica-1-refused-call-took-effect.md)
- [A restore that comes after the check of history does not stop a download](replica-10-restore-during-a-download.md)
- [A call was refused, though another try of it had just taken effect](replica-11-refusal-overtaken.md)
- [A call was confirmed, and did nothing](replica-5-void-try-was-confirmed.md)
- [After a restore, outputs were still saved, and a batch was called whole](replica-8-outputs-saved-after-a-restore.md)
- [A revocation is confirmed, and does nothing](replica-9-void-revocation-is-confirmed.md)
- [A drop during a backup, and one restart, left the batch nowhere](storage-11-drop-during-a-backup.md)
- [After one lost disk, three running nodes never elected a leader](storage-13-floor-from-a-lost-disk.md)
- [A write that was held up was applied again, and undid a later one](storage-3-late-write-undoes-a-later-one.md)
- [A token could begin more uploads to the bucket than its limit allows](uploads-being-opened-escape-the-limit.md)
- [A full node took 1,400 more workers](b4-fleet-2-a-full-node-took-more-workers.md)
- [A full node took 1,400 more workers](b4-fleet-2-a-full-node-took-more-workers.md)
- [A padded answer failed the honest side's hearing](b4-second-1-a-padded-answer-failed-the-honest-hearing.md)

## An upgrade missed something

- [An older night's directory was lost in silence after an upgrade](b2-anew-1-older-directory-was-lost-after-an-upgrade.md)
- [The advice after an upgrade lasted only one night](b2-anew-2-advice-after-an-upgrade-lasted-one-night.md)
- [The lab's default took the place of a rewritten file after an upgrade](b2-anew-3-default-replaced-a-rewritten-file-after-an-upgrade.md)
- [After an upgrade, the recall of a later leg blocked a right result](b2-astray-3-upgrade-blocks-a-recall-of-later-legs.md)
- [A drop deleted the evidence of a verdict from before an upgrade](b2-days-1-drop-deletes-evidence.md)
- [After the upgrade, a finished `exec` ran all its jobs again](b2-downloads-11-upgrade-reran-exec.md)
- [After an upgrade, a recall blocked a right result in legs](b2-heirs-3-upgrade-blocks-right-results-in-legs.md)
- [The upgrade voided the receipts and evidence of runs in legs and of jobs with ranks](b2-heirs-5-upgrade-voids-receipts.md)
- [An output from before an upgrade was saved, though its replay had given another](b2-known-11-unrepeated-output-is-saved.md)
- [The restore of a 7d183a9 backup could not be taken back](b2-operator-4-first-backup-cannot-be-taken-back.md)
- [After an upgrade from 7d183a9, the same `submit` was refused if a job listed a directory](b2-operator-8-first-release-batch-is-not-found-again.md)
- [A power cut just after the upgrade from 7d183a9 locked the operator out](b2-rollbacks-7-power-cut-after-the-first-upgrade.md)
- [Sorted rows swapped restarts on the first night after the upgrade](b2-stages-4-sorted-rows-swap-after-an-upgrade.md)
- [A dropped lie still passed if its worker was convicted before the upgrade](b2-sweeps-2-upgrade-left-a-dropped-lie.md)
- [An upgrade left a refuted worker trusted, and its results unrecalled](b2-takers-2-upgrade-recalled-nothing.md)
- [The first night after an upgrade lost older nights' files](b2-upgrades-1-first-night-lost-older-files.md)
- [After an upgrade, every `exec` with ranks ran again](b2-upgrades-3-exec-with-ranks-ran-again.md)
- [After the upgrade, the same `submit` was refused if a job listed the folder of an `exec`](b2-upgrades-5-same-submit-was-refused.md)
- [A node rewrote the directory of another version before it refused it](checker2-1-refused-disk-is-rewritten.md)
- [The runbook said that `receipt` and `backup` work across versions](operator3-16-commands-across-versions.md)

## Our own files were mixed with the lab's

- [A job could not copy an included folder of outputs](b2-again-4-job-cannot-copy-an-included-folder.md)
- [A job read the outputs that an alarm had moved aside](b2-clients-14-job-read-outputs-that-were-moved-aside.md)
- [A killed `submit --out` was refused when it was run again](b2-clients-18-killed-submit-refused-itself.md)
- [A lab's input with a date in its name was left out](b2-downloads-1-dated-input-left-out.md)
- [`verify --file` passed a file that no job had](b2-downloads-10-verify-passed-unknown-file.md)
- [`--include` sent exec's record to workers](b2-downloads-12-include-sent-the-record.md)
- [A script that searched a folder read outputs that an alarm had moved aside](b2-downloads-4-script-read-moved-outputs.md)
- [`exec` deleted the user's own files in `/tmp`](b2-guards-8-exec-deletes-files-in-tmp.md)
- [A worker deleted its owner's own folder `traces`](b2-guards-9-worker-deletes-owners-files.md)
- [The record of `exec` went to workers](b2-known-36-memo-went-to-workers.md)
- [A repeated `exec` moved the lab's own files out of a member's folder](b2-lab-12-repeat-moved-added-files-away.md)
- [A script that copied a saved folder into its own failed](b2-plain-7-copied-record-failed-the-job.md)
- [`find .` saw the saved outputs of all members](b2-tables-9-find-saw-all-saved-outputs.md)
- [No member is cured if `--out` lies inside a folder that `--file` gives](break-client-6-out-inside-a-given-folder.md)
- [Saving outputs deleted the user's own files](client-3-own-files-deleted.md)
- [A given file called `stdout` or `stderr` was silently missing](clients2-4-given-stdout-was-missing.md)
- [The output of a job called `.twinstep-lock` was saved and then deleted](clients3-19-job-named-like-the-lock.md)
- [A model that listed its folder found `stdout` and `stderr`](jail-15-extra-names.md)
- [`verify` refused the outputs of a job called `.5`](leads-4-job-names-with-a-dot.md)

## A wall clock was believed

- [A slow host was taken for a program that passes no meter](b5-jail-2-slow-host-was-taken-for-no-meter.md)
- [One pause of a node made it wait many times too long for a lost worker](b2-flaky-3-pause-of-a-node-lengthens-every-wait.md)
- [A machine that was leaving could still be given its own run again](b2-flaky-7-leaving-machine-is-its-own-heir.md)
- [A node with a fast clock deleted the bucket's only copy of an output](b2-known-5-fast-clock-deletes-an-output.md)
- [A leader with a fast clock ends a running backup's pin](b2-known-5b-fast-leader-ends-a-backups-pin.md)
- [After a failed backup, the next drop freed nothing for 15 minutes, however much later it came](b2-moves-7-failed-backup-holds-up-a-later-drop.md)
- [One fast clock deleted the uploads and checkpoints of other machines](b2-reading-5-fast-clock-deletes-others-work.md)
- [An old note hides a newer one if the clock was set back between them](break-last3-1-clock-set-back-between-notes.md)
- [Stamps stay ahead after the clock is set right, and hide a newer note](break-last4-1-stamps-stay-ahead.md)
- [A file from a fast clock hides one that was written while its folder was away](break-last5-1-unseen-stamp-from-a-fast-clock.md)
- [Stamps fall behind an old note from a fast clock, in a run that cannot see it](break-last5-2-stamps-fall-behind-an-unseen-note.md)
- [A restore on a clock that was ahead opened an invitation again](break-storage6-3-restore-on-a-fast-clock.md)
- [A node that was left from an earlier restore stopped a later cluster](break-storage6-4-node-of-an-earlier-restore.md)
- [An old majority with later claims went on, though it reached a restored node](break-storage7-1-old-majority-under-the-same-names.md)
- [A leader whose clock was behind changed a past period's accounts](core4-3-slow-clock-changes-a-past-period.md)
- [A submission that took many hours to upload never got in](edges-2-long-upload.md)
- [A leap of the clock let a sweep delete a blob that was about to be named](known-45-clock-leaps-before-a-sweep.md)
- [Five seconds of a wrong clock let a drop shield wrong outputs](operator3-10-clock-leap-and-a-drop.md)
- [An invitation that was closed while the clock was ahead admitted volunteers again](operator3-21-invitation-closed-by-a-fast-clock.md)
- [Long runs or a wrong clock kept a liar's results from being recalled](protocol-4-recalls-and-clocks.md)
- [A pause in the timing of a very short run put its deadline far off](b4-draws-2-a-pause-in-the-timing-put-off-a-deadline.md)

## A program could hide a difference between runs

- [An executable that draws again when a worker goes back got honest workers convicted](break-blame-1-going-back-draws-again.md)
- [A draw that changes no fingerprint got honest workers convicted](break-blame-2-draw-that-changes-no-fingerprint.md)
- [A job's second run believed a crash of the checking translation](break-blame-4-second-run-believes-a-copy.md)
- [A step function's `twinstep_error` got honest workers convicted](break-jail2-1-error-function.md)
- [An instruction that overwrites itself got honest workers convicted](break-jail2-3-store-overwrites-itself.md)
- [A hostile executable gets honest owners counted as wrong in a pair](break-last8-1-honest-owners-wrong-in-a-pair.md)
- [A step function with a value outside its state got honest workers suspected](break-ledger3-3-states-that-cannot-be-rebuilt.md)
- [A machine that flipped a bit and then went back was never named](break-ledger6-1-flip-before-going-back.md)
- [A jump of 15 bytes got honest workers convicted](break-steps-1-jump-of-15-bytes.md)
- [The alignment check got honest workers convicted](break-steps-2-alignment-check.md)
- [A program could leave the checking translation](break-steps-3-iret.md)
- [One lab's hostile executable got honest owners suspended in every lab](break-steps-4-executable-suspends-owners.md)
- [A submitter could get any honest worker convicted](jail-10-hidden-instruction.md)
- [A liar was never convicted in a step that called OpenBLAS](jail-20-liar-in-openblas-escaped.md)
- [The check before a verdict believed an instruction that processors may run differently](jail-21-masked-store.md)
- [One forgotten `SAVE` and one restart convicted both honest workers](jail-6-forgotten-save.md)
- [`fprem` was not pinned](jail-fprem-partial-remainders.md)
- [`xrstor` did what the host's processor allowed](jail-xrstor-takes-the-hosts-parts.md)
- [A jump to a meter's trap put undefined flags in a state](b4-jit-1-undefined-flags-at-a-meters-trap.md)

## Damaged bytes were believed

- [One rotten input in a worker's cache barred it from a new program](b2-bytes-5-rotten-cache-bars-a-worker.md)
- [A node read its rotten copy again and again, and never noticed](b2-bytes-6-node-keeps-reading-a-rotten-copy.md)
- [A receipt silently lacks the files of an output whose only copy is damaged](b2-copies-4-receipt-lacks-a-listing.md)
- [After one flipped bit in its log's MANIFEST, a node panicked at every start](b2-hints-1-hole-in-the-log-panics.md)
- [One flipped bit in a note kept three sound nodes from serving](b2-hints-4-flipped-bit-in-a-note.md)
- [After one flipped bit, a node served another ledger, without a confirmed batch](b2-hints-7-overruled-entries-come-back.md)
- [A large input was called lost if the bucket garbled rarely](b2-known-54-rarely-garbled-input.md)
- [Blocks of a rotten object outlived its replacement](b2-lead-7-blocks-of-a-rotten-object.md)
- [A truncated output was neither called lost nor computed again](b2-record-3-truncated-copy.md)
- [One flipped bit in the list of revoked tokens revives a token at a restore](b2-restores-9-flipped-bit-in-the-list-revives-a-token.md)
- [One rotten byte in the bucket's only note stopped the upgraded cluster](b2-upgrades-4-rotten-note-stops-the-cluster.md)
- [A node deleted the only sound copy for an object that it had not read back](blobs-2-new-object-not-read-back.md)
- [An input was called lost while the bucket gave wrong bytes](garbled-bucket-loses-an-input.md)
- [The sweep could keep the rotten copy of a blob, and delete the sound one](storage-12-rotten-copy-kept.md)

## Other causes, and unknown ones

- [With a bucket, a node moves about 100 MB more than it did](b2-cases-1-node-moves-more-bytes.md)
- [Downloads failed on a steady, slow link](b2-clients-15-download-on-a-slow-link.md)
- [Python warned of a recalled member only on the first night](b2-clients-17-python-warned-only-once.md)
- ["Trusted: 0 busy", while the node's own slot held the batch up](b2-dashboard-4-nodes-own-slot-not-counted.md)
- [A running batch did not say that its lost runs waited](b2-dashboard-5-wait-for-a-trusted-slot-not-told.md)
- [A second user could not save in a shared folder](b2-downloads-6-shared-folder.md)
- [The last job of a Slurm array gets no time limit](b2-fleets-1-last-job-of-an-array-has-no-time-limit.md)
- [An executable's job does not run at a low priority](b2-fleets-10-jailed-job-escapes-the-low-priority.md)
- [After `owner add` is repeated, every Slurm node that has worked before is refused](b2-fleets-2-second-token-locks-out-every-slurm-node.md)
- [Workers and owners learned the names of batches and jobs](b2-guards-4-workers-learn-names.md)
- [`logs` printed a job's verified lines twice](b2-hints-6-logs-repeats-verified-lines.md)
- [The comparison in an image could overwrite the lab's files](b2-images-14-comparison-in-an-image-writes-the-labs-files.md)
- [`verify` passes a result that files' times have steered](b2-known-26-verify-ignores-times.md)
- [With a bucket, evidence had only one copy](b2-known-28-evidence-has-one-copy.md)
- [A cancelled job still runs to its end](b2-known-47-cancelled-job-runs-on.md)
- [`exec` packs a large directory again for each trial](b2-known-49-directory-is-packed-for-each-trial.md)
- [Some stalls were never explained](b2-known-51-a-forgotten-job-is-logged.md)
- [Workers lost their nodes in drills on overloaded machines](b2-known-55-streams-dropped-under-load.md)
- [A trial gave misleading advice](b2-known-65-misleading-words-of-a-trial.md)
- [28% of the bytes crossed a node, though it had a bucket](b2-known-66-bytes-cross-an-overloaded-node.md)
- [Named pipes that are removed and made again count twice](b2-lists-4-removed-pipes-count.md)
- [After the drop of an heir of a lost wrong output, every backup was incomplete](b2-mends-4-drop-of-an-heir-spoils-every-backup.md)
- [After `drop`, a job that gathered an ensemble cannot be retried](b2-operator-2-drop-breaks-the-retry-of-a-gathering-job.md)
- [Kubernetes did not replace an evicted worker](b2-outside-3-evicted-pod-is-not-replaced.md)
- [A cache with a full disk logged secret paths](b2-outside-8-cache-logs-paths.md)
- [Runs of one job in two batches removed each other's checkpoints](b2-reading-6-runs-share-checkpoints.md)
- [The comparison did not say that -O2 cures a difference from -Ofast](b3-alarms-4-no-advice-for-fast-math.md)
- [Each change of an owner's size left a token that never expires](b3-hosts-1-each-resize-left-a-token.md)
- [A worker used 25 s of Azure's notice of 5 to 15 minutes](b3-hosts-3-azures-terminate-got-25-seconds.md)
- [An upgrade's pause failed a lab's waiting command](b3-hosts-4-pause-failed-the-waiting-commands.md)
- [A node that waited for the others to upgrade looked dead](b3-hosts-5-upgraded-node-looked-dead.md)
- [One slow machine made the time left jump](b3-pages-1-time-left-jumped.md)
- [One fast machine made its partners look slow](b3-pages-2-fast-machine-made-others-slow.md)
- [A trusted worker ran a cancelled job to its end](cancel-1-replay-runs-on.md)
- [A lost program, or a lost input of `exec`, could not be brought back](client-14-lost-program-stayed-lost.md)
- [`exec` stopped working for good after a `drop`, and after 1,000 uses](client-16-exec-stopped-working.md)
- [`retry` could not follow a chain if an earlier batch had been retried before](client-17-retry-name-taken.md)
- [One verdict in a lab's native step function killed every coordinator, for good](core2-4-lab-conviction-kills-the-nodes.md)
- [A failed run was paid for steps that it never took](edges-1-paid-for-steps-not-taken.md)
- [Now and then a worker outlived a killed demo](flaky-7-worker-outlives-a-killed-demo.md)
- [The run outside the jail changed the lab's files](known-25-outside-run-changed-files.md)
- [A node reads outputs and indexes in the process that holds the CA's key](known-41-parsers-beside-the-key.md)
- [A secret could be sent to workers unnoticed](known-42-secrets-in-what-is-sent.md)
- [The scrub began at the same blob after each restart](known-46-scrub-never-reaches-the-end.md)
- [A run whose steps became much slower reported no progress](liveness-8-slow-phase.md)
- [`status` stopped its advice once every job had started](neglected-1-advice-stops-early.md)
- [A node that crashed left a core file](replica-4-crash-left-a-core.md)
- [On a busy leader every request stood in one line](b4-fleet-4-every-request-stood-behind-the-judge.md)
- [A refund took another lab's share](b4-second-2-a-refund-took-another-labs-share.md)
- [`timeline` said that a job had started late, though it was among the first](b5-schedule-2-a-first-job-started-late.md)
