/*
 * One shard's protocol for old disks and changes of members. ./check runs it; ../DESIGN.md says what it shows.
 *
 * Logs are paths in one tree of entries, so a log is the number of its last entry. Entry 0 is committed everywhere.
 * Any step may be put off for ever, which stands for lost messages, partitions and nodes that are down. A vote or an
 * acknowledgement stays with its receiver when the sender's disk goes back. A round of pre-votes or of reports is one step.
 * The handshake and the mark are left out: they only ever catch an old disk sooner. So are learners: one that joins
 * takes entries at any time, and is never asked for a report.
 *
 * Each of these takes a fix out:
 *   FEWEST_WITNESSES        just enough witnesses to meet a majority of the same members
 *   ANY_WITNESS             unverified disks count as witnesses, as they do once a member is declared absent
 *   NO_TOMBSTONE            a removed replica forgets the members
 *   NO_FENCE                witnesses keep their terms
 *   NO_FENCE_IF_ALL_ANSWER  they do so if no member is silent
 *   EITHER_VOTES            one of the two voters in a swap casts their vote
 */

#ifndef VOTERS
#define VOTERS 3
#endif
#ifndef JOINING
#define JOINING 1
#endif
#ifndef ENTRIES /* at most 7, with each leader's first and the changes */
#define ENTRIES 2
#endif
#ifndef CHANGES
#define CHANGES 1
#endif
#ifndef SWAPS /* whether a new voter may share a vote with an old one, until either is removed */
#define SWAPS 0
#endif
#ifndef ELECTIONS /* candidacies, at most 3 */
#define ELECTIONS 1
#endif
#ifndef BAD_DISKS /* old or empty ones */
#define BAD_DISKS 1
#endif
#define N (VOTERS + JOINING)

#define VERIFIED 0
#define MUTED 1      /* unverified, and without a recovery target */
#define RECOVERING 2 /* unverified, and below its target */
#define EMPTY 3
#define TOMBSTONE 4

/* A node refers to no other node, so sorting them merges the states that differ only in names. */
typedef Node {
	byte disk;
	byte term;
	byte log;
	byte config;   /* the latest change that it knows to be committed */
	byte voterIn;  /* bit e: it votes in the configuration that entry e makes */
	byte sharesIn; /* bit e: it shares its vote there */
	byte acked;    /* bit e: the leader of entry e's term holds its acknowledgement */
	byte granted;  /* bit k: candidacy k holds its vote */
	unsigned target : 3;
	unsigned fence : 4;
	unsigned candidacy : 2;
	bit voted;
	bit leads;
	bit established /* it leads, and has committed in its term */
};
Node node[N];

byte termOf[ENTRIES + 1];
byte path[ENTRIES + 1];     /* bit a: entry a is e or comes before it */
byte configOf[ENTRIES + 1]; /* the latest change up to e */
byte implied[ENTRIES + 1];  /* the change whose commit arrives with e */
byte entries, changes, elections, badDisks;
byte committed; /* the latest */
byte settled;   /* bit e: its leader has committed entry e, so its acknowledgements are forgotten */
short termsWon;

byte i, j, asked; /* a step's choices */
hidden byte k, e, size, count, unverified, best, top, newest, missing;

c_code {
	int compareNodes(const void *a, const void *b) { return memcmp(a, b, sizeof(struct Node)); }
}

#define has(set, n) (((set) >> (n)) & 1)
#define rank(x) (termOf[x] * 8 + (x))
#define votes(n, c) has(node[n].voterIn, c)
#define takesPart(n) (node[n].disk == VERIFIED || node[n].disk == RECOVERING)
#define hasReplica(n) (node[n].disk <= RECOVERING)
#define supports(v, c) (takesPart(v) && rank(node[c].log) >= rank(node[v].log) && rank(node[c].log) >= rank(node[v].target))
#define forNodes for (k : 0 .. N - 1)

/* Counts the votes of configuration c in size, and those of the voters with the property in count. */
#define tally(c, property) size = 0; count = 0; \
	forNodes { if :: votes(k, c) -> size = size + halves(k, c); count = count + halves(k, c) * (property) :: else fi }; wholeVotes
#define halves(n, c) (2 - has(node[n].sharesIn, c))
#ifdef EITHER_VOTES
#define wholeVotes size = size / 2; count = (count + 1) / 2
#else
#define wholeVotes size = size / 2; count = count / 2
#endif
#define majority (count > size / 2)

/* Ends node n's candidacy or leadership, and with it the promises that it holds. */
inline resign(n) {
	if
	:: node[n].candidacy != 0 || node[n].leads ->
		top = 0;
		for (e : 1 .. ENTRIES) { top = top | (node[n].leads && termOf[e] == node[n].term) << e }
		for (e : 0 .. N - 1) {
			node[e].acked = node[e].acked & ~top;
			node[e].granted = node[e].granted & ~(1 << node[n].candidacy)
		}
		node[n].candidacy = 0; node[n].leads = 0; node[n].established = 0
	:: else
	fi
}

inline raise(n, newTerm) {
	if
	:: newTerm > node[n].term -> resign(n); node[n].term = newTerm; node[n].voted = 0
	:: else
	fi
}

inline reset(n, state, last, members) {
	resign(n);
	node[n].disk = state; node[n].log = last; node[n].term = termOf[last]; node[n].config = members;
	node[n].voted = 0; node[n].target = 0; node[n].fence = 0
}

inline checkTarget(n) {
	if
	:: node[n].disk == RECOVERING && rank(node[n].log) >= rank(node[n].target) ->
		node[n].disk = VERIFIED; node[n].target = 0; node[n].fence = 0
	:: else
	fi
}

/* Leader i appends an entry. Unless j is N, the entry adds or removes voter j. A new one shares the vote of node asked - 1. */
inline propose() {
	tally(node[i].config, has(node[k].sharesIn, node[i].config));
	if
	:: j == N && termOf[node[i].log] != node[i].term
	:: node[i].established && configOf[node[i].log] == node[i].config &&
	   (j == N || j != i && changes < CHANGES &&
	    (count > 0 -> has(node[j].sharesIn, node[i].config) : (votes(j, node[i].config) -> size > 2 * BAD_DISKS + 1 : !(node[j].voterIn & path[node[i].log]))))
	:: else -> goto proposed
	fi;
	entries++;
	termOf[entries] = node[i].term;
	path[entries] = path[node[i].log] | 1 << entries;
	implied[entries] = node[i].config;
	configOf[entries] = (j == N -> configOf[node[i].log] : entries);
	if
	:: j < N ->
		changes++;
		forNodes { node[k].voterIn = node[k].voterIn | (votes(k, node[i].config) ^ (k == j)) << entries }
		if
		:: asked > 0 && !votes(j, node[i].config) && votes(asked - 1, node[i].config) ->
			forNodes { node[k].sharesIn = node[k].sharesIn | (k == j || k == asked - 1) << entries }
		:: else
		fi
	:: else
	fi;
	node[i].log = entries;
	node[i].acked = node[i].acked | 1 << entries;
proposed: skip
}

/* Node j stores leader i's log up to entry x, and acknowledges it. */
inline append(x) {
	raise(j, node[i].term);
	resign(j);
	if
	:: !has(path[node[j].log], x) -> node[j].log = x
	:: else
	fi;
	if
	:: implied[x] > node[j].config -> node[j].config = implied[x]
	:: else
	fi;
	for (k : 1 .. ENTRIES) {
		node[j].acked = node[j].acked | (has(path[x] & ~settled, k) && termOf[k] == node[i].term) << k
	}
	checkTarget(j)
}

/* Leader i commits entry j if a majority has acknowledged it. */
inline commit() {
	tally(node[i].config, has(node[k].acked, j));
	if
	:: majority ->
		assert(has(path[j], committed) || has(path[committed], j)); /* no committed entry is replaced */
		committed = (j > committed -> j : committed);
		node[i].config = (configOf[j] > node[i].config -> configOf[j] : node[i].config);
		node[i].established = 1;
		for (k : 1 .. ENTRIES) { settled = settled | (has(path[j], k) && termOf[k] == node[i].term) << k }
		forNodes { node[k].acked = node[k].acked & ~settled }
	:: else
	fi
}

/* Node i wins the pre-vote of the nodes asked, which take its term, and stands in the next. */
inline campaign() {
	tally(node[i].config, (k == i || has(asked, k) && supports(k, i)));
	best = node[i].term;
	missing = 0;
	forNodes {
		best = (has(asked, k) && node[k].term > best -> node[k].term : best);
		missing = missing + has(asked, k)
	}
	if
	:: majority && missing == count - 1 && !has(asked, i) ->
		forNodes { if :: has(asked, k) -> raise(k, best) :: else fi }
		raise(i, best + 1);
		elections++;
		node[i].candidacy = elections; node[i].voted = 1;
		node[i].granted = node[i].granted | 1 << elections
	:: else
	fi
}

/* Node j votes for candidate i. */
inline vote() {
	raise(j, node[i].term);
	node[j].voted = 1;
	node[j].granted = node[j].granted | 1 << node[i].candidacy
}

inline win() {
	tally(node[i].config, has(node[k].granted, node[i].candidacy));
	if
	:: majority ->
		assert(!has(termsWon, node[i].term));                                          /* a term has one leader */
		assert(node[i].term < termOf[committed] || has(path[node[i].log], committed)); /* which has every committed entry */
		termsWon = termsWon | 1 << node[i].term;
		resign(i);
		node[i].leads = 1
	:: else
	fi
}

inline highestTerm() {
	top = node[i].term;
	forNodes { top = (has(asked, k) && hasReplica(k) && node[k].term > top -> node[k].term : top) }
}

/* Unverified node i gets reports from the voters asked. One round sets its fence, and the next moves them to it. See verify.go. */
inline verify() {
	newest = node[i].config; best = 0; missing = 0; count = 0; unverified = 0; size = 0;
	forNodes {
		if
		:: votes(k, node[i].config) ->
			size = size + halves(k, node[i].config);
			if
			:: k == i
			:: k != i && !has(asked, k) -> missing++
			:: else ->
				newest = (node[k].config > newest -> node[k].config : newest);
				if
				:: hasReplica(k) ->
					best = (rank(node[k].log) > rank(best) -> node[k].log : best);
					count = count + halves(k, node[i].config);
					unverified = unverified + halves(k, node[i].config) * (node[k].disk != VERIFIED)
				:: else
				fi
			fi
		:: else
		fi
	}
#ifndef ANY_WITNESS
	count = count - unverified;
#endif
	wholeVotes;
#ifdef FEWEST_WITNESSES
	size = size + !votes(i, node[i].config);
	size = 2 * (size - size / 2 - 1);
#endif
#if defined(NO_FENCE)
#define unfenced true
#elif defined(NO_FENCE_IF_ALL_ANSWER)
#define unfenced (missing == 0)
#else
#define unfenced false
#endif
	if
	:: newest > node[i].config -> node[i].config = newest
	:: newest <= node[i].config && (missing == 0 || majority) ->
		if
		:: node[i].fence == 0 && !unfenced -> highestTerm(); node[i].fence = top + 2
		:: else ->
			forNodes { if :: !unfenced && has(asked, k) && hasReplica(k) -> raise(k, node[i].fence) :: else fi }
			highestTerm();
			if
			:: node[i].disk == MUTED -> node[i].disk = RECOVERING; node[i].term = top; node[i].voted = 1
			:: else
			fi;
			node[i].target = best;
			checkTarget(i)
		fi
	:: else
	fi
}

inline invariants() {
	/* No barrier can miss a committed entry. */
	tally(configOf[committed], (node[k].disk == VERIFIED && !has(path[node[k].log], committed)));
	assert(!majority);

	/* With sound disks, the nodes can pool what they know and elect, even with node e down if the shard has three copies. */
	if
	:: badDisks == 0 ->
		for (e : 0 .. N) {
			newest = 0;
			forNodes { newest = (k != e && node[k].config > newest -> node[k].config : newest) }
			tally(configOf[committed], 0);
			best = size;
			tally(newest, (k != e && hasReplica(k)));
			assert(majority || e < N && (size < 3 || best < 3))
		}
	:: else
	fi
}

inline settle() {
	invariants();
	c_code { qsort(now.node, sizeof now.node / sizeof now.node[0], sizeof now.node[0], compareNodes); };
	i = 0; j = 0; asked = 0
}

/* Picks a set of nodes that vote in node i's configuration, without i. */
inline pickAsked() {
	do
	:: j == N -> j = 0; break
	:: j < N && j != i && votes(j, node[i].config) -> asked = asked | 1 << j; j++
	:: j < N -> j++
	od
}

#define step(guard, action) if :: d_step { guard -> action; settle() } :: else -> i = 0; j = 0; asked = 0 fi

init {
	d_step {
		termOf[0] = 1; path[0] = 1; termsWon = 2;
		forNodes { node[k].term = 1; node[k].voted = 1; node[k].voterIn = (k < VOTERS) }
		node[0].leads = 1; node[0].established = 1;
		settle()
	}
end:
	do
	:: atomic {
		select(i : 0 .. N - 1);
		if
		:: node[i].leads && entries < ENTRIES && votes(i, node[i].config) ->
			select(j : 0 .. N);
			select(asked : 0 .. SWAPS * N);
			step(true, propose())
		:: node[i].leads ->
			select(j : 0 .. N - 1);
			select(asked : 1 .. ENTRIES);
			step(j != i && takesPart(j) && node[j].term <= node[i].term && has(path[node[i].log], asked), append(asked))
		:: node[i].leads && votes(i, node[i].config) ->
			select(j : 1 .. ENTRIES);
			step(termOf[j] == node[i].term, commit())
		:: elections < ELECTIONS && node[i].disk == VERIFIED && !node[i].leads && votes(i, node[i].config) ->
			pickAsked();
			step(true, campaign())
		:: node[i].candidacy != 0 ->
			select(j : 0 .. N - 1);
			step(j != i && votes(j, node[i].config) && supports(j, i) &&
				(node[j].term < node[i].term || node[j].term == node[i].term && !node[j].voted), vote())
		:: node[i].candidacy != 0 -> step(true, win())

		/* Node i hears of a committed change from node j. */
		:: hasReplica(i) && !node[i].leads && changes > 0 ->
			select(j : 0 .. N - 1);
			step(node[j].config > node[i].config, resign(i); node[i].config = node[j].config)
		/* It has been removed, and deletes its replica. */
		:: hasReplica(i) && !votes(i, node[i].config) && node[i].voterIn & path[node[i].config] ->
#ifdef NO_TOMBSTONE
			step(true, reset(i, TOMBSTONE, 0, 0))
#else
			step(true, reset(i, TOMBSTONE, 0, node[i].config))
#endif

		/* Its disk goes back to entry j, with the oldest term and members that fit. */
		:: badDisks < BAD_DISKS && node[i].disk != EMPTY ->
			select(j : 0 .. ENTRIES);
			step(has(path[node[i].log], j), badDisks++; reset(i, MUTED, j, implied[j]))
		:: badDisks < BAD_DISKS && node[i].disk != EMPTY -> step(true, badDisks++; reset(i, EMPTY, 0, 0))
		:: node[i].disk == MUTED || node[i].disk == RECOVERING ->
			pickAsked();
			step(true, verify())
		:: true -> i = 0
		fi
	}
	od
}
