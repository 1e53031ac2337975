package coordinator

const (
	MaxReportBytes, MaxReportNested = maxReportBytes, maxReportNested
	StatesPerAnswer                 = statesPerAnswer
)

var Rules = rules
