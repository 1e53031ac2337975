package report

import (
	"cmp"
	"fmt"
	"strings"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// AttemptNote is what `job` and the dashboard say of an attempt, beside its state and its verdict. It may be empty.
func AttemptNote(at *pb.Attempt) string {
	switch {
	case at.Refuted != nil:
		return fmt.Sprintf("refuted in steps %d to %d", at.Refuted.First, at.Refuted.Last)
	case at.Silent && at.Error == "":
		return "left a question unanswered"
	case at.FinishedBy != 0:
		return fmt.Sprintf("lost after step %d, and finished by attempt %d", at.SignedSteps, at.FinishedBy)
	case at.Offline != nil && at.Offline.Step > 0:
		return fmt.Sprintf("its worker is offline, and had come to step %d", at.Offline.Step)
	case at.Offline != nil:
		return "its worker is offline"
	case at.Late && at.Error == "":
		return "missed its deadline"
	}
	var notes []string
	if at.Finishes != 0 {
		notes = append(notes, fmt.Sprint("finishes attempt ", at.Finishes))
	}
	if at.Inherits != 0 {
		notes = append(notes, fmt.Sprint("takes over attempt ", at.Inherits))
	}
	if at.SignedSteps != 0 {
		notes = append(notes, fmt.Sprint("lost after step ", at.SignedSteps))
	}
	if why := cmp.Or(at.Error, at.Failure); why != "" {
		notes = append(notes, why)
	}
	return strings.Join(notes, "; ")
}
