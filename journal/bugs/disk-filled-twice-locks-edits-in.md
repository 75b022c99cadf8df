# A disk that was filled twice kept the edits in

**Found by** an independent tester (a model), as a lead: 15 of 18 runs left edits unsent. A second model scripted it.

**How it showed.** Something else filled the disk, the library gave its spare file up, and that room was taken too. Each sync then failed with `ErrDiskFull`. Nothing was lost.

**Cause.** A sync must write to the store before it sends, and the spare file served once.

**Fix.** The spare file lends its room for one transaction, of the store or of the attachments, and takes back what is left once the log is emptied: `dbfile.Spare`. Browsers keep [their own fix](quota-filled-twice-locks-edits-in.md), since the last of a quota is also the app's.

| Rejected | Why |
|---|---|
| A log that keeps its length | A receipt also grows the file, and an opening needs the log's index and some small files |
| Giving room up when a write fails, beneath SQLite | The log's index and those files are not written there |

**Cost.** One more look at the free space for each write, which a busy machine does not show: an edit took 1.3, 3.5 and 1.6 ms before, and 1.5, 1.8 and 1.5 ms after. On a full disk, each write also fills the lent part with zeros again.

**Left.** A program that writes at the very moment of a transaction can take some of the lent room, and so can one that runs after the app was killed in that moment.

**Why that stays** (*lent-room-is-taken*). A file system has no portable call that hands one file's blocks to another, so room that is freed is anyone's. Keeping the room inside the store's own files does not cover what an opening has to create.
Sending without a write is unsafe: an upload that is not stored first could be sent again under another number, and its adds would count twice. So the library refuses. `Sync` returns `ErrDiskFull`, the edits stay queued and shown, and they go once there is room.

**A second reader's verdict** (a model that wrote none of this). The refusal is safe. That no fix is possible is not shown, so the issue stays, at rank 3.

- *Confirmed:* sending without a write is unsafe, and freed room is anyone's.
- *Confirmed by a test, which the argument lacked.* `TestNoEditIsLostOrDoubledIfTheLentRoomIsTaken` has another program take all free room from each look at the free space on, through an opening and a sync. That refused 58 of them, each with `ErrDiskFull`.
  The add stayed in view wherever the store opened, and counted once when there was room. The simulated disk does not limit the log's index or the small files, and no real disk was tried.
- *Not confirmed:* that an opening has to create files. The log and its index can be kept between openings, as the browser's log is, and the file can keep free pages. Where a file system overwrites in place, a small sync would then need no new block.
  Nobody has built that. It would not help on one that copies on write, such as APFS, and emptying the log, which removes deleted data, would have to write zeros.

**Test.** `TestEditsAndFilesLeaveADiskThatIsFilledAgainAndAgain`, on a simulated disk. On a real one of 128 MiB that was filled 24 times between eight starts, the file went from 4,096 to 4,024 KiB, and all edits were sent.
