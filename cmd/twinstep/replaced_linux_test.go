package main

import "testing"

func TestARepeatCancelsTheJobOfARowThatWasCorrected(t *testing.T) {
	d := newDesk(t)
	const command = " >../t.csv; exec " + execInto + "runs --table ../t.csv -- ./model '{seed}'"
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
