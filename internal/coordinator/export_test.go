package coordinator

const MaxReportBytes, MaxReportNested = maxReportBytes, maxReportNested

var WhileUpgrading = whileUpgrading
