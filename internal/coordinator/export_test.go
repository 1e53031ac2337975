package coordinator

const MaxReportBytes, MaxReportNested = maxReportBytes, maxReportNested
