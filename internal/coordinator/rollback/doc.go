// Package rollback keeps a cluster from going back in time unless the operator has said so.
//
// While one node has a sound disk, it tells the others what theirs lack. For the rest, three things outlive the disks:
//
//   - Each machine has a note of what it has confirmed, and the bucket has a copy (notebook.go). The replica's gate reads those.
//     No write is confirmed until the bucket has it, and shows no other ledger (fence.go).
//   - Callers and workers hold a milestone, the cluster's signed word on how far it had come (milestone.go). A node
//     that is shown one which its ledger does not bear out stops, until the operator decides (judge.go, lineage.go).
//   - Each machine and the bucket list the revoked tokens (revocations.go), which a restored ledger ends again (restored.go).
//
// A rehearsal has a CA of its own, so none of this can come from one. No rule here asks for an address.
package rollback
