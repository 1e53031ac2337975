package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	"github.com/twinstep/twinstep/internal/protocol/messaging/workerside"
)

// An upload is some bytes for a worker's uplink, which sends one after another.
type upload struct {
	reply              workerside.ID // or None for a hint
	bytes, judgedBytes int64         // a node must have the latter
	done               func()

	// Once it has begun.
	from, until time.Duration // on the uplink
	route       *passage      // through the links that others share
}

func (u *upload) name() string { return fmt.Sprint(u.reply, u.from) }

func (u *upload) arrived(now time.Duration) int64 {
	return min(u.route.moved(), int64(float64(u.bytes)*float64(max(now-u.from, 0))/float64(max(u.until-u.from, 1))))
}

// upload calls u.done once its bytes are stored.
func (w *Worker) upload(u *upload) {
	if u.bytes == 0 || w.home != nil {
		u.done()
	} else if w.uploads = append(w.uploads, u); len(w.uploads) == 1 {
		w.sendFirst()
	}
}

func (w *Worker) sendFirst() {
	if len(w.uploads) == 0 {
		return
	}
	u, route := w.uploads[0], []*pipe{&w.network.in}
	if w.network.Bucket {
		route[0] = &w.network.toBucket
	}
	if w.Site != nil {
		route = append(route, &w.Site.out)
	}
	u.from = max(w.uplinkFreeAt, w.now)
	u.until = u.from + time.Duration(float64(u.bytes)*float64(time.Second)/(cmp.Or(w.UpMbit, usualUpMbit)*bytesPerMbit))
	w.uplinkFreeAt = u.until
	w.uplinkAtNode().Begin(u.name(), u.bytes, w.clockAtNode())
	u.route = w.pass(u.bytes, func() { w.later(max(u.until-w.now, 0), func() { w.sent(u) }) }, route...)
}

func (w *Worker) sent(u *upload) {
	if len(w.uploads) == 0 || w.uploads[0] != u {
		return
	}
	w.uplinkAtNode().Ended(u.name(), w.clockAtNode())
	w.uploads, w.network.uploadedBytes = w.uploads[1:], w.network.uploadedBytes+u.bytes
	w.sendFirst()
	w.spreading++
	stored := w.inThisLife(u.done)
	w.spread(u.bytes, u.judgedBytes, func() {
		w.spreading--
		stored()
	})
}

// dropUpload stops that of a reply, and returns it, or nil.
func (w *Worker) dropUpload(reply workerside.ID) *upload {
	i := slices.IndexFunc(w.uploads, func(u *upload) bool { return u.reply == reply })
	if i < 0 {
		return nil
	}
	u := w.uploads[i]
	if w.uploads = slices.Delete(w.uploads, i, i+1); i == 0 {
		w.uplinkFreeAt -= max(u.until-max(w.now, u.from), 0)
		w.network.uploadedBytes += u.arrived(w.now)
		u.route.stop()
		w.sendFirst()
	}
	return u
}

// uploading reports whether a node can see bytes of the worker's arriving.
func (w *Worker) uploading() bool { return w.now < w.uplinkFreeAt || len(w.uploads)+w.spreading > 0 }

// showUpload tells the worker's node how much has arrived. A node sees nothing of what goes to a bucket.
func (w *Worker) showUpload() {
	if len(w.uploads) == 0 {
		return
	}
	u, arrived := w.uploads[0], int64(0)
	if !w.network.Bucket {
		arrived = u.arrived(w.now)
	}
	w.uplinkAtNode().Begin(u.name(), u.bytes, w.clockAtNode())
	w.uplinkAtNode().Arrived(u.name(), arrived, w.clockAtNode())
}

func (w *Worker) uplinkAtNode() *nodeside.Uplink {
	if w.stream == nil {
		return new(nodeside.Uplink)
	}
	return &w.stream.conversation.Uplink
}

func (w *Worker) clockAtNode() time.Time {
	if w.stream == nil || w.stream.node == nil {
		return w.clock()
	}
	return w.stream.node.clock()
}

// spread has the node that took some bytes make them durable, or read from the bucket those that it judges.
func (n *Night) spread(bytes, judgedBytes int64, done func()) {
	if n.network.Bucket {
		n.move(judgedBytes, done, &n.network.in)
	} else {
		n.move((realNodes-1)*bytes, done, &n.network.out, &n.network.in)
	}
}
