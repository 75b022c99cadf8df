# A copy of a store shows its calls wrongly

**Found by** the stories' model, once two allowances were taken out of it.

| Story | Cause | Fix |
|---|---|---|
| `clone-shows-append-on-put-behind-parked-one` | An append that the copy held was laid again behind a put that named its field, though that changed nothing | It is laid only on another value |
| `clone-not-told-that-saved-call-followed` | The model wanted the call on both rows of a moved record | It wants it on one |

**Cost.** None.

**Open.** Seed 8020451: an add between three moves shows twice once the other copy has saved them all. By reading, a move has stored the returned row as its record. No fix was tried.
