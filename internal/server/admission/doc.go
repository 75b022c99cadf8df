// Package admission keeps an overloaded node useful. Work waits in order within fixed limits, and what does not fit is shed
// with a time to retry. DESIGN.md lists the limits, and journal/overload.md has the reasons.
//
// # One request
//
// A sync meets these in order:
//
//  1. The waiting room (room.go), before any cryptography. A client that cannot be held meets shedding (shed.go) in its place: also before
//     its handshake if it sent an admission hint, and else after its headers. Both look at two things: how long the queue for slots is, and how full the requests' memory is.
//  2. A Ticket (ticket.go), which accounts for the request's memory until it ends. Until its token has been checked, its connection
//     is in the Lobby (lobby.go). Each answer sets its memory aside in a Reservation (reservation.go) before it uses it.
//  3. A slot (slots.go), which it holds while it waits for a commit or a barrier, and never while it waits for its link.
//     Batch clients and large uploads have slots of their own, whose queue does not count for shedding.
//  4. A bulkhead (bulkhead.go), if another node leads its shard, so that one slow leader cannot take all the slots.
//
// A request with large uploads first waits in a queue for such requests (Control.LargeCommits), so that few of the slots are theirs.
// This package bounds memory and waiting. Package priority orders the cores among the requests that it has let in.
//
// # Why a fixed number of slots is enough
//
// With N requests in the slots and the cluster finishing R a second, each holds its slot for N/R. When anything is short,
// be it this node's cores, a peer's or a disk, R falls, the slots fill, and the queue for them shows it. So nothing here
// measures CPU, and no limit moves. N only has to be large enough for full batches, and small enough that N/R stays far
// below every timeout.
//
// # Who is let in
//
// A device says for how long it has waited, here or elsewhere, and the room is in that order. The node keeps nothing for one that it has shed, which is compared with
// the latest arrivals (retry.go): the longer the queue, the smaller the share that gets in, oldest first.
//
// # What cannot take over
//
// Four kinds of request could fill a node for minutes, so each has a share of its memory. Bulk transfers are refused beyond
// half of it. The rounds of live replies, which pass no shedding, wait for a share of their own (share.go).
// Requests on nearly silent links are cut off beyond a quarter, slowest first (links.go). One device has a fixed
// number of requests. The rest is always there for ordinary reconnects.
package admission
