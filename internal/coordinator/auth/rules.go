// Package auth decides who may call what, and how much.
//
// Every procedure has a [Rule] (rules.go). The [Guard] applies it before a byte
// of the request is read (guard.go), and keeps each token within its bounds
// (limits.go). It also says who may read and name a blob (blobs.go), and package api
// keeps each lab to its own batches. Of a worker it checks only the certificate: whether that key is
// still enrolled, and what the worker may cost, is for package fleet to say.
package auth

import (
	"github.com/twinstep/twinstep/proto/twinstep/ledger/ledgerpbconnect"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
	"github.com/twinstep/twinstep/proto/twinstep/v1/twinstepv1connect"
)

// A Rule says who may make a call: the holder of a token with one of the roles,
// or of a certificate.
type Rule struct {
	roles        []pb.Role
	worker, node bool
	enrols       bool
	// local calls are answered without a leader, from whatever this node knows.
	local bool
	// everyLab calls are closed to a token that is confined to one lab.
	everyLab bool
	// With ownersInTurn, a node answers one call of each owner at a time, because owners are
	// not trusted and these calls read much.
	ownersInTurn bool
}

// The rules that several calls share.
var (
	MayOperate = Rule{roles: []pb.Role{pb.Role_ROLE_OPERATOR}}
	maySubmit  = Rule{roles: []pb.Role{pb.Role_ROLE_OPERATOR, pb.Role_ROLE_SUBMITTER}}
	mayRead    = Rule{roles: []pb.Role{pb.Role_ROLE_OPERATOR, pb.Role_ROLE_SUBMITTER, pb.Role_ROLE_READER}}
	// These calls show the holder of a join token only what is about its own workers.
	mayReadOrOwn = Rule{roles: append([]pb.Role{pb.Role_ROLE_JOIN}, mayRead.roles...), ownersInTurn: true}
	// MaySeeMetrics is [MayMonitor] for what sums up the work of every lab.
	MaySeeMetrics = Rule{roles: mayRead.roles, local: true, everyLab: true}
	// MayMonitor works when the cluster does not.
	MayMonitor = Rule{roles: mayRead.roles, local: true}
)

// rules lists every procedure. One that is missing is open to nobody.
var rules = map[string]Rule{
	twinstepv1connect.LabServiceSubmitProcedure:       maySubmit,
	twinstepv1connect.LabServicePauseProcedure:        maySubmit,
	twinstepv1connect.LabServiceCancelProcedure:       maySubmit,
	twinstepv1connect.LabServiceCancelJobProcedure:    maySubmit,
	twinstepv1connect.LabServiceRetryProcedure:        maySubmit,
	twinstepv1connect.LabServiceListBatchesProcedure:  mayRead,
	twinstepv1connect.LabServiceListResultsProcedure:  mayRead,
	twinstepv1connect.LabServiceListVerdictsProcedure: mayReadOrOwn,
	twinstepv1connect.LabServiceGetJobProcedure:       mayRead,
	twinstepv1connect.LabServiceGetPrintedProcedure:   mayRead,
	twinstepv1connect.LabServiceGetEvidenceProcedure:  mayReadOrOwn,
	twinstepv1connect.LabServiceAddProgramProcedure:   maySubmit,
	twinstepv1connect.LabServiceListProgramsProcedure: mayRead,
	twinstepv1connect.LabServiceAuditProcedure:        maySubmit,
	twinstepv1connect.LabServiceListAlarmsProcedure:   mayRead,
	twinstepv1connect.LabServiceListHistoryProcedure:  mayRead,
	twinstepv1connect.LabServiceGetReportProcedure:    mayRead,
	twinstepv1connect.LabServiceListAccountsProcedure: mayReadOrOwn,

	twinstepv1connect.LabServiceGetReceiptProcedure:    mayRead,
	twinstepv1connect.LabServiceGetCheckpointProcedure: mayRead,

	twinstepv1connect.OperatorServiceGetNodeProcedure:       MayMonitor,
	twinstepv1connect.OperatorServiceListWorkersProcedure:   mayReadOrOwn,
	twinstepv1connect.OperatorServiceBackupProcedure:        MayOperate,
	twinstepv1connect.OperatorServiceEndBackupProcedure:     MayOperate,
	twinstepv1connect.OperatorServiceDropOutputsProcedure:   MayOperate,
	twinstepv1connect.OperatorServiceCreateTokenProcedure:   MayOperate,
	twinstepv1connect.OperatorServiceListTokensProcedure:    MayOperate,
	twinstepv1connect.OperatorServiceRevokeTokensProcedure:  MayOperate,
	twinstepv1connect.OperatorServiceReadmitProcedure:       MayOperate,
	twinstepv1connect.OperatorServiceTakeActionProcedure:    MayOperate,
	twinstepv1connect.OperatorServiceRemoveWorkersProcedure: MayOperate,
	twinstepv1connect.OperatorServiceListOwnersProcedure:    mayReadOrOwn,
	twinstepv1connect.OperatorServiceListPartiesProcedure:   mayRead,
	twinstepv1connect.OperatorServiceSetOwnerProcedure:      MayOperate,
	twinstepv1connect.OperatorServiceListLabsProcedure:      mayRead,
	twinstepv1connect.OperatorServiceSetLabProcedure:        MayOperate,

	twinstepv1connect.OverviewServiceGetFleetProcedure:     mayRead,
	twinstepv1connect.OverviewServiceListWaitsProcedure:    mayRead,
	twinstepv1connect.OverviewServiceGetTimelineProcedure:  mayRead,
	twinstepv1connect.OverviewServiceFindBatchesProcedure:  mayRead,
	twinstepv1connect.OverviewServiceFindAlarmsProcedure:   mayRead,
	twinstepv1connect.OverviewServiceFindJobsProcedure:     mayRead,
	twinstepv1connect.OverviewServiceFindVerdictsProcedure: mayRead,

	twinstepv1connect.FleetServiceEnrolProcedure:  {roles: []pb.Role{pb.Role_ROLE_JOIN, pb.Role_ROLE_INVITATION}, enrols: true},
	twinstepv1connect.FleetServiceAttendProcedure: {worker: true},

	ledgerpbconnect.PeerServiceRelayProcedure:       {node: true},
	ledgerpbconnect.PeerServiceListPresentProcedure: {node: true},
	ledgerpbconnect.PeerServiceGetFleetProcedure:    {node: true},
	ledgerpbconnect.PeerServiceListWaitsProcedure:   {node: true},
	ledgerpbconnect.PeerServiceListRunningProcedure: {node: true},
	ledgerpbconnect.PeerServicePeekProcedure:        {node: true},
}
