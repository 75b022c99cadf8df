# A call applied though the condition before it had failed

**Found by** [the stories](../stories.md): seed 300622 with uploads cut at 100 bytes, and seed 602318. Neither needs small uploads, only a call that is sent in a sync's second request.

| The dependent call | Cause | Fix | Story |
|---|---|---|---|
| Was made in B, where the record had gone by way of C | The sync did not ask where the record was, since its *first* edit was being sent. That edit's receipt named only C | A sync asks ahead if any edit of the record waits, or has a condition. A receipt does not replace what it has found | `dependent-of-condition-that-moved-twice` |
| Was made in C, on the condition, which a sync then found to have gone on to B | Dependents were found by region, and an edit keeps only its first and its latest | An edit also depends on a failed one that its base lists, wherever it is queued | `dependent-made-where-record-passed-through` |
| Was sealed before a restore | Sealed calls were aborted only if the condition failed in an upload that was offered again, and it had vacated that one | Having vacated one counts too | `sealed-dependent-of-condition-that-was-vacated` |
| Was made in B, through which the condition had followed its record before a restore (712758) | Only its first and last region were searched | Each upload that it has vacated names one more | `dependent-in-region-that-condition-went-through` |
| Was made where the record went after the condition was saved (728632) | No receipt tells of that move | If the copy has lost the record, its id's later calls are aborted in every region. That may list a stranger's needlessly | `dependent-in-region-that-no-receipt-named` |

**Wrong guesses.** That the receipt alone was at fault, by replacing what the sync had found: the sync had found nothing.
And that the seed was mended once its shrunk story passed. It had both of the first two causes.
