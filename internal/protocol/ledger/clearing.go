package ledger

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A blob is stored first and named afterwards, so one that is not named may be about to be. No clock can tell how long
// that takes. So the log puts deleting and naming in one order:
//
//   - A node logs a Clear before it deletes. If the blob is not named then, all its copies so far are void.
//   - No command may name a blob that is cleared. It must be stored again first, and a Stored must say so.
//
// A sweep that comes too soon then costs a second upload. See journal/clearing.md.

// ReadClearing returns nil for a blob that has never been cleared.
func ReadClearing(r Reader, digest []byte) *ledgerpb.Clearing {
	return get[ledgerpb.Clearing](r, clearings.key().bytes(digest))
}

func (t *tx) clear(c *ledgerpb.Clear) {
	if ReadBlob(t.store, c.Digest) == nil && ReadClearing(t.store, c.Digest).GetCount() == c.Clearings {
		put(t.store, clearings.key().bytes(c.Digest), &ledgerpb.Clearing{Count: c.Clearings + 1, Cleared: true})
	}
}

func (t *tx) stored(c *ledgerpb.Stored) {
	if now := ReadClearing(t.store, c.Digest); now.GetCleared() && now.Count == c.Clearings {
		put(t.store, clearings.key().bytes(c.Digest), &ledgerpb.Clearing{Count: now.Count})
	}
}

// refuseCleared reports whether a command is void because it brings a blob that is cleared. A client is told, and tries again.
// A worker gets its question again, with the full time for it. A hint may be lost anyway.
func (t *tx) refuseCleared(c *ledgerpb.Command) bool {
	cleared := func(c *pb.Content) bool { return content.IsBlob(c) && ReadClearing(t.store, c.Sha256).GetCleared() }
	if !slices.ContainsFunc(broughtBy(c), cleared) {
		return false
	}
	if h, ok := t.awaited(c.GetAnswered().GetAttempt(), c.GetAnswered().GetSerial()); ok {
		t.turn(h.Job).AskAgain(h.Attempt)
	}
	return true
}

// broughtBy returns all the content that a command may have the ledger name for the first time.
func broughtBy(command *ledgerpb.Command) (brought []*pb.Content) {
	switch c := command.Kind.(type) {
	case *ledgerpb.Command_Stage:
		for _, p := range c.Stage.Batch.GetTemporary() {
			brought = append(brought, bundleOf(p))
		}
		for _, job := range c.Stage.Jobs {
			brought = append(brought, content.InputBlobs(job.Spec)...)
		}
	case *ledgerpb.Command_AddProgram:
		brought = append(brought, bundleOf(c.AddProgram), c.AddProgram.Bundle.GetSoftware())
	case *ledgerpb.Command_Answered:
		f := c.Answered.Finding
		brought = append(game.FindingContent(f), f.GetOutput(), f.GetOpened().GetSnapshot())
	case *ledgerpb.Command_AddHint:
		brought = append(brought, c.AddHint.Hint.GetChunks())
	}
	return brought
}
