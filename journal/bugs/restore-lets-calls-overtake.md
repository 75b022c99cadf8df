# After a restore, calls overtook each other, or were decided twice

**Found by** [random stories](../stories.md), each once in 10,000 to 60,000. All come from taking what held in one history for true in the next.

| What happened | Cause | Fix |
|---|---|---|
| An add's place replaced that of a later create | Only the latest call to an id in a region was compared. Another user's unsent call hid the lost one before it | The latest lost call is kept beside it |
| A create applied before earlier adds to the same record | They had been two records, so the create had gone first. The restore, and a move, made them one | A sealed call gives way to every earlier one with its type and id |
| A call applied though the condition before it failed | The first was sent back whole for its other record's sake, and the second was not | Calls that have followed the same record go back with it |
| A withdrawn call applied | It had left its upload, and so passed for unsent, but the next backup held it | It counts as sent |
| A call that the office had was sent again | It had left its upload, where the backup had it as refused | That outcome is its own |
| The office listed a call twice, or one that had applied | The other copy of the store had taken it further, or had it refused elsewhere | The receipt shows that, and the problem is parked |

The second fix has a price. On a shared tablet after a restore, a saved call waits for another user's unsent one with its type and id, even if their records differ.

Each has a script in `internal/lab/stories/testdata`.
