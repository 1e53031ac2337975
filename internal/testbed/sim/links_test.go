package sim

import (
	"cmp"
	"testing"
	"time"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestAPipeIsSharedEvenly(t *testing.T) {
	n, p := New(1), &pipe{bytesPerSecond: 100}
	var ends [3]time.Duration
	send := func(i int, bytes int64) { n.move(bytes, func() { ends[i] = n.Now().Round(time.Millisecond) }, p) }
	send(0, 300)
	send(1, 100)
	n.After(3*time.Second, func() { send(2, 200) })
	n.Pass(time.Minute)
	if want := [3]time.Duration{5 * time.Second, 2 * time.Second, 6 * time.Second}; ends != want {
		t.Errorf("the transfers ended at %v, and not at %v", ends, want)
	}
}

// One job's two runs of 100 s are made at once, and its delivery follows them, so each cost can be read from the batch's time.
func TestANightPaysForTheJailAndForEachLink(t *testing.T) {
	const tenSecondsAtOneMbit = 10 * bytesPerMbit
	output := func(int) (int64, int64) { return 0, tenSecondsAtOneMbit }
	fast := Link{UpMbit: 1000}
	play := func(b Batch, link Link, links Network) Report {
		n := New(1)
		n.Connect(links)
		n.AddTrusted(1)
		for _, w := range n.AddMany(2, Machine{}) {
			w.Link = link
		}
		b.Name, b.Jobs, b.Run, b.Executable, b.Options = "a", 1, 100*time.Second, true, cmp.Or(b.Options, &pb.BatchOptions{BothAtOnce: true})
		n.Submit(b)
		return finish(t, n, time.Hour)
	}
	inTurn := &pb.BatchOptions{}
	bare, jailed := play(Batch{SizesOf: output, Options: inTurn}, fast, Network{}), play(Batch{SizesOf: output, Options: inTurn, Jail: 0.04, StartUp: time.Second}, fast, Network{})
	if more := jailed.Took - bare.Took; (more - 10*time.Second).Abs() > time.Second {
		t.Errorf("two runs in turn took %v more in the jail, and not 10s", more)
	}
	free := play(Batch{SizesOf: output}, fast, Network{})
	for name, c := range map[string]struct {
		Report
		more time.Duration
	}{
		"the jail":            {play(Batch{SizesOf: output, Jail: 0.04, StartUp: time.Second}, fast, Network{}), 5 * time.Second},
		"the uplink":          {play(Batch{SizesOf: output}, Link{UpMbit: 1}, Network{}), 10 * time.Second},
		"the download":        {play(Batch{SizesOf: output}, fast, Network{LabMbit: 1}), 10 * time.Second},
		"the input, staged":   {play(Batch{SizesOf: output, SharedBytes: tenSecondsAtOneMbit}, Link{UpMbit: 1000, DownMbit: 1}, Network{}), 10 * time.Second},
		"nodes":               {play(Batch{SizesOf: output}, fast, Network{NodeMbit: 1}), 40 * time.Second / 3},
		"nodes, with bucket":  {play(Batch{SizesOf: output}, fast, Network{NodeMbit: 1, Bucket: true}), 0},
		"the bucket":          {play(Batch{SizesOf: output}, fast, Network{BucketMbit: 1, Bucket: true}), 20 * time.Second},
		"a site":              {play(Batch{SizesOf: output, SharedBytes: tenSecondsAtOneMbit}, Link{UpMbit: 1000, Site: NewSite(1, false)}, Network{}), 30 * time.Second},
		"a site with a cache": {play(Batch{SizesOf: output, SharedBytes: tenSecondsAtOneMbit}, Link{UpMbit: 1000, Site: NewSite(1, true)}, Network{}), 20 * time.Second},
	} {
		if more := c.Took - free.Took; (more-c.more).Abs() > time.Second || c.Ideal != free.Ideal {
			t.Errorf("%s: the batch took %v more, and not %v; its ideal is %v, and was %v", name, more, c.more, c.Ideal, free.Ideal)
		}
	}
}
