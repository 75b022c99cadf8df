# Stories whose app keeps forms open

## The problem

[The stories](stories.md) played over 100,000 seeds and missed the worst bug of 0.6.0: saving a form destroyed what had been downloaded behind it.
Their app read each record just before it edited it, and their model took that read for what the author saw. So did the library.

## What the app does now

It opens a form by `Get`, `List`, `Select`, `Query` or `Search`, keeps the record as JSON through syncs, restarts, kills and copies of the store, and saves it some steps later. Any edit may name its record or not.

The model reads everything after each step, which is a list that is redrawn behind the form. That would hide a kind of read that the library fails to note. So in a `quiet` story the model reads a copy of the store's files, and the library sees only the app's reads.

Forms are laid over a story after it has been generated. So `-without forms,unnamed` gives each seed its old story, and the seeds in this journal and in CI keep their meaning.

## What the model demands

- A value that the form did not show is not replaced or removed without a conflict.
- A value that the author changed is applied, or is in a problem. That includes a change back to an older value.
- An edit that names its record meets only the conflicts that it would have met offline. So does any edit of a record that nobody else has edited, on a tablet with no restore, clone or narrowed need.

| How to model an old form | Why not, or why |
|---|---|
| As an edit that was made when the form was opened | Built first, and kept for a record that has come or gone since. For others, the rules about sums and failed calls go by the record as it is now |
| **As an edit of the present record, with the fields that its author has not seen** | Chosen. The model learns from `Unsaved` which values a put was queued with, and checks that each change of the author's is there or in a conflict |

## On 0.6.0

The first model failed 8 of 100 random stories (seeds from 42,000,000), which saved 44 outdated forms. Of the 13 scripts `form-*`, 11 fail. The other two have no rival, and guard against needless conflicts.

## On the fix, before it landed

About 3,500 stories found nine faults, and each was fixed or answered within minutes.

| Fault | Kind |
|---|---|
| After a kill, a record's first download counted as a change | Needless conflict, for every put |
| A put behind another edit in one `Apply` dropped a change back | Silent loss |
| The tablet's own change of place across groups, or its moves there and back, counted as a rival's | Needless conflict |
| A put from a form that a failed move or create had filled made a record at no place, or brought a deleted one back | Wrong write |
| A retried put with a condition was accepted for a record that was gone | Late refusal |

The model gave way once: a put that names no record, of one that the needs or the tablet's own delete hide, is a create as before. If its form had removed a field, that stays.

## Wrong guesses

- That an own edit which was made while the form was open makes its values known. One that failed shows its author nothing.
- That a create behind a stale delete conflicts needlessly. Its author has not seen what stopped the delete either.
- That the search in `lastKnown` was too wide. It was run again for each of its own answers.
