/* Revisions across shards, as in internal/data/decide/revisions.go. Each commit is one step, which members.pml justifies.
 * One id is created, edited and deleted in any shard, as soon as its last change has committed: nobody can have seen that sooner.
 * A move is a delete and a create. There is no clock, and a range may be taken at any time after it was given, or never.
 *
 * Each of these takes a rule out:
 *   NO_LIMIT        a delete may pass the shard's reserved revisions
 *   DELETE_PENDING  a record may be deleted before it is settled
 *   SETTLE_ALL      a range also settles the creates that came after it was asked for
 *   FORGET_PENDING  a new leader takes every record for settled
 *   LOW_RESTORE     a restored floor covers the shards' revisions, but not their ranges
 */
#ifndef CHANGES
#define CHANGES 4
#endif
#ifndef RANGES
#define RANGES 2
#endif
#define SHARDS 2
#define ASKERS 2
#define SIZE 3

byte floor, ranges, others;
byte position[SHARDS], offset[SHARDS], limit[SHARDS], steps[SHARDS];
byte unlisted[SHARDS];

/* Reservations under way: 0 is none, 1 asked for, 2 committed, 3 answered. */
byte phase[ASKERS], asker[ASKERS], askedAt[ASKERS], top[ASKERS];
bool fresh[ASKERS]; /* it was asked for since the id's last delete */

bool lives;
byte home, changes;
byte since, step;   /* what the leader knows of the record, if it is pending */
byte highest;       /* of the id's revisions that the feed can show */
byte queued, queuedSince[CHANGES], queuedStep[CHANGES]; /* its later changes */

#define revision(s) (position[s] + offset[s])

inline publish(r) { assert(queued == 0 && r > highest); highest = r }

inline enqueue() {
	queuedSince[queued] = since; queuedStep[queued] = step; queued++; step++;
	if :: step > steps[home] -> steps[home] = step :: else fi
}

inline take(a, s) {
	next = (top[a] - SIZE > revision(s) -> top[a] - SIZE : revision(s)) + 1;
#ifdef SETTLE_ALL
	askedAt[a] = position[s];
#endif
	do
	:: queued > 0 && home == s && queuedSince[0] <= askedAt[a] ->
		assert(next + queuedStep[0] > highest);
		highest = next + queuedStep[0];
		queued--;
		for (i : 1 .. queued) { queuedSince[i - 1] = queuedSince[i]; queuedStep[i - 1] = queuedStep[i] }
		queuedSince[queued] = 0; queuedStep[queued] = 0
	:: else -> break
	od;
	offset[s] = next + steps[s] - 1 - position[s];
	if :: top[a] > limit[s] -> limit[s] = top[a] :: else fi;
	if :: unlisted[s] <= askedAt[a] -> unlisted[s] = 0 :: else fi;
	if :: home == s && since <= askedAt[a] -> since = 0; step = 0 :: else fi;
	if :: unlisted[s] == 0 && (home != s || since == 0) -> steps[s] = 0 :: else fi;
	phase[a] = 0; asker[a] = 0; askedAt[a] = 0; top[a] = 0; next = 0; i = 0
}

inline change(s) { position[s]++; changes++ }

active proctype cluster() {
	byte s, a, i, next;
	do
	:: atomic {
		select (s : 0 .. SHARDS - 1);
		select (a : 0 .. ASKERS - 1);
		if
		:: phase[a] == 0 && ranges < RANGES ->
			ranges++; phase[a] = 1; asker[a] = s; askedAt[a] = position[s]; top[a] = revision(s); fresh[a] = !lives
		:: phase[a] == 1 -> floor = (floor > top[a] -> floor : top[a]) + SIZE; top[a] = 0; phase[a] = 2
		:: phase[a] == 2 -> top[a] = floor; phase[a] = 3
		:: phase[a] == 3 && asker[a] == s ->
			take(a, s);
			if
			:: fresh[a] && !lives && changes < CHANGES -> lives = true; home = s; change(s); publish(revision(s))
			:: skip
			fi;
			fresh[a] = false
		:: !lives && changes < CHANGES -> lives = true; home = s; change(s); since = position[s]; step = 0; enqueue()
		:: lives && home == s && changes < CHANGES -> /* an edit */
			change(s);
			if :: since == 0 && unlisted[s] > 0 -> since = unlisted[s]; step = steps[s] :: else fi;
			if :: since > 0 -> enqueue() :: else -> publish(revision(s)) fi
		:: (lives && home == s && changes < CHANGES /* a delete */
#ifndef DELETE_PENDING
			&& since == 0 && unlisted[s] == 0
#endif
#ifndef NO_LIMIT
			&& revision(s) < limit[s]
#endif
			) -> lives = false; change(s); publish(revision(s));
			for (i : 0 .. ASKERS - 1) { fresh[i] = false }
			i = 0
		:: others == 0 -> others++; position[s] = position[s] + SIZE /* other records' calls */
		:: steps[s] > 0 -> /* a new leader */
			if :: home == s -> since = 0; step = 0 :: else fi
#ifndef FORGET_PENDING
			unlisted[s] = position[s]
#endif
		:: phase[0] + phase[1] == 0 -> /* a restore */
#ifdef LOW_RESTORE
			floor = (revision(0) > revision(1) -> revision(0) : revision(1))
#else
			floor = (limit[0] > limit[1] -> limit[0] : limit[1])
#endif
		:: else
		fi;
		s = 0; a = 0
	}
	od
}
