package client

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// BenchmarkTheEndOfANight accepts jobs at an even rate, and reports how long the download lasts after the last. Run it with -benchtime 1x.
func BenchmarkTheEndOfANight(b *testing.B) {
	for _, night := range []struct {
		name        string
		jobs, bytes int
		areFolders  bool
		length, rtt time.Duration
	}{
		{"small", 40_000, 3104, false, 25 * time.Second, 0},
		{"tiny", 100_000, 3104, false, 27 * time.Second, 0},
		{"folders", 13_000, 200_000, true, 60 * time.Second, 0},
		{"far", 2_000, 200_000, true, 40 * time.Second, 50 * time.Millisecond},
	} {
		for _, isNew := range []bool{true, false} {
			b.Run(fmt.Sprintf("%s/new=%v", night.name, isNew), func(b *testing.B) {
				c, nodes := fakeCluster(b, 1)
				n := nodes[0]
				n.pageSize, n.admit = 10_000, func(context.Context) { time.Sleep(night.rtt) }
				for i := range night.jobs { // with few different outputs, so that the node's disk holds little
					if name, data := fmt.Sprintf("m%06d", i), bulk(byte(i), night.bytes); i >= 256 {
						n.results = append(n.results, &pb.JobResult{Name: name, Result: n.results[i%256].Result})
					} else if night.areFolders {
						n.acceptFiles(b, name, data)
					} else {
						n.accept(b, name, data)
					}
				}
				all := n.results
				for b.Loop() {
					var ended time.Time
					wait := func(context.Context) error {
						for began, done := time.Now(), 0; done < night.jobs; time.Sleep(20 * time.Millisecond) {
							done = min(night.jobs, int(time.Duration(night.jobs)*time.Since(began)/night.length))
							n.mu.Lock()
							n.results, n.batch = all[:done], &pb.Batch{Name: "b", Jobs: uint32(night.jobs), Started: uint32(done), Accepted: uint32(done)}
							n.mu.Unlock()
							ended = time.Now()
						}
						return nil
					}
					n.results, n.batch = nil, &pb.Batch{Name: "b"}
					to := &Folder{Path: b.TempDir(), Hidden: isNew}
					for _, err := range c.DownloadTo(b.Context(), "b", to, wait) {
						if err != nil {
							b.Fatal(err)
						}
					}
					if isNew && to.HasChanged() {
						b.Fatal("an output has changed")
					}
					b.ReportMetric(time.Since(ended).Seconds(), "s-after")
					if entries, _ := os.ReadDir(to.Path); len(entries) < night.jobs {
						b.Fatalf("only %d were saved", len(entries))
					}
				}
			})
		}
	}
}
