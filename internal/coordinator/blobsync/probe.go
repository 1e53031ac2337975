package blobsync

import (
	"context"
	"time"

	"github.com/twinstep/twinstep/internal/notify"
)

const probePeriod = 10 * time.Second

// ProbeBucket keeps asking the bucket, if there is one, for an empty listing. So wrong
// credentials or a store that is down are noticed before a batch depends on them.
func (d *Syncer) ProbeBucket(ctx context.Context) {
	if !d.inBucket {
		return
	}
	for {
		probing, cancel := context.WithTimeout(ctx, probePeriod)
		err := d.cluster.ProbeBucket(probing)
		cancel()
		switch wasDown := d.bucketDown.Swap(err != nil); {
		case ctx.Err() != nil:
		case err != nil && !wasDown:
			d.log.Warn("cannot reach the bucket", "error", err)
		case err == nil && wasDown:
			d.log.Info("the bucket answers again")
		}
		if !notify.Sleep(ctx, probePeriod) {
			return
		}
	}
}

// BucketDown reports whether the latest probe failed.
func (d *Syncer) BucketDown() bool { return d.bucketDown.Load() }
