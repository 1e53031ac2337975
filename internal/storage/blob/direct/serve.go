package direct

import (
	"context"
	"crypto/hmac"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/network/limit"
	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/storage/blob"
)

// A ticket outlasts a worker's wait at a cache that is busy.
const ticketLifetime = 5 * time.Minute

var errNoWrites = errors.New("this node signs no writes for you; send the blob to the node")

// Places serves a blob's path with [transfer.PlacesSuffix], to those whom the server would let at the blob itself.
//
// GET returns [transfer.Places]. POST, with Upload-Length, is answered as an offer of a list is: with 204 once the
// blob has arrived, and until then with 409 and the spans that are missing. With Upload-Offset too, it returns the URL for one span.
func (g *Gate) Places(server *blob.Server) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		d, ok := blob.ParseDigest(r.PathValue("digest"))
		size, upload := int64(transfer.UnknownSize), r.Method == http.MethodPost
		if upload {
			size = transfer.HeaderInt(r.Header, transfer.HeaderLength, 0)
			_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(3 * transfer.StallTimeout))
		}
		if !ok || upload && size <= 0 || !upload && r.Method != http.MethodGet {
			http.Error(w, "want a SHA-256 in hex, and GET, or POST with Upload-Length", http.StatusBadRequest)
			return
		}
		caller, err := server.Authorize(r, d, upload, size)
		switch {
		case err != nil:
		case upload:
			err = g.receive(w, r, server, sending{caller, d, size})
		default:
			places := transfer.Places{Cached: transfer.CachedPrefix + g.mac("cached", d), Ticket: g.ticket(caller, d, time.Now().Add(ticketLifetime).Unix())}
			if signed, err := g.signRead(r.Context(), caller, d); err == nil && g.mayKnowBucket(r) {
				places.Bucket = signed.String()
				places.Listed = g.store.List(d) != nil || !g.store.OriginOf(caller).Submitter && g.fetchList(r.Context(), d)
			}
			reply(w, http.StatusOK, places)
		}
		if err != nil {
			blob.WriteError(w, err, http.StatusForbidden)
		}
	})
}

// mayKnowBucket keeps a bucket without TLS to the nodes' own network.
func (g *Gate) mayKnowBucket(r *http.Request) bool {
	return g.bucket.HasTLS() || transfer.IsPrivate(r.RemoteAddr)
}

func reply(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	json.NewEncoder(w).Encode(body)
}

func (g *Gate) receive(w http.ResponseWriter, r *http.Request, server *blob.Server, s sending) error {
	if !g.Abilities().Writes || !g.mayKnowBucket(r) || s.size < transfer.LeastShortcutBytes || g.Down() {
		return errNoWrites
	}
	moving := func() {
		if server.Progress != nil {
			server.Progress(s.sender, s.digest, 0)
		}
	}
	moving()
	switch offset := transfer.HeaderInt(r.Header, transfer.HeaderOffset, -1); {
	case r.Header.Get(transfer.HeaderMoving) != "":
		g.intakeOf(s)
		reply(w, http.StatusOK, transfer.Places{})
		return nil
	case 0 <= offset && offset < s.size:
		signed, err := g.signPart(r.Context(), s, offset)
		if err == nil {
			reply(w, http.StatusOK, transfer.Places{Bucket: signed.String()})
		}
		return err
	}
	encoded, release, err := blob.ReadList(r.Context(), r.Body, s.size)
	defer release()
	if err != nil {
		return err
	}
	_ = http.NewResponseController(w).SetReadDeadline(time.Time{})
	if r.Header.Get(transfer.HeaderKeepAlive) != "" {
		w.WriteHeader(http.StatusProcessing) // or a client would begin at another node too
	}
	missing, err := blob.Heartbeat(w, r, func() ([]transfer.Span, error) {
		if g.isEdit(server, s, encoded) {
			return nil, errNoWrites
		}
		ctx, done := context.WithCancel(r.Context())
		var pulsing sync.WaitGroup
		defer pulsing.Wait()
		defer done()
		pulsing.Go(func() {
			for notify.Sleep(ctx, time.Second) {
				moving() // the time that the bucket takes is not the sender's silence
			}
		})
		return g.offer(ctx, s, server.Senders.MustSend(s.sender, s.digest))
	})
	if err == nil && len(missing) > 0 {
		reply(w, http.StatusConflict, missing)
	} else if err == nil {
		server.Senders.HasSent(s.sender, s.digest)
		w.WriteHeader(http.StatusNoContent)
	}
	return err
}

// offer spares a sender who may read the blob already from sending it again.
func (g *Gate) offer(ctx context.Context, s sending, mustSend bool) ([]transfer.Span, error) {
	if _, begun := g.intakeOf(s); !mustSend && !begun {
		if g.store.Has(s.digest) {
			return nil, errNoWrites
		} else if g.renew(ctx, s.digest, s.size) {
			return nil, nil
		}
	}
	return g.advance(ctx, s)
}

func (g *Gate) ticket(reader string, d blob.Digest, expires int64) string {
	return fmt.Sprintf("%x %x %d %s", d, reader, expires, g.mac("ticket", d, reader, expires))
}

// Cached serves [transfer.CachedPrefix] to a site's cache, which has no credentials but the ticket of the worker that
// asked it. It redirects to the bucket if it can. The path must be that of the ticket's blob, so no worker can poison the cache.
func (g *Gate) Cached(server *blob.Server) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var hexDigest, reader string
		var expires int64
		ticket := r.Header.Get(transfer.HeaderTicket)
		fmt.Sscanf(ticket, "%s %x %d", &hexDigest, &reader, &expires)
		d, _ := blob.ParseDigest(hexDigest)
		if !hmac.Equal([]byte(ticket+r.URL.Path), []byte(g.ticket(reader, d, expires)+transfer.CachedPrefix+g.mac("cached", d))) || time.Now().Unix() > expires {
			http.Error(w, "want a ticket for this blob", http.StatusForbidden)
			return
		}
		limit.Recognised(r.Context(), limit.Holder{Name: "cache of " + reader, Party: "party " + g.store.OriginOf(reader).Party, Connections: 64})
		if r.Header.Get(transfer.HeaderNoRedirect) == "" {
			if signed, err := g.signRead(r.Context(), reader, d); err == nil && g.mayKnowBucket(r) {
				w.Header().Set("Location", signed.String())
				w.WriteHeader(http.StatusTemporaryRedirect)
				return
			}
		}
		server.Send(w, r, d)
	})
}

// fetchList gets a blob's list from the node that has made it, and reports whether there was one.
func (g *Gate) fetchList(ctx context.Context, d blob.Digest) bool {
	o, err := g.locate(ctx, d)
	return err == nil && g.cluster.FetchList(ctx, d, o.Size)
}
