package show

import (
	"fmt"
	"strings"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/protocol/roster"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func nodeState(n client.Node) string {
	if n.Status == nil {
		return "unreachable"
	}
	return terminal.Word(n.Status.State, "NODE_STATE_")
}

func nodeNote(n client.Node) string {
	if n.Err != nil {
		return n.Err.Error()
	}
	var notes []string
	for _, other := range n.Status.WaitingFor {
		notes = append(notes, fmt.Sprint("node ", other))
	}
	if len(notes) > 0 {
		notes = []string{"waiting for " + strings.Join(notes, " and ") + ": " + n.Status.WaitingBecause}
	} else if n.Status.WaitingBecause != "" {
		notes = []string{n.Status.WaitingBecause}
	}
	if outage := n.Status.Outage; outage != "" {
		notes = append(notes, outage)
	}
	if missing := n.Status.MissingBlobs; missing > 0 {
		notes = append(notes, "fetching "+terminal.Count(missing, "blob"))
	}
	if len(notes) == 0 && n.Status.State == pb.NodeState_NODE_STATE_RECOVERING {
		return "catching up, or waiting for a leader"
	}
	return strings.Join(notes, "; ")
}

// Nodes shows coordinators.
var Nodes = View[client.Node]{
	headers: []string{"NODE", "ADDRESS", "STATE", "TERM", "APPLIED", "WORKERS", "VERSION", "NOTE"},
	cells: func(n client.Node) []any {
		if s := n.Status; s != nil {
			return []any{n.Number, n.Address, coloured(nodeState(n)), s.Term, s.Applied, s.Workers, s.Version, nodeNote(n)}
		}
		return []any{n.Number, n.Address, coloured(nodeState(n)), "", "", "", "", nodeNote(n)}
	},
	json: func(n client.Node) any {
		s := n.Status
		return struct {
			Node         int      `json:"node"`
			State        string   `json:"state"`
			Address      string   `json:"address"`
			Term         uint64   `json:"term"`
			Applied      uint64   `json:"applied"`
			Workers      uint32   `json:"workers"`
			MissingBlobs uint32   `json:"missing_blobs"`
			Version      string   `json:"version,omitempty"`
			WaitingFor   []uint32 `json:"waiting_for,omitempty"`
			Note         string   `json:"note,omitempty"`
		}{n.Number, nodeState(n), n.Address, s.GetTerm(), s.GetApplied(), s.GetWorkers(), s.GetMissingBlobs(), s.GetVersion(), s.GetWaitingFor(), nodeNote(n)}
	},
}

// TokenState is "active" for a token that can be used.
func TokenState(t *pb.Token) string {
	switch {
	case t.Revoked:
		return "revoked"
	case t.Lapsed:
		return "lapsed"
	case t.ExpiresMs != 0 && time.Now().UnixMilli() >= t.ExpiresMs:
		return "expired"
	case t.MaxUses != 0 && t.Uses >= t.MaxUses:
		return "used-up"
	}
	return "active"
}

// Tokens shows tokens, without their secrets.
var Tokens = View[*pb.Token]{
	headers: []string{"ID", "ROLE", "HOLDER", "STATE", "CREATED", "EXPIRES", "LAB", "USES"},
	cells: func(t *pb.Token) []any {
		expires := ""
		if t.ExpiresMs == roster.ClosedMs {
			expires = "closed"
		} else if t.ExpiresMs != 0 {
			expires = terminal.Clock(t.ExpiresMs)
		}
		uses := ""
		if t.MaxUses != 0 {
			uses = fmt.Sprintf("%d of %d", t.Uses, t.MaxUses)
		} else if t.Role == pb.Role_ROLE_INVITATION {
			uses = fmt.Sprint(t.Uses)
		}
		return []any{t.Id, terminal.Word(t.Role, "ROLE_"), t.Holder, coloured(TokenState(t)), terminal.Clock(t.CreatedMs), expires, t.Lab, uses}
	},
	json: func(t *pb.Token) any {
		return struct {
			ID         string `json:"id"`
			Role       string `json:"role"`
			Holder     string `json:"holder"`
			State      string `json:"state"`
			CreatedMs  int64  `json:"created_ms"`
			ExpiresMs  int64  `json:"expires_ms,omitempty"`
			Lab        string `json:"lab,omitempty"`
			Uses       uint32 `json:"uses,omitempty"`
			MaxUses    uint32 `json:"max_uses,omitempty"`
			Invitation string `json:"invitation,omitempty"`
		}{t.Id, terminal.Word(t.Role, "ROLE_"), t.Holder, TokenState(t), t.CreatedMs, t.ExpiresMs, t.Lab, t.Uses, t.MaxUses, t.Invitation}
	},
}

// History shows who did what.
var History = View[*pb.HistoryEntry]{
	none:    "Nothing has been done yet.",
	headers: []string{"WHEN", "WHO", "TOKEN", "ACTION", "SUBJECT"},
	cells: func(e *pb.HistoryEntry) []any {
		return []any{terminal.Clock(e.AtMs), e.Holder, e.Token, e.Action, e.Subject}
	},
	json: func(e *pb.HistoryEntry) any {
		return struct {
			AtMs    int64  `json:"at_ms"`
			Holder  string `json:"holder"`
			Token   string `json:"token"`
			Action  string `json:"action"`
			Subject string `json:"subject"`
		}{e.AtMs, e.Holder, e.Token, e.Action, e.Subject}
	},
}
