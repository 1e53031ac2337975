package ensemble

import (
	"strings"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
)

// checkRows refuses a row that would go on from its neighbour's files.
func (e *execution) checkRows() error {
	last := e.after.last
	then, now := last.Night.Cells, e.night.Cells
	if now != nil && then == nil && last.Night.Began == 0 { // an earlier release has kept only a digest of each member that ran
		then, now = batchfile.Cells{"all": last.Lineup.Members}, batchfile.Cells{"all": {}}
		for _, m := range e.members {
			if last.Lineup.Members[m.Name] != "" {
				now["all"][m.Name] = m.digest("")
			}
		}
	}
	if err := now.CheckPlaces(then, strings.TrimSuffix(e.after.dir, "/")); err != nil {
		return cli.Exit(err, cli.ExitBadInput, batchfile.NameTheRows)
	}
	return nil
}
