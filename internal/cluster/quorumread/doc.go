// Package quorumread makes lookups linearizable in one round trip, without the Raft leader, a
// clock or a lease. It performs no I/O.
//
// # Goal
//
// A lookup must reflect every write that completed before it began (promise P2). ReadIndex proves
// that through the leader, which costs a second round trip and stops during an election. Here the
// gateway proves it from the voters' logs, after Charapko, Ailijiang and Demirbas, "Linearizable
// Quorum Reads in Paxos" (HotStorage 2019).
//
// # Steps
//
//  1. Each voter keeps a ChangeTable: for each hash of a key, the highest index of an entry in its
//     log, committed or not, that can change the key.
//  2. A gateway gathers lookups into a Round, and sends one request to each member. Every request
//     names the hashes of all keys. Each also carries a share of the lookups, chosen by hash, so
//     that each member caches a different part of the index.
//  3. A member answers its share at once from its applied state, and names the last applied entry
//     A and the voters at A. It adds a Probe: its table's value for each hash.
//  4. An answer is confirmed when a majority of the voters at A report no change to its key above A. The
//     member marks an answer whose key has a change that the recovery log has not stored. That one is not used.
//  5. If that fails, the lookup is repeated with ReadIndex.
//
// # Why a confirmed answer is current
//
// Let a write to the key, at index W, have completed before the lookup began, and suppose W > A. If
// the voters did not change between A and W, then W is in the logs of a majority of the voters at A.
// If they changed, the first change after A is. That majority shares a voter with the one of step 4,
// which would have reported an index above A. So W <= A.
//
// A leader can still count the voters of the configuration before A's, because Raft changes them when
// it applies the entry. The two differ by one voter at most, so their majorities intersect too.
//
// The argument needs these rules. test/plantedbugs plants a bug against each.
//
//   - A lookup joins only a round that has not been sent, so every probe is read after it began.
//   - A voter records an entry in its table before it acknowledges the entry, and never lowers a value.
//   - A change of voters, buckets or access keys, an unknown command, and all entries that a voter
//     did not see one by one, before its start or in a snapshot, count as a change to every key.
//   - A restarted voter sends no probe until its log holds all that it may have acknowledged
//     before. Its disk may be old (invariant I8).
//   - A probe counts only under a Raft ID that the answer names as a voter, and only once.
//   - A probe counts only if its sender has applied an entry of A's term and group. Indexes of
//     different histories cannot be compared (invariant I10).
//   - One of the probes must come from a log that holds the gateway's witness. Every majority
//     has such a log, unless committed entries were lost.
//
// # Example
//
// Voters X, Y and Z have applied index 40. The leader X appends a PUT of key k as entry 41, sends it
// to Y, and freezes. Z answers lookups of j and k at A = 40. Y and Z report no change to j above 40,
// so that answer is sent to its client, although the group has no leader. For k, Y reports 41: X may
// have committed it, so the lookup of k waits for ReadIndex, and with it for the election.
package quorumread
