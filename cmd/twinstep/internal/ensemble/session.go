package ensemble

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// otherSession names a part of the lab's session that is not as a manifest says, or returns "". It is isOfLogin if only
// the cores, the locale or the user differ. Those change with the machine or the terminal, and are seldom meant to.
func otherSession(then, now home.Session) (change string, isOfLogin bool) {
	for _, variable := range slices.Concat(then.Variables, now.Variables) {
		if name, _, _ := strings.Cut(variable, "="); name == "PATH" {
			continue
		} else if !slices.Contains(then.Variables, variable) || !slices.Contains(now.Variables, variable) {
			if change = "The variable " + name; !strings.HasPrefix(name, "LC_") && !slices.Contains([]string{"LANG", "LANGUAGE", "USER", "USERNAME", "LOGNAME"}, name) {
				return change, false
			}
		}
	}
	switch {
	case then.UsableCores != now.UsableCores || then.Cores != now.Cores:
		change = fmt.Sprintf("The number of cores (then %d of %d, now %d of %d)", then.UsableCores, then.Cores, now.UsableCores, now.Cores)
	case then.UserID != now.UserID || then.GroupID != now.GroupID:
		change = "The user or the group"
	}
	return change, true
}

// pathOf returns a session's PATH. That matters only to a command that starts others, since where it finds the first is part of the command.
func pathOf(s *home.Session) string {
	if i := slices.IndexFunc(s.Variables, func(v string) bool { return strings.HasPrefix(v, "PATH=") }); i >= 0 {
		return s.Variables[i]
	}
	return ""
}

// resumeSession gives later jobs an earlier session. They still get today's umask and size of memory, as the run outside the jail does.
func (e *execution) resumeSession(then home.Session) {
	then.Machine = e.Recorder.Session.Machine
	e.Recorder.Session = &then
}

// checkSession is for a run that could otherwise carry on. It returns a change for which all members run again.
// Nobody but the lab knows whether another login is meant to change the results, or only to collect them.
func (e *execution) checkSession() (change string, err error) {
	then := e.memo.Manifest.Session
	if then == nil {
		return "", nil
	}
	change, isOfLogin := otherSession(*then, *e.Recorder.Session)
	if isOtherPath := pathOf(then) != "" && pathOf(then) != pathOf(e.Recorder.Session); isOtherPath && e.memo.Manifest.StartsOthers {
		change = cmp.Or(change, "The variable PATH")
	}
	switch {
	case change == "":
	case e.spentInputs:
		e.resumeSession(*then)
	case !isOfLogin:
		return change, nil
	default:
		return "", cli.Exit(fmt.Errorf("the jobs were submitted in another session. %s has changed", change), cli.ExitBadInput,
			"To carry on in that session, add --keep-session. To run all jobs in this one, choose another folder with --out.")
	}
	return "", nil
}
