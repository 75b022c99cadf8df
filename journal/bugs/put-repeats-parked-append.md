# A put repeated a parked append, and the other copy of the store then sent it too

**Found by** a model that played random stories on real stores.

**How it showed.** Two copies of a store had one append queued. One copy sent it. The other parked it, and sent a put that it had made on top. After a restore the put came back first, and the list had the item twice.
In a second story the item was another tablet's: the put carried the whole list.

**Cause.** A put takes over the fields of earlier edits that leave the queue unsaved. It did so for a parked add or append too, which another copy may still apply.

**Fix.** A parked add or append gives a later put no field to take over (`replay.drop`). Setting a value again is harmless, so parked patches still do.

**Cost.** If no copy ever saves the parked edit, the record lacks it although the put showed it. It is among the problems, and applying it again now counts it once.
A put that itself changes the field, or takes it over from an edit that failed, still writes the whole value that the app gave. Values that were doubled cannot be told.

**Test.** `TestPutLeavesAParkedAddToTheOtherCopy`.
