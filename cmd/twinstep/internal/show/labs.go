package show

import (
	"fmt"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Labs shows labs and their shares of the fleet.
var Labs = View[*pb.Lab]{
	none:    "There are no labs yet. `twinstep token create --role submitter --lab NAME` makes one.",
	headers: []string{"LAB", "WEIGHT", "MAX-PRIORITY", "RUNNING-BATCHES", "SHARE"},
	cells: func(lab *pb.Lab) []any {
		name, priority := lab.Name, fmt.Sprint(lab.MaxPriority)
		if name == "" {
			name, priority = "(no lab)", "any"
		}
		return []any{name, lab.Weight, terminal.Cell{Text: priority, Right: true}, lab.RunningBatches, terminal.Cell{Text: fmt.Sprintf("%.1f%%", 100*lab.Share), Right: true}}
	},
	json: func(lab *pb.Lab) any {
		return struct {
			Name           string  `json:"name"`
			Weight         uint32  `json:"weight"`
			MaxPriority    int32   `json:"max_priority"`
			RunningBatches uint32  `json:"running_batches"`
			Share          float64 `json:"share"`
		}{lab.Name, lab.Weight, lab.MaxPriority, lab.RunningBatches, lab.Share}
	},
}
