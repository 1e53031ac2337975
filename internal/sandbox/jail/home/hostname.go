package home

// The name of the lab's machine is private, so a job has a made-up one unless the lab gives it the variable HOSTNAME.
// The comparison shows whether the first member's results hold that name. Any other member must find that out for itself. It cannot
// go by who asks, since every shell does. So a job that has written the made-up name runs again under another, and fails if its outputs differ.

// A HostNaming says what a program's jobs do about the machine's name. It is empty in those of earlier releases.
type HostNaming string

// The namings. Under both, the variable counts.
const (
	MayWriteHostName HostNaming = "free"
	// GuardsHostName is for a program whose trial has ended, and has not written that name.
	GuardsHostName HostNaming = "guarded"
)

// MadeUpHostName and SecondHostName have one length, so that nothing else differs between the two runs.
const MadeUpHostName, SecondHostName = "twinstep", "nameless"

// NamedHost returns the name that the lab has given a job's machine, or "".
func (t *Tree) NamedHost() string {
	const mostBytes = 64
	if name, _ := t.variable("HOSTNAME"); t.HostNaming != "" && len(name) <= mostBytes {
		return name
	}
	return ""
}
