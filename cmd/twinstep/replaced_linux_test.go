package main

import "testing"

func TestARepeatCancelsTheJobOfARowThatWasCorrected(t *testing.T) {
	d := newDesk(t)
	const command = " >../t.csv; " + execInto + "runs --table ../t.csv -- ./model '{seed}'"
	first := d.start(`printf 'name,seed\na,1\nb,2\n'` + command)
	old := d.awaitBatch(1).Name
	d.must(first.Process.Kill())
	first.status()
	repeat := d.start(`printf 'name,seed\na,1\nb,3\n'` + command)
	d.until("the old job is cancelled", func() bool {
		for entry, err := range d.Client.History(t.Context(), old) {
			if err == nil && entry.Action == "cancel job b" {
				return true
			}
		}
		return false
	})
	d.staffed()
	repeat.exits(0)
	d.has("runs/a/result.txt", "seed=1\n")
	d.has("runs/b/result.txt", "seed=3\n")
}

func TestARepeatSubmitsAnewTheJobsWhoseOutputsAndProgramAreLost(t *testing.T) {
	d := newDesk(t)
	const command = execInto + "runs --env DAYS=1 -- ./model '{1..2}'" // which makes the outputs too large for the ledger
	first := d.start(command)
	old := d.awaitBatch(1).Name
	d.must(first.Process.Kill())
	first.status()
	d.staffed().sh(0, "twinstep wait "+old)
	for _, worker := range d.Workers() {
		d.must(worker.Wipe())
	}
	d.loseBlobs()
	for _, worker := range d.Workers() {
		d.must(worker.Start())
	}
	d.until("both are known to be lost for good", func() bool {
		d.start("twinstep results " + old + " --out ../elsewhere").status()
		b, _ := d.Client.Batch(t.Context(), old)
		return b.GetBlockedRecalls() == 2
	})
	d.sh(0, command)
	d.has("runs/2/result.txt", "seed=2\n")
}
