package ledgertest

import (
	"fmt"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Describe says on one line how a job stands. Roots go by letters, in the order
// of their attempts.
func Describe(job *ledgerpb.Job) string {
	var parts, roots []string
	for _, a := range job.Attempts {
		part := fmt.Sprintf("#%d %s %s", a.Id, a.Owner, Word(a.State))
		if a.State == ledger.Committed {
			if !slices.Contains(roots, string(a.Root)) {
				roots = append(roots, string(a.Root))
			}
			part = fmt.Sprintf("#%d %s %c", a.Id, a.Owner, 'A'+slices.Index(roots, string(a.Root)))
		}
		for _, note := range []struct {
			text    string
			applies bool
		}{
			{fmt.Sprintf("signed-to-%d", game.PrefixOf(a).LastState(job.Spec)), a.Prefix != nil},
			{fmt.Sprintf("span-%d-%d", len(a.Span.GetStart().GetPrefix())/32, a.Span.GetToSection()), a.Span != nil}, {"against", len(a.Span.GetAgainst()) > 0},
			{fmt.Sprintf("for-#%d", a.Finishes), a.Finishes != 0}, {fmt.Sprintf("from-#%d", a.Inherits), a.Inherits != 0},
			{"late", a.Late}, {"bypassed", a.Bypassed}, {"silent", a.Silent},
			{fmt.Sprintf("refuted@%d-%d", a.Refuted.GetFirst(), a.Refuted.GetLast()), a.Refuted != nil},
			{Word(a.VerdictKind), a.Verdict != 0},
			{"in-" + Word(a.Purpose), a.Question != nil},
		} {
			if note.applies {
				part += " " + note.text
			}
		}
		parts = append(parts, part)
	}
	for _, d := range job.Draws {
		if game.Owed(d) {
			parts = append(parts, d.Party+" drawn")
		}
	}
	text := fmt.Sprintf("%s [%s]", job.Name, strings.Join(parts, ", "))
	if r := job.Result; r != nil {
		text += fmt.Sprintf(" %s: %s", Word(r.Outcome), strings.TrimSpace(strings.Join(r.Owners, "+")+" "+r.Reason))
	}
	if job.Recall != pb.Recall_RECALL_UNSPECIFIED {
		text += ", recall " + Word(job.Recall)
	}
	if job.Alarm {
		text += ", ALARM"
	}
	return text
}

// Word returns the value of an enum without its prefix, as in "timed-out".
func Word(value fmt.Stringer) string {
	text := value.String()
	for _, prefix := range []string{"_STATE_", "_KIND_", "OUTCOME_", "PURPOSE_", "RECALL_"} {
		if _, rest, ok := strings.Cut(text, prefix); ok {
			text = rest
		}
	}
	return strings.ToLower(strings.ReplaceAll(text, "_", "-"))
}
