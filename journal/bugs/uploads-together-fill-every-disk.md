# Uploads together filled every disk

**Found by** a model testing attachments and the bindings in release 0.3.0.

**How it showed.** 120 uploads of 8 MiB met three disks of 400 MiB. All filled, and a restarted node did not start.

**Cause.** Room was checked once for each request, and never reserved.

**Fix.** Each upload reserves its remaining bytes, and stops at one and a half times the disk's reserve. Idle partials are dropped, oldest first, if that lets a refused upload in or the disk is that low.
With reservations alone the disks were safe, but only 2 of the 120 were stored: each node had filled with its own uploads, and had no room for copies. So a client's new upload also leaves as much room as the others take.

**Cost.** A partial may go before its four days on a full disk. Each write takes one more lock, which was not measured.

**Why the four days were not restored.** On a disk that is short, something must give: an idle partial, new uploads, or records. A partial is not acknowledged, so its client still has every byte, and dropping it costs only sending them again.
Keeping it would let uploads that have been abandoned refuse everyone's files for four days, which happens by itself when a crowd's links drop on a filling disk. With room, no partial goes early, and none goes unless that lets a refused upload in or the disk is near its reserve.

**Tests.** `TestUploadsUnderWayHoldTheirRoom`, `TestIdleUploadsGiveWayOnlyIfThatHelps`.
