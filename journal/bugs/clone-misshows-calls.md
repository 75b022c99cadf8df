# A copy of a store shows its calls wrongly

**Found by** the stories' model, once two allowances were taken out of it.

| Story | Cause | Fix |
|---|---|---|
| `clone-shows-append-on-put-behind-parked-one` | An append that the copy held was laid again behind a put that named its field, though that changed nothing | It is laid only on another value |
| `clone-not-told-that-saved-call-followed` | The model wanted the call on both rows of a moved record | It wants it on one |

**Cost.** None.

**Later.** In seed 8020451 an add between three moves showed twice once the other copy had saved them all. [A move now keeps the position of its record](retry-behind-move-shows-twice.md).
